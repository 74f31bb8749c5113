# A barrier per lookup, or delegations

## Problem

A `stat` at depth 8 took 12 to 24 times one FUSE round trip, because of its barrier. And `chdir` and `O_PATH` send no
request for a directory that the kernel has cached, so for a second after a swap a reader could enter the old directory.

## Options

| Option | Verdict |
| --- | --- |
| A barrier per file lookup, with directories cached for 1 s unconditionally | Built; last complete in commit `1d7da82`. Wrong after a swap |
| No cached directory | Correct, at a barrier per component. This is what a mount without a delegation now does |
| Delegations; the kernel caches directories, and the mount caches files | Chosen, commit `fdc870f` |
| Delegations; the kernel caches files too | Not built. A FUSE timeout counts from the reply's arrival, so a mount paused just before it replies gives the kernel an entry that outlives its lease. Nothing follows a file's lookup that could detect it, which breaks P3 |

Directory entries have the same flaw, but the LOOKUP of the file follows and verifies its ancestors. Only `chdir`, `stat`
and `O_PATH` stay exposed, after such a stall. With recalls disabled, `TestDelegations` fails in all four modes and
`CachedDirectoryIsReplaced` still passes, which checks that fallback.

A recall now also blocks an entry that should have expired up to 2 s ago, so a shorter stall matters only if it lasts
through the swap. No timeout closes that case, since the mount can be paused between any check and its reply. A zero
timeout on the parent's attributes would, at one more request for each component of every path.

## Design

- **Names and inodes are delegated, not whole directories.** A commit by inode does not name its directory, and the state
  that would tell lags the commands in flight. Names and inodes can be read from the command alone.
- **The recall precedes the proposal.** After it, any replica could show the change. So delegations need no Raft entry,
  and replicas know nothing of them. The price is that later commands queue behind a recall.
- **One 250 ms lease covers all of a mount's grants.** They survive its expiry, so an idle mount sends nothing and delays nobody.
- **A recall does not remove the kernel's entry.** That needs the parent's lock, which a rename holds while it waits for
  this very recall. The mount invalidates the parent's attributes, which needs no lock, and delays the resulting GETATTR
  until the entry has expired. Its own `rmdir` is exempt, or `rm -r` would wait in every directory.

## Gains

`shotfs bench local` on 32 cores, alternating, three runs each, in operations per second:

| Operation, threads | Barrier | Delegations |
| --- | --- | --- |
| stat, 1 | 425, 1,020, 659 | 16,654, 16,226, 15,899 |
| stat, 16 | 3,183, 5,964, 3,491 | 39,201, 63,508, 67,350 |
| Open, read, close, 1 | 203, 932, 981 | 4,262, 4,387, 5,014 |
| Open, read, close, 16 | 448, 6,398, 4,517 | 19,242, 21,974, 20,948 |

The host was contended in the first pair and the third barrier run, so the second pair is the fair one.

10,000 cold files of 100 KB, with all three sites on one 8-core machine: delegations alone gave 374 files/s twice, since
each name is looked up only once. Letting the sequence read-ahead obtain their delegations gave 426 and 546. On a second
such machine both changes together gave 379 and 392, against 206 before.
What remains is about four FUSE round trips per file, of 100 to 280 µs on those machines.

## Costs

| Measurement | Barrier | Delegations |
| --- | --- | --- |
| Publish p99, six sites, 20,000 frames/min, 480 samples a run, ms | 679, 530, 504 | 602, 514, 507 |
| CPU of all meta nodes in those runs, s | 124, 126, 123 | 130, 129, 128 |
| Idle publish over 160 ms, median / max of 15, ms | 195 / 201 | 191 / 202 |
| The same, while another mount polls the manifest | 195 / 202 | 193 / 199 |
| The same, with that mount paused just before | 195 / 208 | 295 / 349 |

Each loaded run waited for one recall, of 0.5 ms or less. By design, a dead holder or a new leader delays the site's
log by up to 260 ms, of the 5 s that P4 allows.

At first every active mount renewed ten times a second, even if that saved no barrier; now only a busy one does. On an
8-core machine, 528 renewals/s cost the leader 0.08 cores and 5,308 cost 0.70, so it admits 6,400. Busy mounts beyond
those 640 pay a barrier per component. Aggregating renewals at the replicas would lift that limit, and was not built.

Renewals now share at most 250 confirmations of leadership a second (eeda346). With 200 holders and 1,800 renewals a second, on a
machine that lost 29% of its CPU to its host, the leader's barriers fell from 294, 379 and 571 a second to 233, 221 and 201.
Its CPU was 0.84 to 1.34 cores before and 0.80 to 1.02 after, which proves no gain, so the limit of 640 stays.
