# The main job with frames of real size

Until 846fced the main job had met its target only with frames of 250 KB, a fiftieth of the studio's mean. This entry has the first
run with real frames, and the benchmarks that were built to repeat it.

## The run at 846fced

251 virtual machines of 4 cores formed the six sites of six-sites.yaml, with `bandwidth: 20Gbit/s`, uncapped links and no bucket. `lon` had 68
volumes and 50 mounts, every other site 17 and 6, and each site 3 voters. The load was open-loop, with log-normal frames of 13 MB on average.
`lon` rendered 79% of them into one directory, and many machines contributed to each shot of 48 frames. Every fourth shot was read by four
threads at one other site, and each site read 20 manifests a second. A column is a single run. No read was wrong.

| Offered frames/min; length of the load | 10,000; 14 s | 20,000; 20 s | 40,000; 20 s |
| --- | --- | --- | --- |
| Frames/min saved, until the last close or the cut-off | 8,015 | 8,744 | 8,615 |
| Saves still open at the cut-off | None | 104 of 6,662, at 45 s | 2,545 of 13,330, at 75 s |
| Saves that failed with EIO | 0 | 0 | 17 |
| Least possible time | 14.2 s | 20.2 s | 20.2 s |
| Half of the writers, 90% and the last had finished at | 14.8, 16.7 and 17.5 s | Under half at 45 s | Under half at 75 s |
| Save at `lon`: p50; p99 | 0.8; 4.8 s | 7.8 s; unfinished | 46 s; unfinished |
| Publish: p50; p99 | 0.34; 0.79 s | 0.36; 0.88 s | 0.40; 0.82 s |
| A shot's last frame starts, until the shot is verified: p50; worst | 6.7; 9.6 s | 29 s; unfinished | Mostly unfinished |
| The part of that which reads its 620 MB, p50 | 4.2 s | 4.2 s | 4.3 s |
| CPU of `lon`'s volumes: idle; shotfs; network tunnel; stolen | 53; 13; 8; 15% | 44; 19; 10; 15% | 47; 16; 9; 17% |
| Each of them received; had its disk busy | 66 MB/s; 11% | 87 MB/s; 16% | 76 MB/s; 12% |
| Idle CPU of `lon`'s mounts; of the other sites' voters | 81; 75% | 69; 71% | 59; 65% |

Most of the remaining CPU time went to the kernel's networking.

**The limit.** With all 153 volume machines sending and receiving at once, plain TCP moved 31 GB/s within sites and 32 GB/s between them; five minutes
later, 20 and 27. A saved byte must enter volumes 2.5 times for two 8+2 stripes, and these reads add 0.25. So 31 GB/s allow 11 GB/s of
frames, or 52,000 a minute, and shotfs saved a sixth of that. The least possible time is the load's length, or its bytes at that rate, plus two round trips.

**Machines mostly waited.**

- Each saved byte entered volumes 4.9 times. In overload, goodput fell by half, to 0.9 GB/s, for 20 s.
- Volumes received half as much as with plain TCP. In the goroutine dumps of seven, most saves were in `storeStripe`, waiting for fragments.
  Some waited for admission, and few for a link.
- The machines were unequal. Hosts took up to 60% of one's CPU, and with plain TCP the slowest tenth received at most 50 MB/s, against a median of 230.
  A hash still gives each volume the same share, and a stripe needs nine of its ten. On one machine, slowing three of 20 volumes per site to
  a twentieth cut saves from 1,006 MB/s to 18% of that. That may not be the whole cause: killing the 17 most starved volumes
  left the fleet at 8,553 frames a minute, though saves then also had dead volumes to avoid.
- A volume had about 930 connections and 4,700 goroutines.

Two sites of 12 such volumes saved 48 MB/s per volume, four times as much, and filled their link. A few dozen healthy machines do not show the problem.

## How OpenEXR writes

`strace` of one picture of 2048 x 858 pixels, with four half-float channels of noise:

| Program | Compression | File | Write calls | At the end |
| --- | --- | --- | --- | --- |
| Blender 3.4.1 | ZIP | 11.7 MB | One of 218 KB for each of 54 blocks | 432 bytes at offset 354 |
| Blender 3.4.1 | ZIPS | 12.6 MB | One of 14.7 KB for each of 858 lines | 6,864 bytes at offset 354 |
| `oiiotool` | ZIP | 27.9 MB | 4 KiB and then about 512 KB, for each block | 432 bytes at offset 550, and a rename |
| `oiiotool` | ZIPS | 28.1 MB | 4 KiB and then 28 KB, for each line | 6,864 bytes at offset 554, and a rename |

The last write is the offset table, which was written as zeros at first. So **a frame's first chunk changes just before its close**.
The earlier load, with calls of 256 KiB in order, had neither that nor the small calls.

The benchmark draws ZIP or ZIPS evenly, and writes one frame in four as `oiiotool` does. That is 570 calls for the mean frame. Those shares are
assumptions, and so is the deviation of 0.6 of the sizes' logarithm: the studio gave only the mean.

## Decisions of `bench deliver --mix farm`

| Problem | Choice | Rejected |
| --- | --- | --- |
| Each worker read what the worker with its index wrote, so all sites needed 50 machines if `lon` did | All workers derive one plan from the options, and take their turns by their own site's count | A coordinator, whose connections and delays would be part of the measurement |
| A shot's publisher must learn that other machines have saved its frames | It polls their sizes, and a re-render is one byte longer. For its own frames it waits for the close, since a mount shows its unsaved writes | Reading each header, which starts read-ahead of whole frames; a marker file per frame, which doubles the commits |
| In overload a re-render could overtake the frame that it replaces | One worker renders both, in order | |
| The final verification must not slow a late writer, or take a failed save for a lost frame | Each worker publishes its failed saves, and verification starts once all have. Any other absent frame voids the run at once | A fixed delay |
| Each site reading a frame for each of 20 manifests a second would add 1.3 GB/s | Those readers check the frame's size; whole shots are read in full | |
| Generating and checking bytes must be cheap | AES-CTR into pooled buffers. On plain tmpfs directories, writing 2.6 GB and verifying 3.3 GB took 1.7 s of user time: 0.3 s/GB | |

`test/fleet` adds what only every machine can know. It samples `/proc` each second, and measures plain TCP just before the load, on 32 connections per machine,
because one window per round trip is far less than a machine can send. The limit uses the faster of the two tests for the bytes into volumes, so it errs high.
The report says so if a verification was still running during a test, which would lower the limit.

## Decisions of `bench bytepath`

- **It trusts no counter of the product.** Bytes into volumes are the kernel's `tcp_info` of their sockets, and WAN bytes are the emulator's. `/proc/PID/io` would
  include disk reads. The first version sampled the sockets every 2 s, at about 0.4 s of CPU time each; it now samples every 5 s, and misses the last bytes of a socket that closes.
- **The other build creates the certificate authority,** which records the cluster version. The emulator is always this build's, so it is the same for both.
- **Costs count until 2 s after the last close,** so that work which a design defers is not free. The idle cost is included, and printed.
- **`dev slow` stops the process** for 380 ms of every 400. A cgroup's quota would need privileges.

First runs of 846fced, one each, with the cluster and the load on **three cores** of a busy machine, on tmpfs. They show that the tool agrees with the
4.3 bytes counted earlier. Their rates are those of three cores, on which a stopped volume also leaves its CPU time to the others.

| Volumes per site | Flags | MB/s | Close p99, s | CPU s/GB | Bytes into volumes | On the WAN | Sockets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | `--bytes 1GB` | 46 | 11.6 | 58 | 6.40 | 1.51 | 250 |
| 20 | Also `--writers 8` | 65 | 2.2 | 41 | 4.32 | 1.01 | 245 |
| 20 | Also `--fault slow` | 32 | 6.3 | 74 | 4.99 | 1.18 | 248 |
| 20 | `--bytes 1GB --writers 8 --call-size 0` | 58 | 1.3 | 45 | 4.28 | 1.00 | 249 |
| 12 | `--bytes 600MB --writers 8 --fault pause` | 96 | 1.7 | 28 | 4.26 | 1.00 | 151 |

With 32 writers, half as much again crossed the WAN as was saved. Rewriting the offset table added no WAN bytes.

## Questions for separate machines

One machine cannot answer these, because its 32 cores save at most 1.5 GB/s and the peak is 8.7.

1. On 36 machines, two sites: do the tools work across machines, and what does one volume machine carry on the new path?
   They work. Volumes were half idle at the peak's 56 MB/s each, and writers on starved hosts were last. Plain TCP gave twice as much per machine as among 251, so this size hides the limit.
2. On the 251 machines of the first run: what share of the limit does the new path reach, and which step of a save takes the time? See the first column below.
3. On 42 machines, with two cores for each volume of the receiving site: what does the direct route gain by itself? See [direct-route.md](direct-route.md).
4. On the 251 machines again: what do the direct route and the direct reads gain at full size, and does the rate last? See the other columns.
5. On 198 machines (`ruled-shots.yaml`, with fewer of each role): how long does a real shot under `place_on` take to every site, also when a holder dies? It did not keep up: see [shot-delivery.md](shot-delivery.md).

## The runs on the new path

`real-peak.yaml`, at 40,000 frames a minute, now with OpenEXR's calls. Each column is one run, and the first was on other hosts than the rest. The machines' traffic passes through a tunnel that
uses their own cores, and their processors differ by up to a factor of two. No save failed and no read was wrong; a sample of the shots was verified afterwards.

| Build; length of the load | Assemblers (b38ee67); 20 s | With the direct route and [direct reads](read-path.md) (7fc2c19); 20 s | The same; 40 s |
| --- | --- | --- | --- |
| Frames/min, until the last close | 27,086 | 32,609 | 31,735 |
| Plain TCP, GB/s; the limit, frames/min; its share | 40.0; 66,959; 40% | 38.0; 63,585; 51% | 38.0; 63,671; 50% |
| Least possible time; the run's, over that | 20.2 s; 1.47 | 20.2 s; 1.22 | 40.2 s; 1.26 |
| Half of the writers, 90% and the last had finished at | 24.1, 24.9 and 29.5 s | 20.9, 21.6 and 24.5 s | 40.8, 41.5 and 50.4 s |
| Close: p50; p99 | 1.6; 7.4 s | 0.49; 1.16 s | 0.53; 1.26 s |
| Publish: p50; p99 | 0.40; 1.12 s | 0.41; 1.13 s | 0.40; 0.81 s |
| Reading a cold shot of 620 MB: p50; worst | 6.8; 17.2 s | 4.9; 10.2 s | 4.4; 10.4 s |
| The mean chunk at `lon`: waiting for its plan; storing both copies | 399; 552 ms | 45; 280 ms | 52; 312 ms |
| CPU of `lon`'s volumes: shotfs; tunnel and interrupts; stolen; idle | 22; 32; 11; 33% | 21; 33; 8; 37% | 22; 34; 7; 35% |
| The same for `mtl`'s, the busiest | 26; 37; 10; 25% | 22; 35; 6; 35% | 28; 37; 5; 28% |
| Each of those received; had its disk busy | 244 MB/s; 19% | 218 MB/s; 20% | 225 MB/s; 23% |
| CPU of `lon`'s writers: mount; the load; stolen; idle | 26; 14; 10; 40% | 23; 16; 7; 44% | 23; 16; 6; 45% |
| Bytes into volume machines per saved byte, with reads | 4.43 | 3.13 | 3.21 |
| CPU s/GB of volumes; of mounts | 24.6; 11.4 | 16.6; 9.0 | 20.1; 8.5 |

**In the first column machines were busy:** the receiving sites' volumes were at the rate of plain TCP. Rebalancing also moved 19 GB from spares in the middle of the peak. The second column gives each less to do.

**In the others the cluster keeps up, and the rest is the tail.** 90% of the writers finished within 1.6 s of their last frame's start. The last were machines whose hosts withheld 36 to 50% of their CPU,
and their time went to `write` calls. Each stands for 250 render machines, and writes 140 MB/s in 570 calls per frame. Nothing can move a program's writes to another machine, so only a cheaper call helps.
In a profile of three such mounts, the kernel's side of FUSE took 22%, TLS and sockets 16%, spilling a backlog to disk 17%, and allocation 8%.
6. On the 251 machines, with six cores for each writer: does the peak last for 60 s with every frame verified, and through the loss of volumes and a leader? See [below](#faults-and-a-full-minute).
7. On the 251 machines of four cores: does the peak last for 60 s when no earlier load overlaps it? [No](#the-minute-alone).

## Faults, and a full minute

The same plan at 8103108, on other hosts, with six cores for each writer. **These hosts withheld two to three times as much CPU time**, and the run had two mistakes of its own. The warm-up was missed, so the
first load began 3 s after the mounts. And the verification of the first load took 70 s instead of the 30 that were allowed, so it competed with the second load's first 35 s, and lowered the rate of plain TCP.

| | 20 s; `lon`'s leader killed at 6 s, a volume of each site at 10 s, and another of `lon` at 13 s | 60 s |
| --- | --- | --- |
| Saved; failed | 13,336; 0 | 40,002; 0, but three took over the benchmark's 60 s |
| Frames verified at another site afterwards, which is all that were not replaced; wrong reads | 12,712; 0 | 36,018; 0 |
| Half of the writers, 90% and the last had finished at | 22.0, 22.9 and 46.6 s | 67.2, 68.9 and 84.1 s |
| Close: p50; p99 | 0.97; 3.02 s | 2.6; 17.9 s |
| Publish: p50; p99 | 0.62; 3.51 s | 0.45; 1.36 s |
| Deliveries over 60 s | 0 of 70 | 4 of 210 |
| Stripes that were sent again whole, at `lon` | 119 of 36,639 | 12 of 110,684 |
| CPU of `lon`'s volumes: shotfs; tunnel and interrupts; stolen; idle | 22; 26; 22; 28% | 25; 30; 15; 28% |
| CPU withheld from `lon`'s writers: mean; the last one | 24; 69% | 18; 58% |

In the second load the cluster saved about 7.6 GB/s of the 8.7 offered, and a chunk waited 490 ms for its plan. Six cores did not help the last writers: a `write` waits for two wake-ups, and a host that withholds time delays each.

## The minute alone

At 24d35f7, on 251 machines of four cores, after a warm-up. It misses the target. 39,978 of 40,002 frames were saved, 24 saves timed out, and 242 more took over 60 s. 36,018 frames were verified, and no read was wrong.

| | |
| --- | --- |
| Plain TCP; the limit; its share, to the last close | 37.2 GB/s; 64,375 frames/min; 27% (17,582 frames/min) |
| Least possible time; the run's | 60.2 s; 136.4 s |
| Half of the writers, 90% and the last had finished at | 62.6, 63.9 and 136.4 s |
| Close: p50; p99 | 0.62; 3.56 s |
| Publish: p50; p99 | 0.46; 1.99 s |
| Deliveries over 60 s | 73 of 210 |
| CPU of `lon`'s volumes: shotfs; tunnel and interrupts; stolen; idle | 21; 31; 15; 32% |
| CPU of `lon`'s writers: mount; the load; stolen; idle | 27; 16; 13; 34% |
| The last five writers: their end; CPU withheld | 136, 90, 75, 74 and 71 s; 65, 43, 35, 26 and 38% |

The volumes kept up, and the tail is the writers', mostly in `write`. Only the last of them had errors. The machines render a shot's frames in turn, so nearly every shot of `lon` has a frame
on that writer. The reported errors of deliveries are waits for a frame that had not been saved yet; no manifest preceded its frames. The late publishes waited in their own mounts: of the slowest
1%'s 2.8 s, `create` and `rename` took 1.4 s and the reader 1.1 s. What stands in the way is a mount's CPU cost of 9.9 s/GB in OpenEXR's small calls, which leaves no margin on a host that withholds half of four cores.

## The minute with cheaper writes

At 12651e00, in which a write-only open of a new file uses direct I/O. The plan is that of the previous run. All 40,002 frames were saved, 36,018 were verified at another site, and no read was wrong.
**These hosts withheld a third as much CPU time from the writers,** so the two runs do not show how much of the gain is the change's. [write-calls.md](write-calls.md) has it on one machine.

| | |
| --- | --- |
| Plain TCP; the limit; its share, to the last close | 37.4 GB/s; 62,786 frames/min; 61% (38,687 frames/min) |
| Least possible time; the run's | 60.2 s; 62.0 s |
| Half of the writers, 90% and the last had finished at | 61.1, 61.5 and 62.0 s |
| The mean save: in `write`; in `close` | 122; 925 ms |
| Close: p50; p99 | 0.75; 2.85 s |
| Publish: p50; p99 | 0.43; 1.65 s |
| A cold shot after its last close: p50; worst of 210 | 5.9; 19.0 s |
| CPU of `lon`'s volumes: shotfs; tunnel and interrupts; stolen; idle | 23; 38; 4; 32% |
| The same for `mtl`'s, the busiest, which received 235 MB/s each | 29; 40; 5; 22% |
| CPU of `lon`'s writers: mount; the load; stolen; idle | 23; 9; 4; 53% |
| The mean chunk at `lon`: waiting for its plan; storing both copies | 166; about 400 ms |
| Bytes into volume machines per saved byte, with reads; CPU s/GB of volumes; of mounts | 3.39; 18.3; 8.2 |

There is no tail: the last writers waited in `close`, like the others, and the one whose host withheld 52% of its CPU time was not among the last five. The busiest volumes received as much as with plain TCP, so closes now wait for the network.

The publish target is missed. The 15 slowest of 1,200 publishes all started on that starved machine, which made 37 of them. Without those, p99 is 1.12 s.
Of the slowest 1%'s mean 2.3 s, the publisher's `create` and `rename` took 1.85 s, and replication, the WAN and the reader 0.46 s. A publish passes [four barriers](path-walks.md#paths), three of them between its two commits,
and a lookup, which passes one, was slow on machines that also send frames:

| Machines | Lookup p50; p90; p99, ms |
| --- | --- |
| `sof`'s writers | 11; 46; 113 |
| `lon`'s | 21; 52; 254 |
| The starved one | 154; 498; 1,070 |

## The final code

8489b18c, which has [no direct writes](write-calls.md#removed-direct-writes), ran `real-peak.yaml` once on 251 machines of four cores. In the second load `lon`'s leader was killed at 6 s, a volume of each site at 10 s, and another of `lon` at 13 s.
The first load had left as little as 4 GB on a volume's disk. No read was wrong.

| | 60 s, healthy | 30 s, with faults |
| --- | --- | --- |
| Saved; timed out; saved after over 60 s | 39,995; 7; 132 | 19,998; 0; 0 |
| Frames verified at another site | 36,018 | 18,462 |
| Plain TCP; the limit; its share, to the last close | 35.7 GB/s; 61,280 frames/min; 36% (21,893) | 35.7 GB/s; 59,662; 57% (34,229) |
| Least possible time; the run's | 60.2; 109.6 s | 30.2; 35.1 s |
| Half of the writers, 90% and the last had finished at | 60.7, 61.7 and 109.6 s | 32.0, 32.4 and 35.1 s |
| The mean save: in `write`; in `close` | 1,346; 533 ms | 235; 1,103 ms |
| Close: p50; p99 | 0.50; 1.10 s | 0.90; 3.31 s |
| Publish: p50; p99 | 0.45; 1.54 s | 0.49; 1.35 s |
| A cold shot after its last close: p50; deliveries over 60 s | 5.5 s; 55 of 210 | 5.7 s; none of 108 |
| CPU of `lon`'s volumes: shotfs; tunnel and interrupts; stolen; idle | 22; 36; 7; 32% | 25; 37; 6; 30% |
| CPU of `lon`'s writers: mount; the load; stolen; idle | 27; 22; 6; 33% | 26; 16; 4; 43% |
| Bytes into volume machines per saved byte; CPU s/GB of volumes; of mounts | 3.14; 21.6; 9.7 | 3.41; 19.6; 9.3 |
| The last three writers: their end; CPU withheld | 110, 97 and 86 s; 26, 47 and 41% | 35, 35 and 33 s; 28, 27 and 3% |

**The healthy minute misses "all saved", because of three of the 80 writers.** The other 77 had finished after 64.2 s, and the volumes kept up. Those three were 10 to 11% idle, and spent their time in `write`.
The saves that timed out were all on the first. Nearly every shot of `lon` has a frame on one of them, so deliveries waited for frames that were not saved yet.
The mounts and the load generator, with its reads, took 17.4 CPU s/GB, and 14.8 in the second load, against about 11 in the run with direct writes, in which a writer kept up although its host withheld 52%. The hosts differed, but [one machine](write-calls.md#removed-direct-writes) shows the same direction.
So removing that wrong answer probably cost this row. What stands in the way is a cheap `write` that still tells the mount where a synchronous call ends.

**The publish target is missed, and the network's queue is not the cause, as we had guessed.** Each writer also timed five TCP handshakes a second with a voter of its site.

| p50; p90; p99, ms | Handshake | Lookup |
| --- | --- | --- |
| `lon`'s other 47 writers | 3; 9; 25 | 29; 83; 437 |
| The last three | 14; 42; 87 | 191; 576; 962 |
| The other sites' | 3; 18; 46 | 13; 61; 183 |

Of the slowest 1%'s 2.0 s, `create`, `rename` and the reader took 1.6 s. Without the publishes that involved those three machines, p99 is 1.34 s.
A second cause is periodic. About every 16 s, `lon`'s voters received two to four times their usual bytes for one or two seconds. In the largest burst, at 21 to 23 s, the leader was 1 to 2% idle, and 22 of 50 publishes took over a second.
Without that window p99 is 1.17 s. The previous run also had slow publishes at 22 s. Whether the load or the product sends those bursts was not traced.
