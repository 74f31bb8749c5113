# Sealed trees

**Problem.** Every name costs a FUSE request, because P3 forbids a kernel cache of a file's entry (delegations.md). A release never changes, and need not pay that.

**Method.** `test/pipeline/scan-benchmark.sh`, with the default topology. The tool, the mounts and all 18 servers shared **four** virtual cores of a machine at a load
average of 75 to 125, with every disk on tmpfs. One FUSE round trip that does nothing took 120 µs there. [The results](#results) are from an idle one.

## Results

An idle 32-vCPU AMD EPYC VM with tmpfs and Linux 6.18 ran four clusters at a time, each with its tool on 8 cores. One run each, in seconds. The larger trees had a cache timeout of 10 minutes.

| Work | Local | Live: first; repeated | Sealed: first; repeated | Repeated, over local |
| --- | --- | --- | --- | --- |
| `ls -l`, 30,000 files | 0.32 to 0.37 | 6.9; 4.6, 4.9, 4.7 | 3.9; 0.25, 0.24, 0.24 | 0.7 |
| `find`, 1,136 directories | 0.03 to 0.04 | 2.7; 1.6, 1.6, 1.7 | 1.2; 0.25, 0.16, 0.15 | 4.4 |
| `du`, their 19,800 files | 0.05 to 0.06 | 5.0; 3.1, 3.0, 2.5 | 2.5; 0.27, 0.24, 0.25 | 4.6 |
| `import numpy` | 0.17 to 0.21 | 10.6; 0.49, 0.42, 0.42 | 3.8; 0.27, 0.28, 0.32 | 1.4 |
| `ls -l`, 300,000 files | 2.6 | 66; 70 | 39; 31 | 12 |
| `find`, 11,036 directories | 0.25, 0.31 | 22; 13 | 9.7; 1.9 | 6.8 |
| `du`, their 198,000 files | 0.52, 0.56 | 81; 81 | 25; 5.3, 4.6, in a later run on 10 cores | 9 |

At the first size `ls -l` meets both of its targets, 8 s and twice the local time. The other rows miss theirs, for the reasons below. 300,000 files exceed the mount's [200,000 nodes](mount-memory.md), so a repeated scan finds few of them cached.

## Making a tree final

| Option | Verdict |
| --- | --- |
| A flag on every inode | One record per entry, for seal and for unseal. Rejected by reading |
| One marker and one survey, as for a snapshot | Wrong. A site that has applied the marker may not know that its directory was moved into the tree concurrently, and goes on writing. A snapshot only excludes such records |
| A marker, and surveys until the tree's entries are the same before and after one | Chosen. It reads the entries twice: 0.36 to 0.38 s in all, for 8,639 to 30,000 entries |

Owners check the effects of a planned record, not each kind of request, so restores, staged trees and future mutations are covered by one function.
Each step is conditional on the seal's generation, so a delayed duplicate cannot freeze a tree again.

Refusing to seal a file with a name outside would have excluded `cp -al`, the usual way to publish. Such a file is read-only by every name, and only its link count can change.

## The kernel's cache

| Option | Verdict |
| --- | --- |
| Separate nodes, as for snapshots | Each seal and unseal would replace the directories, and break every working directory in them |
| Recall, as for delegations | A paused mount cannot answer, and the kernel goes on without it. Only a timeout ends that |
| The live nodes, with timeouts that end with a lease | Chosen |

The timeout is the seal's, because it trades the duration of `unseal` against how soon a repeated scan is slow again.

A cached listing has no timeout. So an open directory keeps its lease renewed, and its pages are dropped when that fails.
An outdated handle would then fill the cache again from the live directory, so each of its READDIR requests drops the pages too.

## Where the time goes, once the tree is cached

| Work | Requests that remain | What stands in the way |
| --- | --- | --- |
| `ls -l` | None per file | |
| `find`, `du` | One OPENDIR per directory: 1,136 x 120 µs = 0.14 s of the 0.16 | The kernel can omit OPENDIR only for a whole connection, and then caches every listing, live ones too |
| `import numpy` | 225 OPEN and 224 FLUSH: 0.05 s at least, and 0.13 s measured | OPEN pins the version and checks residency. Without FLUSH, a close would not release the process's `fcntl` locks |

## A cold import

| Design, one run each | s |
| --- | --- |
| Only the read-ahead of live trees (nearby-files.md) | 9.8 |
| The small files of each directory at its first open, and programs and libraries whole | 6.5 |
| Also those below that directory | 6.7 |
| Also the rest of the tree, from its top | 4.5 |
| Also from the directory's parent, and starting at the first program; chosen | 4.2 |

A trace of the fourth row has 1.7 s for the interpreter and four libraries, whose 123 MB need 1.0 s of the link and each of which names the next. Eight round trips
of 0.18 s were for small files that the background fetch had not reached. Meeting 2 s needs the order of an earlier run, stored with the seal, which was not built.

## Evidence

`TestSealSeeds` models each site's mounts as holding a lease on every active seal, and requires that no site which has reached that state shows another tree. Its 30 seeds activated 447 seals
under the simulation's faults. In the history checker each client seals, unseals and changes a tree that the others read and try to change: one run of 12 node faults found no violation.

An independent tester, a model, tried the following by hand, once each: outside hard links that are replaced, removed or locked; open writers, readers and a shared mapping; a retry of the failed save
before and after `unseal`; exchanges of the tree and of its parent, observed through a manifest; ACLs; offline mode; archiving; a seal of the root; `unseal` with a paused and a cut-off mount; subtree mounts and 846fced.
60 rounds of random overwrites of a 40 MiB file from three sites matched a model, and a 35 MiB SQLite database kept 50 updates from two sites.

It found one bug, under root squash. Root could `stat` a name that another user had cached in a closed directory, and was denied a readable file after another user's lookup of its hard link in
such a directory. Those entries are no longer cached on such a mount. If a directory above the tree is closed later, root can still `stat` the cached names until they expire, but not open them.

# Scans of live directories

| Work | FUSE requests per entry, before; after | Before, s | After, s | Floor at 120 µs a request, s |
| --- | --- | --- | --- | --- |
| `ls -l`, 30,000 files | 5; 3 | 18.2, 28.1 | 13.0 | 10.8 |
| `find`, 1,136 directories | 11.4; 7.4 | 5.1, 6.3 | 3.6, repeated 2.6 | 1.0 |
| `du`, their 19,800 files | 1.2; 1.25 | 13.8, 28.9 | 8.2, 7.9 | 3.1 |

- **`ls -l` asks for `security.selinux`** of every file, at a LOOKUP and a GETXATTR. After ENOTSUP, instead of ENODATA, it stops. By itself: not measured in time.
- **A delegated LOOKUP no longer reads `/proc`.** Its OPEN checks the delegation again. stage.md found that gain to be within the noise. Requests for directories still read it, where it saves a barrier.
- **A scan delegates the files of the next directories,** because it has left a small directory before a renewal returns. By itself this gained nothing: `du` still passed 27,374 barriers.
  Each `fstatat` first checks the directory's permissions, and that GETATTR passed a barrier until the directory had delegations too. With those requested at the parent's listing, `du` passes 4,366, and `find` 3,649 instead of 5,829.
- **OPENDIR passes no barrier while the mount holds delegations.**

Wrong guess: that the entry cache's random eviction dropped new entries first. First-in, first-out eviction changed nothing, and was removed.

At ten times the size `find` took 36 s, but `du` 168 s, partly beside an import. On the idle machine `du` took 81 s with 314 subdirectories in each of 35 directories, and 49 s, ten times the smaller tree's, with 55 in each of 200.
So wide directories cause the excess. By reading, a listing requests delegations for only its first 256 entries.

`find` and `du` miss 1.5 times the floor by their remaining barriers: three to four per directory. One is in the first READDIR, which P6 needs unless listings are delegated too.

# Small overwrites

`test/pipeline/overwrite-benchmark.sh` with a file of 256 MiB, per overwrite of 4 KiB with fsync. The local tmpfs took 2 to 4 ms, the start of `dd` included.

| Overwrite of a chunk | Before: s, WAN, retained | After |
| --- | --- | --- |
| The first | 0.46, 4,121 KiB, 4,096 KiB | 0.43, 4,128 KiB, 4,096 KiB |
| Each later one | 0.31, 4,115 KiB, 4,096 KiB | 0.29, 273 KiB, 256 KiB |
| With a file of 2,560 MiB, on 8 cores of an idle machine: the first | | 0.68, 4,240 KiB, 4,096 KiB |
| Each later one | | 0.30, 340 KiB, 256 KiB |

The first small overwrite replaces its chunk with 16 of 256 KiB. It misses the target, because a version can name only whole chunks. Naming a part of one would change the
extent index, every reader and the wire format, and a mount of 846fced, which is still served, would read the wrong bytes.
