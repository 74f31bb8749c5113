# The path of a saved byte

With frames of 13 MB, 251 machines saved a sixth of what plain TCP allowed, while their volumes were half idle ([real-peak.md](real-peak.md)).
A hash fixed each fragment's volume, a stripe waited for nine of ten, a saved byte entered volumes 4.3 times, and each chunk took 18 gRPC streams.
[placement-groups.md](placement-groups.md) has the format that this path needs.

## Designs

Bytes per saved byte, with 8+2 at both sites. They are counted, and the first two were then measured.

| Design | Into volumes | WAN | Who checks parity | Connections between sites |
| --- | --- | --- | --- | --- |
| Whole chunks: one volume of each site encodes | 4.25 | 1 | No need | Any few pairs would do |
| **Assembler:** the mount encodes, holders forward the data fragments, and one remote volume encodes again | 3.38 | 1 | The assembler | Each holder to each assembler |
| All fragments cross, from holder to holder | 2.5 | 1.25 | Nobody has the chunk | All pairs |
| The mount sends the whole chunk to the other site itself | 3.38 | 1 | The remote volume | Each of 20,400 mounts to other sites |

The third needs equal layouts, spare WAN capacity and a linear checksum. It was built later, when the receiving sites limited a full-size run: see [direct-route.md](direct-route.md).

**Two targets exclude each other.** Below 4.25 bytes, fragments must cross the WAN without being gathered first, so one end of a link talks to every volume of the other.
Then its sockets depend on the other site's size, unless both sites are divided into aligned cells. The bytes were chosen, because the network limited the
full-size run. A link's assemblers are few where it is slow: four at 1 Gbit/s, and 13 at 10.

## What each change gains

`shotfs bench bytepath --bytes 8GB --duration 5s --mounts 8`: two sites of 20 volumes, 2 ms apart, on tmpfs, with every process on one otherwise idle 32-vCPU AMD EPYC VM.
Each row adds to the one above. The builds ran in turn, three times. The second and third are the last with one condition changed, in `sendFragment` and in `MayReplaceID`.
Slow means that 3 of each site's 20 volumes run for 20 ms in every 400. No run had an error or a wrong read.

| Build | MB/s | CPU s/GB | Bytes into volumes | Close p99, ms | Slow: MB/s | Slow: close p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 846fced | 1,067; 1,082; 1,155 | 25.7; 25.5; 24.0 | 4.26 | 401; 420; 401 | 263; 308; 351 | 3,410; 2,390; 2,020 |
| Groups, spares and lag | 1,132; 1,162; 1,148 | 24.1; 23.6; 24.0 | 4.27 | 456; 393; 400 | 1,054; 1,150; 1,072 | 2,380; 807; 2,290 |
| Fragment streams | 1,295; 1,396; 1,351 | 21.0; 19.3; 20.1 | 4.27 | 342; 383; 322 | 1,194; 1,278; 1,224 | 694; 906; 785 |
| The mount encodes | 1,380; 1,472; 1,457 | 19.1; 17.9; 18.2 | 3.39 | 323; 286; 315 | 1,306; 1,293; 1,447 | 826; 769; 794 |

The WAN carried 1.00 bytes per byte in all but two slow runs of 846fced (1.03 and 1.04). The whole-chunk design stays, for small chunks, small sites, the bucket and retries.

**Over real TCP** (`test/realtcp`, two sites of 11 volumes, 140 ms and 1 Gbit/s, one frame a second, five shared cores, three runs each in turn), the median close fell from
1,050, 1,060 and 1,200 ms to 465, 477 and 461. The guess had been the opposite, because fragments use more connections. But each of 512 KiB fits one round trip of a primed
connection, and a whole chunk does not.

**Other loads**, with `--bytes 5GB --duration 3s`, on another such VM, three runs each in turn. These have no healthy run of the same round to compare with.

| Load | Figure | 846fced | This path |
| --- | --- | --- | --- |
| 15% paused | MB/s | 794; 1,014; 946 | 939; 1,089; 1,290 |
| | Close p99, ms | 1,020; 970; 977 | 881; 376; 858 |
| | Bytes into volumes | 4.56; 4.75; 4.77 | 3.66; 3.77; 3.86 |
| 15% dead | MB/s | 890; 1,040; 978 | 1,202; 1,266; 1,286 |
| | Close p99, ms | 561; 435; 462 | 335; 321; 330 |
| | Bytes into volumes | 5.37; 4.26; 4.71 | 3.97; 3.45; 3.50 |
| OpenEXR's calls | CPU s/GB | 27.3; 25.2; 27.2 | 22.3; 21.0; 23.3 |
| Two sites of 36 | Sockets of a volume, mean and most | 440 and 440 | 409 and 440 |

The added bytes with paused or dead volumes were not traced.

**Overload** (`--rate 5GB/s --duration 3s --bytes 12GB --light-rate 10`, 3.5 to 5 times the capacity; three runs each in turn, on a host that withheld up to a tenth of the CPU):

| Build | MB/s | Closed loop, same round | Errors | Largest mount; volume | Light save p50, own mount; busy mount, ms (25 when alone) |
| --- | --- | --- | --- | --- | --- |
| 846fced | 817; 1,030; 1,127 | 994; 1,138; 1,020 | 0 | 1.1 GiB; 680 MiB | 506 to 1,010; 1,010 to 1,590 |
| This path | 1,295; 805; 1,328 | 907; 1,335; 1,436 | 0 | 1.1 GiB; 635 MiB | 385 to 456; 556 to 1,580 |

The host withheld 311, 237 and 0.4 CPU seconds during this path's three rounds, so only the last, at 92% of the closed loop, is a clean comparison.

**A light writer behind a full link.** On one machine the admitted saves take the processors, so this was measured again where the link is the limit: six volumes per site, 300 Mbit/s, 20 ms, and three times that offered.
The link stayed full in every run. The figures are a frame of 1 MB, which takes 90 ms alone.

| Build | Runs | Own mount: p50; worst, ms | Busy mount: p50; worst, ms |
| --- | --- | --- | --- |
| 846fced | 3 | 1,170 to 1,200; 1,270 to 1,400 | 3,010 to 3,120; 6,090 to 6,340 |
| This path as above | 1 | 2,230; 3,230 | 4,800; 8,530 |
| A second upload budget, for directories with under 32 MiB in progress | 1 | 2,330; 2,950 | 2,330; 3,020 |
| Also a queue of their own for bulk saves on the link, and a small window for light ones | 3 | 181 to 195; 1,750 to 1,790 | 180 to 191; 1,740 to 1,780 |

The guess had been that the window's priority sufficed for a mount of its own. But the window admits more than the link carries, and the link served those in order. What remains is the wait for the chunk that is on the link.
The worst is probably from the first seconds, in which the busy directory still counts as light. Whole chunks still have one queue.

## Decisions

- **One attempt, then the old path.** The coordinator never changes route. After any failure the mount sends the whole chunk, whose path has the retries, the bucket, offline
  mode and the errors. A fault therefore costs one wasted transfer of the chunks in flight.
- **The retry keeps the chunk's ID.** A new ID was tried first, so that unchecked parity could never join a stripe. But a discard cannot reach a site that is cut off, and a
  later residency rule would not find that copy. With the same ID the chunk lists it as abandoned, as before. The mount encoded a second time instead, until [fingerprints](direct-route.md#checking-parity-without-the-chunk) replaced that.
- **One grant per chunk.** The mount spaces its fragments over the granted time, so a 4 MiB grant is no burst, and nothing waits for a link in a volume's memory.
- **The window is not memory.** It admits twice the links' bandwidth-delay product, and a save leaves it after 2 s, so that a paused mount blocks nobody.
- **No gate against incast on fragment streams.** It cost a round trip per fragment. Whether real switches need it is untested.

## Failures

- **A fixed limit for lateness added load.** With 50 ms and twice the median, 40 volumes on five saturated cores repeated so many fragments that 3.94 bytes entered volumes, and
  saved 116 MB/s where 846fced saved 180. The limit now rises until 1% of the answers are late.
- **That limit then fell too slowly.** After a load, heartbeats took over 5 s to show a slow volume, and close p99 with slow volumes was 1,090 to 1,600 ms. In a trace, the slowest
  chunks were all in the load's first two seconds, and had a slow coordinator or assembler. A decay by time and an immediate second probe gave the figures above.

## What stands in the way

| Target | Now | Cause |
| --- | --- | --- |
| Close p99 within 2 x with slow volumes | 2.5 to 2.7 x | It was the confirmation of early uploads, and is [fixed](write-calls.md#a-close-with-slow-volumes) |
| 10 CPU s/GB | 18 to 19, of which 1 is the idle cost | A profile of volumes, on shared cores: sockets 18%, the write to tmpfs 13%, copies 15%, AES 14%, the scheduler 8%, gRPC handlers 6%. Each byte is still copied twice per sender and receiver around TLS, into the assembly, and into the store's buffer |
| A light writer is not slowed | Twice as slow behind a full link; 16 to 60 times on one saturated machine, before its own queues | It waits for the chunk that is on the link. On one machine, the admitted saves saturate the processors that it needs |
| Sockets independent of other sites | Not met | See above. Reads and heartbeats also still connect all pairs |
| A link far below its `bandwidth` | One run took 24.5 s, and 18.7 with 846fced | Probably attempts that time out and are sent again whole |

With slow volumes, reading costs volumes 9 CPU s/GB instead of 6, because a fragment on a spare is first sought elsewhere.
