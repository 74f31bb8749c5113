# What real TCP costs, and the remedies

Behind the stream emulator every WAN row met its target. On separate machines a publish was 266 ms over its floor at p99
even at 5,000 frames/min, cold shots took 1.2 to 3.4 x bytes / bandwidth, and saves reached a third of the links.

Unless noted, figures are single runs on one virtual machine per site (Linux 6.18, BBR), with links capped at 300 Mbit/s.
Plain TCP carried 290 to 300 Mbit/s on five such links at once. Their tunnels have an MTU of 60,000, which hides slow start,
so "small segments" runs set `TCP_MAXSEG` to 1,460. The evidence is `ss -ti`, once or twice a second.

## Publishes

| Finding | Remedy |
| --- | --- |
| Every 10 s BBR holds a connection to four packets for 200 ms. The replication stream had 10 to 20 in flight, and `ss` caught it with `cwnd:4 notsent:3512`. BBR also paces bursts at a multiple of the quiet rate. | Urgent connections use Reno (9048630). |
| The machines' clocks differed by up to 24 ms. | They are now aligned before a run. |
| Bulk bursts overflowed the links' queues, and metadata packets were dropped with them. | See the next section. |

Reno alone showed no gain on 4-core machines that were 60% busy: p99 over the floor was 214 ms with BBR, and 242 and 147 ms
with Reno. With the changes up to 3a6185f, on 8 cores, it was 72 ms. To isolate the algorithm, eight manifests of 30 KB
were published 2 s apart between two network namespaces, with an MTU of 1,500 and a floor of 375 ms:

| Replication connection | First, ms | The others, ms |
| --- | --- | --- |
| BBR | 778 | 558 to 648 |
| Reno | 776 | 487 to 555 |
| Reno, with an empty message every 10 ms to hold the window open | 521 | 446 to 488 |
| The same with 0.5% loss | 1,116 | 684 to 1,170 |

The empty messages were dropped: ten times the packets suffer ten times the losses, and each stalls the stream. The last
row also shows Reno's weakness. After a loss its window grows by one packet per round trip, and only while it is full, so
a connection that was quiet overnight would need seconds for the morning's burst. Such a stream now moves to a new
connection before the old one closes (3a6185f). With 1% loss, 16 such manifests took a mean of 661 ms and at most 1,336 ms
without that, 576 and 1,046 ms with it, and 616 and 831 ms with BBR.

## Cold shots

New connections stayed limited by a receive window of 64 KiB for 1 to 10 s. A larger first buffer (9048630) took the first
shot from 1.50 x (60 frames) to 1.18 x (40 frames).

What remained was a feedback loop. The pacer granted at the full rate while TCP was still slow, so 10 MB or more piled up
in socket buffers. TCP then sent that above the link's rate, and with 8% of the link spare the queue stayed full for 10 s.
A read-ahead of 256 MiB had also been divided equally among the connections in advance, so the reader waited for the slowest.

| 40 frames, 250 ms | Segments | First shot | Second shot | Retransmitted in the first |
| --- | --- | --- | --- | --- |
| Neither change | Large | 1.18 x | 1.21 x | 1.4% |
| The pacer pauses for retransmitted bytes | Large | 1.31 x | 1.33 x | 1.8% |
| That, and a connection is chosen only when one has room (3a6185f) | Large | 1.19 x | 1.22 x | 0.2% |
| Neither change | Small | 1.73 x | 1.34 x | 10.3% |
| Both | Small | 1.40 x | 1.25 x | 0.5% |
| Both, with CUBIC | Small | 2.17 x | 1.65 x | 1.1% |

The pause alone costs time. It stays because it bounds the loss when `bandwidth` is too high. CUBIC leaves a connection
that loses a packet early slow for seconds, so bulk connections select BBR where the kernel allows it.

| Limit on a reader's requests; 140 frames on a 1 Gbit/s cap, where plain TCP got 850 to 950 Mbit/s | First | Second |
| --- | --- | --- |
| 2 MiB per connection, for each pair of volumes | 1.72 x | 1.74 x |
| 1.3 bandwidth-delay products for each reading volume | 1.39 x | 1.60 x |
| The first, widened for a pair with a long queue (chosen) | 1.35 x | 1.47 x |

With two holders that rule still let the pair with the most chunks finish alone: `BenchmarkFetch` fell from 210 to 187 MB/s.
Windows in proportion to the backlogs (2a55a32) gave 214 MB/s, but 1.56 x for 240 frames in `test/realtcp`, beside another
cluster. fc3ea76 applies both rules: 1.140 x there, alone. Behind the emulator, two holders then took 0.601 x in one run,
against 0.583 to 0.585 x before there was a window.

With an MTU of 1,500 (`test/realtcp`, 1 Gbit/s), 100 frames took 16.1 s on new connections and 12.7 s on used ones. BBR
keeps its window while idle, so each new connection now carries padding once (7c6ffa5): 13.4 s. On separate machines at
500 Mbit/s, with small segments, that and fc3ea76 took 240 frames from 1.222 to 1.137 x, and two holders from 0.667 to 0.602 x.

## Saves

The 28 to 35% did not recur: on links that plain TCP could fill, the old code saved at 83.7% of their sum for 15 s. The
earlier runs probably measured their network. The changes left that figure at 83.7%, but cut retransmissions from 8% to
0.4% and the slowest save from 10.1 s to 3.7 s. The links run at the paced rate throughout; the rest is 1.6 s of start and end.
With primed connections, two runs of the default 20 s gave 87.7% and 72.5%. No socket statistics were taken in the second.

A save now avoids a link that demand reads are queued for (3a6185f; not measured alone). Passing over a connection that BBR
is holding to four packets (0441a84) looked right in `ss`, but close p99 over the floor was 32.5 ms with it and 32.9 ms
without, and the worst close 279 and 332 ms over. fc3ea76 removes it.

Filling new chunk buffers took 19% of a saving volume's CPU while its heap grew, and 7% afterwards; system calls took 25%,
AES-GCM 11% and checksums 3%. Reusing the buffers of copies that only go to the disk (fc6587e) gave 18.0 CPU s/GB against
18.3, and is removed too. The other buffers can be read by an abandoned attempt, and reference counts were not tried.
`dd` filled fresh tmpfs memory at 229 MB/s on such a machine, so four copies can cost 17 s/GB there before shotfs does
anything. That is the likely cause of the 69% in a machine's first save. Three runs of `bench save` had hit a timeout of
55 s because it is too short: with start-up and the verification of every byte, a 10 s load takes 57 s.

Bucket connections are not opened in advance. A burst would gain two round trips once, on one of its links, and S3
closes idle connections, so keeping them open would cost requests around the clock.
