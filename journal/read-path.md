# The path of a read byte

With stripes, a mount made one gRPC call per fragment, copied each piece twice, and waited for a slow holder. A fetch from another site was gathered
at one volume there, so a cold byte was transferred three times. With 15% of the volumes slow, one reader got 100 MB/s.

## Design

| Option | For | Against |
| --- | --- | --- |
| Read messages on the streams of saves | No new socket | A request waits behind megabytes of uploads |
| One request at a time per connection | No demultiplexing | Sockets grow with the readers |
| **One multiplexed read stream per mount and volume** | Bytes arrive in their final buffer | A third socket per pair, closed after five idle minutes |

- **Parity before spares.** For a whole chunk, parity costs the same bytes as the fragment that it replaces, and needs no search. A tile asks the spares first, because its reconstruction reads eight times its size.
- **No hedge while more than two answers are late.** Parity could not help, and the cause is probably the reader's own link or processor.
- **A late stream may still write to the result's buffer,** so a hedged read copies the result to a new one. Interrupting the stream instead would lose its other requests.
- **Any failure repeats the read with `ReadChunk`.** That path keeps the search, the block-wise repair of several corrupt fragments, the WAN and the errors.
- **Direct readers are no sources for other mounts.** They get a range all at once, so two could wait for each other's fragments. A hot chunk's holders therefore serve three more readers than before.
- **Between sites, pieces stay on `ReadChunk`,** which has the pacing, promotion, relays and primed connections. Only their boundaries and their target changed.
- **A lagging primary is not replaced.** Volumes that disagree about lag would each fetch the chunk. The next volume fetches through it instead, as far ahead as the site's read-ahead window reaches.

## What each change gains

Three sites of 20 volumes (8+2) on tmpfs, with links of 10 Gbit/s, on an idle 32-vCPU AMD EPYC VM. A new mount reads 90 frames of 9 to 17 MB in calls of 1 MiB, or 45 with
faults, and their checksums are compared afterwards. The builds ran in turn, three times. CPU is that of all volumes and mounts, and includes 1.5 cores that the idle cluster uses.
Each row adds to the one above; the earlier ones are the last with its changes removed.

| Frames that the site holds | MB/s, one thread | CPU s/GB | MB/s, four threads |
| --- | --- | --- | --- |
| 846fced | 1,321; 1,132; 1,225 | 11.8; 13.3; 11.7 | 1,506; 1,426; 1,665 |
| Cluster version 5, over `ReadChunk` | 1,205; 1,203; 1,158 | 11.1; 11.4; 11.8 | |
| Read streams | 1,397; 1,379; 1,288 | 6.9; 7.2; 7.5 | |
| Evicted blocks are reused | 1,491; 1,409; 1,334 | 5.4; 5.4; 6.2 | 3,119; 2,747; 2,926 |

| Cold frames, 20 ms away | MB/s, one thread | CPU s/GB of volumes | Of mounts |
| --- | --- | --- | --- |
| 846fced | 495; 776; 790 | 18.3; 16.9; 17.1 | 6.2; 3.5; 3.4 |
| One volume gathers, over read streams | 450; 869; 554 | 15.9; 12.1; 14.3 | 7.5; 3.4; 6.0 |
| Pieces go to their holders, and blocks are reused | 537; 884; 898 | 15.7; 13.7; 13.9 | 5.6; 2.9; 3.0 |

**Asking the holders saved no measurable CPU.** The guess was a third. It removes a transfer inside the source site, which is cheap on loopback, but makes eight calls and grants per chunk instead of two.
It stays because the network limited the run on separate machines. That benefit is not measured.

Slow means that 3 of each site's 20 volumes run for 20 ms in every 400. The pause began 1.5 s before the read.

| MB/s, one thread | 846fced | This path | With one difference |
| --- | --- | --- | --- |
| Held, slow | 100; 101; 100 | 448; 542; 426 | 64 MiB of read-ahead in memory instead of 32: 638; 555; 550 |
| Held, paused | 126; 121; 122 | 406; 417; 414 | |
| Cold, slow | 117; 114; 115 | 290; 274; 230 | Without avoiding a lagging primary: 169; 173; 199 |

Without the idle cost, volumes use 3.1 to 3.8 CPU s/GB for held frames with slow volumes, against 13 to 17 at 846fced.

## Hot chunks

These ran on four shared cores, with 11 volumes per site.

| Load | 846fced | This path |
| --- | --- | --- |
| 24 mounts read one held file of 32 MiB: seconds | 2.9 to 3.4 | 2.9 to 3.3 |
| Bytes that volumes read, per byte of the file | 4.0 | 7.2 to 8.6 |
| The same, as the first read of new mounts and volumes: seconds | 7.9; 3.9; then five runs of 3.4 to 3.9 | 15.7; 22.6; 23.0; then nine runs of 4 to 5 |
| Its bytes per byte | 4.0 to 4.1 | 11 to 20 |
| `bench textures --mounts 12 --tiles 20`, 3,000 readers: WAN bytes per byte | 1.000 | 1.023; 1.000; 1.004 |

The three slow first reads were consecutive, did not recur under goroutine dumps or beside busy loops, and are not explained. A new mount makes twice the handshakes for a hot chunk, because it
opens a read stream before it is sent to `ReadChunk`. Referrals on the stream would remove that. The repeated WAN bytes were not traced.

## What stands in the way

| Target | Now | Cause |
| --- | --- | --- |
| 1.5 GB/s | 1.4 with one thread, 2.9 with four | A kernel read-ahead of 4 MiB changed nothing, but was only run over `ReadChunk`. On shared cores the reading process itself took 0.6 CPU s/GB |
| 6 CPU s/GB cold | 15 without the idle cost, against 18 | A profile on shared cores, of 26 in all: page allocation for the two caches on tmpfs 4, the scheduler 4, and 1 for each end of each transfer. Lag there made the source gather many pieces |
| Slow volumes cost little | A third of the healthy rate | A tenth of the stripes have three slow holders and wait up to 380 ms, longer than the read-ahead in memory lasts |
| A slow holder at another site | Eight reads inside that site per fragment | The fetching volume could request parity instead, but its pieces are independent of each other |

## Copies in the mount

On separate machines a reading mount spent 4.4 CPU s/GB: 20% receiving and decrypting, 18% writing its disk cache, and 6% each copying blocks into the reply and sending it to the kernel.
Three of those copies were avoidable. The builds ran in turn on four cores of a busy VM, with one thread that reads in calls of 1 MiB.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A reply is sent from the cache's blocks, if all are in memory | Frames in the mount's memory: MB/s | 822; 838; 838 | 1,031; 1,141; 718 |
| | The mount's CPU s/GB | 0.82; 0.82; 0.85 | 0.57; 0.52; 0.72 |
| Direct I/O for the aligned part of a run. A file's last chunk had always failed it | 555 MB of held frames, on ext4: MB of the disk cache in the page cache | 157; 149; 149 | 12; 4; 1 |
| | The mount's CPU s/GB | 3.57; 3.68; 3.53 | 3.73; 3.33; 3.33 |
| A run that arrived in pieces is written to disk from its receive buffer | A profile | 5% of the mount | Not timed alone |

**A wrong guess:** that the kernel's one request of read-ahead limits a thread. With 2 and 4 MiB, frames in memory were read at 972 and 992 MB/s, in one run each. The reading thread itself spends 0.7 to 1.0 CPU s/GB
there, in the kernel, on allocating and copying pages and on evicting them for the next pass. That alone limits it to 1.0 to 1.5 GB/s.

All three changes together, on a 32-vCPU VM with three sites of ten volumes. The builds ran alternately. The host withheld 4, 269 and 60 CPU s before, and 2, 99 and 129 after, so only the first pair compares well.

| | Before | After | Target |
| --- | --- | --- | --- |
| A new mount reads 120 held frames on one thread, MB/s, mean of two mounts | 957; 570; 771 | 1,028; 1,010; 816 | 1,500 |
| 240 cold frames at 250 ms, over bytes / 10 Gbit/s | 1.68; 3.12; 1.86 | 1.68; 1.62; 2.34 | 1.25 |
| Their CPU s/GB: mounts | 3.1; 3.8; 3.3 | 2.8; 2.7; 3.2 | |
| Volumes, with their idle cost | 10.8; 16.0; 11.7 | 10.9; 10.7; 13.0 | 6 with the mounts |

**All three targets are still missed.** Held frames were slower with both builds than in the first table, which had another VM and another reader. That reader spent 0.7 CPU s/GB, and so cannot exceed 1.4 GB/s.
A cold frame took 13.9 ms at the median where the link needs 11.3, which alone is 1.34 x. The volumes' cost was not worked on.

A tester, a model, checked 4.4 GB of random buffered, direct and mapped reads of 640 MiB, which exceeds the block cache, while another mount replaced and truncated a further file. None was wrong.
