# The cost of a write call

The full minute of the peak was missed by its writers: a mount cost 9.9 CPU s/GB in OpenEXR's calls, and a writer whose host withheld half of its CPU fell behind ([real-peak.md](real-peak.md#the-minute-alone)).

## The floor

A FUSE server of 20 lines of C that discards the data, and one writer, on four cores of a busy Xeon VM with Linux 7.3. These are single runs, and only large ratios mean anything.

| Server | µs per call of 4 KiB | Of 14.7 KB |
| --- | --- | --- |
| Through the page cache, one reader thread | 50 | 116 |
| `FOPEN_DIRECT_IO`: one reader; two; 16 | 31; 66; 62 | 56; 57; 82 |
| Direct, and one reader that polls | 19 | 26 |
| Direct, with both processes on one core | 5.7 | 6.9 |

**Nine tenths of a call are its two wake-ups,** each an interrupt to a halted virtual processor. The scheduler prefers an idle core for either, and a server cannot ask it not to.
An unaligned call through the page cache pays twice, because the kernel ends a request after a page that it has not read.

## What changed

| Change | Why |
| --- | --- |
| A write-only open of an empty file gets `FOPEN_DIRECT_IO`. This was [removed](#removed-direct-writes) later | One request per call, and no page or copy. The saved version has another node, so no reader used those pages |
| A request's context starts its timer when something first waits on it | 5% of the mount's profile |
| Chunks use pooled memory, up to the socket | Each was a new, zeroed allocation |
| Frames can use a sixteenth of the machine's memory, up to 1 GiB, before they spill | Spilling was 17% of a late writer's profile, and began when CPU was scarcest. A file's bytes past 128 MiB spill as before |

Direct writes had been dropped once, because readers of the page cache got zeros ([draft-authorship.md](draft-authorship.md)). A later handle of the same draft can still fill that cache. The mount now records the
range that may be cached, and a direct write into it drops the pages and waits for their readers before it returns. It also does what the kernel omits on this path: the save for `RWF_DSYNC`, and the removal of file capabilities.

On an idle 32-vCPU AMD EPYC VM, three runs each in turn. The first rows are one process that writes three files of 64 MiB, without the close. The others are `bench bytepath --call-size 0 --bytes 6GB --duration 4s --mounts 8`.
The first run of the first column was disturbed by its host, and is its worst.

| | Before (04036e5) | These changes | Also the polling loop |
| --- | --- | --- | --- |
| Calls of 4 KiB, MB/s | 23 to 60 | 40 to 70 | 54 to 70 |
| Of 14.7 KB | 57 to 105 | 111 to 187 | 157 to 191 |
| Of 1 MiB | 219 to 671 | 668 to 858 | 703 to 767 |
| OpenEXR's calls, MB/s | 579; 1,107; 1,252 | 1,483; 1,463; 1,533 | 1,296; 1,406; 1,432 |
| CPU s/GB of mounts | 10.6; 7.8; 7.2 | 5.5; 5.6; 5.5 | 5.5; 5.2; 5.3 |
| Of the writing program | 7.0; 2.5; 2.4 | 1.3; 1.3; 1.2 | 1.3; 1.2; 1.2 |
| Of volumes | 29.1; 11.8; 11.1 | 11.2; 11.2; 10.9 | 12.0; 11.2; 11.3 |
| Close p99, ms | 696; 148; 154 | 191; 204; 171 | 119; 113; 114 |

On the busy VM, in calls of 14.7 KB, the first two changes took the mount from 13.1 and 12.7 s/GB to 8.4, and pooling to 7.4 and 8.0. The timer's gain was within the noise, and the larger memory was not measured alone.

## Built and removed: a polling loop

go-fuse always keeps a thread blocked in `read`. 5cb8fe6 read the device itself, and served a stream of small writes from one thread that polled for 60 µs between them. A second thread started after 2 ms without progress.

| Load on the busy VM | Without it | With it |
| --- | --- | --- |
| One writer, calls of 4 KiB, MB/s | 26; 39 | 52; 54, and 69; 76 later |
| Six writers and their mount on two cores, beside two busy loops | 87; 66; 116 | 73; 68; 82 |
| Three times the capacity offered, everything on four cores | 172; 159; 153 | 149; 137; 137 |
| Close p99 in those runs, ms | 1,520; 1,720; 2,030 | 407; 422; 532 |

A polled call of 4 KiB took 15 µs in the handler, 15 in the reply's interrupt, and 17 until the writer's next request. The closes were shorter only because the writes were throttled.
It lowered the rate of busy writers, which is what the peak lacks, and replaced the library's loop by an experimental interface for every request.

## Not built

- **FUSE over io_uring** has a queue for each core, and so could avoid a wake-up. The kernel's `enable_uring` is off by default, and go-fuse has no support.
- **Passthrough** reaches 740 MB/s under [`stage`](stage.md). Elsewhere the mount must see each write: the close decision needs its process, and quotas and appends need the call.

## Small operations beside bulk writes

Publishes had seemed to wait inside overloaded mounts. Here 24 writers and their mount shared two cores with two busy loops, the cluster had two others, and one publisher ran on that mount and one on an idle mount.
In three runs, of five to seven publishes each, the median `create` took 9 to 16 ms on the busy mount, `close` 540 to 650 and `rename` 390 to 800. The idle mount's took 31 to 38, 510 to 710 and 390 to 820.
Both waited for the meta node's answer. So no queue inside a mount was found, and nothing was changed.

## A close with slow volumes

Close p99 was three times the healthy one, and the guess had been a slow coordinator. A trace showed no chunk that took over 300 ms, while closes took 1,570.
**The wait was the confirmation of the early uploads.** It asked each stripe's holders, in rounds, although the save had sent the lagging ones' fragments to spares; and any volume could coordinate it.
It now asks lagging volumes last, and spares before other volumes. With `--fault slow --rate 35MB/s` on four cores, p99 fell from 1,570 and 1,150 ms to 143.

## The rows against 846fced

Three runs each in turn, with the cluster and the load on **four cores of the busy VM**, whose speed varied by a factor of two between runs. No run had an error or a wrong read.
The first rows are `bench bytepath --mounts 2 --writers 4 --duration 8s`. Small frames had `--volumes 11 --mounts 3 --frame-size 250KB --duration 4s`, and overload `--rate 200MB/s`.

| Load | Figure | 846fced | Now | Target |
| --- | --- | --- | --- | --- |
| Healthy | MB/s | 150; 80; 96 | 121; 124; 84 | |
| | Close p99, ms | 402; 1,030; 599 | 444; 383; 887 | |
| | Bytes into volumes; on the WAN | 4.26; 1.00 | 2.55 to 2.65; 1.27 | Met |
| | CPU s/GB | 22.6; 42.3; 35.6 | 27.7; 27.0; 40.6 | 10: missed |
| 15% slow | MB/s | 28; 24; 31 | 118; 125; 99 | 80%: met |
| | Close p99, ms | 3,510; 4,760; 3,440 | 521; 410; 532 | 2 x: met |
| Frames of 250 KB | Closed loop, MB/s | 33; 35; 39 | 35; 42; 36 | |
| | Five times that offered | 37; 42; 38 | 43; 40; 39 | 90%: met |
| | A light save on its own mount, p50, ms (24 to 30 alone) | 1,520; 1,590; 1,790 | 1,020; 1,670; 2,750 | Not slowed: missed |
| A volume is killed under load | Publish p99, ms | 1,490; 2,030; 1,740 | 736; 861; 762 | 1 s: met at this rate |

The last row is `bench deliver --mix farm --rate 300 --publish-rate 10 --duration 14s --kill volume`, with two sites of 12 volumes, 140 ms apart. That is about half of what these cores save, and not the studio's peak.

### The final code, on 32 cores

`bench bytepath --mounts 8 --bytes 8GB --duration 4s`, three runs each in turn on an idle machine. The host withheld CPU from the first run of 846fced. No run had an error.

| Load | Figure | 846fced | a4c31036 |
| --- | --- | --- | --- |
| Healthy | MB/s | 420; 1,151; 1,159 | 1,376; 1,639; 1,595 |
| | Close p99, ms | 1,200; 422; 457 | 293; 257; 269 |
| | CPU s/GB | 58.6; 24.2; 24.1 | 18.1; 15.7; 16.0 |
| | Bytes into volumes; on the WAN | 4.26; 1.00 | 2.53 to 2.54; 1.26 to 1.27 |
| 15% slow | MB/s | 296; 327; 292 | 1,460; 1,603; 1,559 |
| | Close p99, ms | 2,730; 2,410; 2,330 | 309; 286; 256 |
| 15% paused | MB/s | 840; 1,056; 968 | 1,215; 1,470; 1,476 |
| | Close p99, ms | 1,570; 944; 891 | 367; 310; 277 |
| 15% dead | MB/s | 853; 1,034; 1,087 | 1,293; 1,477; 1,523 |
| | Close p99, ms | 549; 403; 452 | 322; 311; 311 |
| 2 GB, with 10 volumes at the other site | A volume's mean sockets | 188 | 169 to 170 |
| With 40 there | | 368 | 306 to 308 |

Each further volume at the other site adds 4.6 sockets to the mean, against 6 before. That is the price of [fewer bytes](byte-path.md#designs), and of direct reads.

## What stands in the way

| Target | Cause |
| --- | --- |
| 120 MB/s in calls of 4 KiB | That allows 34 µs a call. A server that does nothing needs 31 to 66, and with polling the writer's wake-up alone took 32 |
| 10 CPU s/GB | On the idle VM the volumes alone take 11, and nothing here changed them. They decrypt 2.5 bytes per saved byte, encrypt 1.25 and write 2.5. Their profile is flat: the write to tmpfs 13%, receiving 10%, sending 10%, the scheduler 9%, its monitor 7%. The mounts' 5.5 has one copy from the kernel, one into the chunk, two checksum passes, the coding and TLS |
| A light writer is not slowed | An idle mount's saves are slowed as much as above, so the wait is at servers that have no free processor. Behind a full link it is the chunk that is on the link ([byte-path.md](byte-path.md)) |
| Sockets independent of other sites | Unchanged: see [byte-path.md](byte-path.md#designs) |

Frames of 250 KB cost a mount 20 to 23 s/GB, against 17 to 20 at 846fced. They cost 23 to 25 before these changes, and the cause was not traced.

## An independent test

A tester, a model, compared about 190 files with a byte array, under random calls of a write-only creator and later descriptors: mappings, `sendfile`, locks, appends, holes and truncation.
It also killed 12 writers, and saved 197 frames while volumes were paused or killed and a link was cut, 51 of them with the race detector. No read was wrong and no save failed.
It found that [a large write with `RWF_DSYNC` is saved in parts](bugs/large_synchronous_write_is_saved_in_parts.md). With 100 open frames of 16 MiB, a mount that had 1.9 GB from earlier loads reached 2.7 GB.

## Removed: direct writes

A direct WRITE does not say whether it ends its call, and no request follows the last one. So the mount cannot save a call with `RWF_DSYNC` both whole and before it returns. 648b4266 has the removed code.

| Option | Why it was not chosen |
| --- | --- |
| Save in each WRITE | Other mounts see each MiB |
| Save only in a WRITE that is not full | A call of exactly 1 MiB returns unsaved, and a request of 256 buffers is full at any size |
| Read the call's length from the caller's memory, and save in the last WRITE | An entry of io_uring can be reused by then, and a bad buffer or `RLIMIT_FSIZE` ends a call early. If the save fails, the kernel returns the length of the earlier WRITEs, which the caller takes as saved |
| Read and save the whole call in its first WRITE | The same limit for io_uring, whose calls would have to be refused. The file's bytes would come from another process's memory instead of from the kernel |
| Answer with a short count | That ends the call, but its part is saved and visible |

Through the page cache the kernel sends one FSYNC after the call, and returns its error. The cost, measured as in the table above, with no other difference between the builds:

| | Direct writes | The page cache |
| --- | --- | --- |
| Calls of 4 KiB, MB/s: the median of nine files; their range | 51; 32 to 58 | 38; 34 to 51 |
| Of 14.7 KB | 117; 84 to 160 | 76; 55 to 86 |
| Of 1 MiB | 707; 315 to 840 | 607; 510 to 741 |
| OpenEXR's calls, MB/s | 669; 1,303; 1,105 | 1,071; 1,050; 1,120 |
| CPU s/GB of mounts | 9.0; 6.1; 6.7 | 7.6; 7.4; 7.2 |
| Of the writing program | 1.6; 1.4; 1.5 | 2.6; 2.6; 2.5 |
| Of volumes | 30.7; 11.9; 13.3 | 12.5; 12.2; 11.7 |

The first run with direct writes is an outlier, also at the volumes. Without it, a render machine pays about 10 CPU s/GB instead of 7.8.
The gain can return with a kernel that syncs after a direct write. Storing the last page of an unaligned write in the kernel's cache might avoid the second request, and was not tried.
