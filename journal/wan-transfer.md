# Pacing, location choice and failover of chunk transfers

## One link, many volumes

A link's queue is FIFO, so the sum over a site's volumes must stay under its rate, while one busy volume may use all of it.

| Option | Assessment |
| --- | --- |
| A fixed share per volume | Not built: one busy volume of three gets a third. |
| Shares from gossiped demand | Not built: lags each burst by a gossip period, and orders classes only within a volume. |
| One gateway volume carries the bytes | Not built: an extra TLS hop for every byte. |
| One volume per link grants each piece | Built. Exact rate and class order for one LAN call per piece of up to 512 KiB. The coordinator is chosen by rendezvous hashing and has no state to recover. |

A transfer goes to the location with the least max(round trip, bytes in flight / bandwidth). The sum of the two would
count bytes in the pipe as a queue and send lightly loaded saves to distant sites.

Benchmarks in internal/volume: three sites of three volumes in one process, emulated links of 125 MB/s and 250 ms, one
run each at load average 80 to 200. Times include the first round trip. The echo is a small call on a saturated link.

| Work | MB/s | Echo p50 / max, ms |
| --- | --- | --- |
| Fetch 200 x 4 MiB from one location | 110 | 255 / 268 |
| The same from two locations | 213 | 255 / 261 |
| Fetch 6,000 x 100 KB from one location | 104 | 254 / 339 |
| Save 250 x 4 MiB over two sites and the bucket | 253 | 256 / 282 |

The save row is only 67% of its three links. It lasts 4 s and writes nearly 4 GB to one shared disk, so the disk is the
suspect; that is not confirmed. The emulator has no TCP window, so the size of the connection pools (2 MiB per
connection and round trip) was computed; [bulk-transport.md](bulk-transport.md) has the later measurements.

## Slow or silent

Hedging on a latency timer would duplicate every transfer on a saturated link. Instead a call that has run for 125 ms
probes its peer, and is hedged only if the probe is 500 ms late. The first attempt keeps running, so a false suspicion
causes no error. With one volume silenced just before 30 saves at 250 ms, the slowest took 892 to 1,034 ms (four runs,
local and remote volumes).

Two flaws of the first version showed on rereading. When overload made every peer late, it hedged to all of them; now a
hedge needs a healthier peer. And it found silent peers one by one, 0.75 s each; now two silent peers make it probe all.

## Sharing a fetch

Requests join a running fetch of the same blocks. A test of flipped bits failed intermittently because a reader had
joined the fetch of a repair, which knew no locations, and inherited its failure. A request now accepts the failure of a
fetch only if both had the same sources.
