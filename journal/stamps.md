# Stamps: a namespace must prove that the stores are its own

## The problem

A sweep deletes a chunk that the namespace does not name once the lease that wrote it has ended. Meta nodes on empty
directories found a new namespace, whose lease numbers start again at 1. Reproduced with 0.1.0, one site, a bucket and 20
files: after emptying the meta directories and restarting the mount once, the volumes went from 8,432 KiB to 0 within
30 s, and the bucket from 20 objects to 0 within 60 s. A rollback without `--restored` has the same cause: only the
meta disks and the peers knew how far the site had come, and the peers may be down.

## Identity

| Option | Outcome |
| --- | --- |
| A random ID in the bootstrap command | Founding sites start without communicating, and an upgraded cluster never bootstraps. |
| The certificate authority | It is the same for the right namespace and the empty one. |
| A random ID in the site's local state, replaced by a recovery | It needs no new format. But with one mistyped path in the shared configuration every site is empty, recovers nothing from its peers, restamps and deletes. |
| Only the hash at the stamped position | Records are trimmed after 10 minutes, so a volume that was down for longer cannot be recognized. |
| The hash of each stream's first version 3 record, kept in the shared settings | Chosen. It needs no command, commutes, and returns with a recovery from a peer or the bucket, but not from nothing. |

At cluster version 2 no new state may be stored, so the stamp names 32 chunks of the namespace instead.

## Position

The stamp has the whole applied vector, not only the site's own position: a site that only reads would otherwise be
rolled back unnoticed, and serve older versions. A volume that was down during a recovery returns with a position that
the site never reaches again. So the stamp also has an epoch, for which the minimum lease number serves, since each
recovery already raises it. Restoring one backup twice gives the same epoch twice; the site then recovers again until it
has passed the stamps, which also keeps it from granting a lease ID twice.

Stamping at every commit would put a volume's fsync into each close. It is done once a second, off that path.

## Who decides

Each replica could read the stamps itself, at a cost of replicas times volumes. Instead the leader does, and the others
copy its conclusion. That is enough because disks can be replaced only under a restart of every voter, and a process starts
by refusing. Permission to delete is not copied in this way alone: the volume sends the store's stamp with the chunks, and
one snapshot gives both the verdicts and the permission.

Requiring every stamp and every peer at all times would stop all deletion, residency purges included, whenever one volume
is down. They are required once after all voters have restarted.

## Adoption

The first rule was "the namespace knows any chunk of the store". An empty namespace that serves, because the volumes were
down when it started, satisfies that with its first save. So the sample is taken before the volume accepts a chunk, it is
stored, and most of it must be known. Chunks in the deletion queue count as known, or a volume that was down during heavy
overwriting would never be adopted.

The adoption test found the converse: a wrong namespace stamped a site's empty volumes, and they then refused the right one.
A namespace that any store refuses now claims no empty store. If it serves and fills them, they are its own, and the
refusal is correct.

## Findings of the fault tests

- A founding site on empty disks knows only the founding sites. If all its real peers were added later, its recovery
  asked nobody, ended at once and began again. It now copies the state of a site that counts it as a member.
- A run of 210 faults, 9 of them empty or old meta disks of a whole site, had one violation: after a rollback, `fsync` of a
  directory reported the possible loss of a `mkdir` that a later rename had made durable. The client now forgets its
  unsynced changes whenever a durable mutation under the same lease succeeds.

## What remains

A site whose meta disks are rolled back, and that reaches no peer and no newer stamp, has exactly the inputs of a site that
lost power at the time of the backup. The second must serve what it holds while cut off, so the first serves too. It deletes
nothing, and stops at the first evidence.

A recovery from peers starts without an operator. If the meta disks were only unmounted, it gives up records that no peer had.
No acknowledged save is among them, except under `durability: site`.
