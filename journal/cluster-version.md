# The cluster version

## The problem

Every format check accepted exactly one number, so the first change to a record would have needed an export and an import.
Each replica also plans and hashes records itself. Two builds that apply one Raft log must therefore store identical
bytes, or their site has two hashes for one stream position.

## Where an empty site starts

Founding sites bootstrap without communicating, and a site whose meta disks are lost bootstraps again and may replay its
peers' streams from position 1. It must then start from the state that they started from. The first version of the gate
bootstrapped at the build's highest version, which would have put an emptied site of a version 2 cluster at 3.

| Option | Verdict |
| --- | --- |
| Always start at 2, and rise once all servers answer | Not built. A new cluster with one site still to be installed would keep the defects of version 2, and its root would lack the sticky bit. |
| Ask the peers first | Not built. A founding site could no longer start alone. |
| A key in the configuration | Not built. Released mounts refuse unknown keys, a file written by hand would lack it, and adding it looks like the way to upgrade. |
| The certificate authority's subject | Chosen. `init` creates it once, every node has it, nobody can edit it, and the release ignores it. |

An authority can still be newer than its cluster, if a new `init` prepared servers of the release. A site that bootstrapped
at 3 and is sent a record of format 2 refuses it and copies a peer's state, unless another peer has already confirmed
version 3. At first such a site also refused the connections of all released nodes, so it could never have received that record.

## Knowing that every server is upgraded

Nodes cannot report their versions in records, since a new effect is what has to wait. Reports in site heartbeats would be
relayed around a dead link, but need a second protocol inside each site and can be stale after a downgrade. TLS already
negotiated the wire version, so a build now offers one ALPN name per cluster version. That one mechanism gives the probe
(a handshake, which needs no access rule at a released node), the column in `status`, the refusal of an outdated server
that has no store to refuse, and the version of each client. The costs: the root's owner needs a direct link to every site
for one round, and a node that is downgraded between that round and the commit is refused until it is upgraded again.

## Record hashes

An importer used to encode a record again to verify it, which relies on two builds encoding alike. Changing
`repeated Record` to `repeated bytes` is wire compatible and needs no gate, but changes every user of records. Sending the
bytes beside the decoded fields failed the tests that bound a small record at 400 bytes (538 and 449). So a record of
version 3 travels as its bytes alone, and has both forms in memory. The recall of delegations reads effects from import
commands, and had to unpack them too; otherwise it would have recalled nothing.

The replicas of the originating site still each encode the record. A protobuf library that encodes differently would
diverge them during an upgrade. The replay test below fails on such a library.

## Finding ungated changes

The release's namespace tests were run with a hook that records each command and a checksum of the whole store after it.
Replaying those logs takes under 2 s. A first recording, of 10,896 commands with four random seeds, covered 72% of the
package's statements; the fixture keeps two seeds, for its size. The text of an owner's refusal is part of a record, so
even rewording an error needs the gate.

The comparison was also run once at a larger size and in both directions, after history, save outcomes, stamps and
partial loans had been added. This build stored the same bytes for 416,368 commands from 200 of the release's random
seeds. The release stored the same bytes for about 98,000 commands from this build's tests, forced to version 2, except
for one record that a test constructs with a `body` and no site would emit.

## An upgrade under load

The release's `bench deliver` ran for 90 s on three sites 80 to 250 ms apart, with nine kernel mounts of the release,
6,000 frames a minute and 5 publishes a second, on one machine that was busy with other work. All 18 servers were
restarted into this build, one at a time, within 30 s, and the version had risen 4 s after the last. In this single run
no operation failed and no read was stale, torn or dangling; `fsck` found no problem in 8,286 files. Publishes took
243 ms at the median and 1,180 ms at p99, the restarts included.

One run of the rolling upgrade test stopped a volume 0.8 s after the raise, before its poll had marked its store. The
release opened that store, which is safe, and the other volumes refused its calls. But it passed their `KindUnsupported` on
to a mount, whose close failed. The refusal is now `KindUnavailable`, so clients try another volume, and the test runs a
volume of the release at each site of the upgraded cluster, under load. One run in three then gave EIO for reads: refused
by every peer but reachable by mounts, the volume reported each chunk as unreachable. Volumes therefore answer an outdated
one, and only meta nodes refuse it.

The documented loop `until shotfs status --check` would never have ended in a cluster with a failed save, so the
steps now wait for the restarted node itself.

## The policy that a client gets

Released mounts parse the policy text and refuse unknown keys, and a subtree certificate must not learn of other shows.
Both get one excerpt, built from the YAML tree. Dropping whole rules was not enough: comments, anchor names, other patterns
of a rule and brace alternatives all name other shows. A rule whose only effect is `live` must go entirely, and unnamed
rules need their default names written out, because those follow from the position.

The audit of the other calls found rule names in surveys and in `where`, the outside path of a hard-linked file in tree
walks, and three volume calls open to a read-only certificate: save, discard and pin. One channel remains: delegation keys
are hashes, so a confined client that guesses a name and its directory's inode can learn when that name changes.
