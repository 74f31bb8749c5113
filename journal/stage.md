# Staged trees

**Problem.** Each close waits for another site, so `tar x` of 926 files took 89 s and a conda environment 839 s. The tools cannot be changed,
and write their final path into their files.

**Method.** `test/pipeline/stage-benchmark.sh`, with the default topology: three sites, 80 to 250 ms and 1 Gbit/s. Unless stated, the tool, the mounts
and all 18 servers shared **three** virtual cores of a busy machine, with every disk on tmpfs, and each figure is one run.

## Result on a quiet machine

Three runs on 32 cores of an AMD EPYC with ext4, in order. The staged times include the commit.

| Work | Local | Staged | Target |
| --- | --- | --- | --- |
| `tar x`, 926 files | 0.06, 0.04, 0.05 s | 1.82, 1.52, 1.84 s | 3 s |
| `git clone`, 952 files | 0.52, 0.51, 0.48 s | 2.46, 2.56, 2.80 s | 3 s |
| `cp -al` of 240 frames and a rename | 0.02, 0.01, 0.01 s | 2.12, 2.01, 2.06 s | 3 s |
| Writes of 4 KiB, without the commit | 246, 785, 855 MB/s | 205, 737, 748 MB/s | 500 MB/s |
| conda, 8,639 files | 4.0, 3.3, 3.5 s | 14.5, 13.3, 15.7 s, of which the commit took 1.1 to 1.2 | 15 s for 8,147 files |

The first run's local writes were as slow as its staged ones. Most of each staged time is the tool's own, and ten times the cores shortened that of `tar` little: its FUSE requests are serial.

## At ten times the size

On the same kind of machine, with tmpfs. The first three rows had 8 cores and conda 16, at the same time. The last ran alone.

| Work | Runs | Local | Staged | Of that, the commit |
| --- | --- | --- | --- | --- |
| `tar x`, 9,260 files | 3 | 0.21 to 0.25 s | 12.8, 14.0, 14.2 s | 0.9 to 1.1 s |
| `git clone`, 9,286 files | 3 | 0.9 to 1.3 s | 12.8, 13.2, 12.9 s | 0.9 to 1.1 s |
| `cp -al` of 2,400 frames and a rename | 3 | 0.03 to 0.04 s | 6.4, 6.3, 7.2 s. 2 MB crossed the WAN | 2.3 to 2.4 s |
| Ten conda environments, 86,390 files | 1 | 42 s | 138 s | 5.6 s |
| 2,560 MiB in writes of 4 KiB | 2 | 1,050, 1,100 MB/s | 421, 409 MB/s; 18 s in all | 11.5 s |

Each environment took 11 to 15 s, the tenth as little as any. An earlier run had not ended within 185 s, its preparation included, which this rate explains.

**The large write misses 500 MB/s.** Its own uploads slow it: a third run reached 390 MB/s, and one with the site cut off until its end 958, which left the total at 18 s.
What the writer and the uploads contend for was not traced. Beside the other rows, on 8 cores, it reached 190 MB/s, and 47 in a live directory.

## Result on three cores

| Work | Local | 846fced | Staged: tool, with the commit | Target | Ten times the size: local; staged |
| --- | --- | --- | --- | --- | --- |
| `tar x`, 926 files | 0.04 s | 89 s | 1.4, 1.9 s | 3 s | 0.25; 17.1 s |
| `git clone`, 952 files | 0.5 s | 106 s | 2.3, 2.8 s; 2.4, 2.95 s | 3 s | 1.1; 20.2 s |
| `cp -al` of 240 frames of 250 KB and a rename, at another site | 0.01 s | 86 s | 1.1, 1.9 s; 1.5, 2.35 s. Under 1 MB crossed the WAN | 3 s | 0.03; 9.9 s, 2 MB |
| 256 MiB in writes of 4 KiB | 620 MB/s | 35 MB/s, close included | 626 to 756 MB/s in four runs; 3.0 s with the commit, of which the link needs 2.1 | 500 MB/s | Not measured |
| conda, 8,639 files | 4.5 s | 839 s | 21.0, 23.3 s; 25.0 and 26.9 s in two more runs | 15 s | Not measured |

On three cores the conda row is limited by the processors. One run used 31 CPU seconds in the volumes, 11 in the meta nodes and 10 in the mounts.
That is 3.5 ms of the volumes' time for each small chunk, spread over gRPC, TLS and the store with no large term.

## Where the tree lives while the command runs

| Option | `tar x`, 926 files | Verdict |
| --- | --- | --- |
| Ordinary saves | 89 s | |
| Ordinary saves under `durability: site`, before any off-site copy | 20.5 s | The bound of a design that only flags a directory. Each file still needs Raft commits and a save at the volumes |
| Names in the mount's memory, bytes in local files | 1.2 to 1.4 s | Chosen. 9.3 FUSE requests per file |
| A bind mount of a local directory | Not built | It needs root or a user namespace, and `cp -al` would get EXDEV |

Attributes are in memory, not on the backing files, so that a mount without root can keep owners, and no local path is ever walked on a caller's behalf.

| Change, by itself | Without | With |
| --- | --- | --- |
| Passthrough, 4 KiB writes | 37, 40 MB/s | 626, 756 MB/s |
| 256 inodes per record instead of one, with 768 in flight: the commit of 9,260 files | 5.0 s | 1.9 s |
| Uploads during the command: its time, and the commit's, for 9,260 files | 7.9 and 9.5 s | 15.2 and 1.9 s |

The last gains nothing in total here, because the uploads take the command's cores.

Passthrough hides writes from the mount, and a mapping keeps the backing file after RELEASE. So a backing file's modification time is a fixed value that any write replaces,
and the commit reads again each file that was opened with `O_RDWR`. It uploads the chunks whose checksums differ.

## How the tree appears

| Option | Verdict |
| --- | --- |
| One record for the whole tree | Atomic for free, but at 31 µs per entry 80,000 files would stop every site's apply loop for 2.5 s. Rejected by that estimate |
| A hidden name, then a rename | Listings, `watch`, snapshots and restores would each need a filter, and rules would match the wrong path. Rejected by reading |
| A directory with a parent and a name, but no entry | Chosen. Paths are computed upward, so rules, quotas and certificates see the final path. Everything else goes downward through entries, and finds nothing |

- **The start goes to the parent's owner**, before the command runs. That costs the round trip which the commit would otherwise pay, and refuses a name that this site has yet to hear of.
- **Abandonment is a record of the parent's owner**, like publication. If the client's site began to empty a tree when its lease ended, the owner could still publish it concurrently.
- **A staged directory keeps its parent from being removed.** Otherwise the parent could expire first, and leave a path that cannot be computed.
- **No file is inline.** A busy client gets about 1 MB of the inline budget at once, which is little of a large tree, and manifests need it.

## Wrong guesses

- Killing COMMAND seemed enough after a failure. But a surviving grandchild's `mkdir -p` creates the directory again, as an ordinary one, and fills a part of it.
  `stage` cannot act once it is killed, so a supervisor process holds the tree open too, and each of the two kills the descendants if the other dies.
- The first commit gave up at the first unreachable site, so a cut of 10 s would have discarded an hour's work. It now waits as long as a close does.
- A squashed root could `chown` in a staged tree: `fuse.SetAttrIn.Uid` is the new owner, not the caller. Its test found that before the command existed.

## Checks

The history checker's clients each stage a tree every 4 s, abandon a quarter of them, and read the others' trees. Three runs found no violation:
20 faults of eleven kinds, two periods of offline mode, and a cut longer than `save_timeout`.

## Scans of live directories: no gain yet

seal.md has the later work.

| Work, two runs | FUSE requests | Time | The mount's CPU | Without the read of `/proc` for a delegated file |
| --- | --- | --- | --- | --- |
| `ls -l`, 30,000 files | 5.2 per file | 19.5, 15.0 s | 8.7, 7.3 s | 15.3, 15.7 s; CPU 6.8, 7.0 s |
| `find -name`, 1,135 directories | 11.8 per directory | 6.4, 4.8 s | 2.5, 2.0 s | 4.8, 4.6 s; CPU 2.1, 2.0 s |
| `du`, their 19,800 files | 1.2 per entry | 13.2, 12.3 s | 6.3, 5.6 s | 13.4, 12.5 s; CPU 6.2, 5.6 s |

A LOOKUP reads the caller's registers so that a following OPEN may skip its barrier. The trial checked the delegation again at the OPEN instead. Its gain was within the noise, so it was dropped.
`ls -l` costs 100 µs per request, and `tar` in a staged tree without uploads 92, so mainly fewer requests would help it.
`du` costs 480 µs per request. The likely cause is a barrier per file, since the delegations for a directory of 18 files arrive after its scan.
