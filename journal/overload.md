# Degrading under overload

Overload used to spread: slow answers caused hedges, hedges opened connections, and handshakes delayed heartbeats
([many-clients.md](many-clients.md)). The intended order is heartbeats, manifests, saves and reads, and then placement.

## Handshakes and hedges

| Option | Verdict |
| --- | --- |
| A semaphore around each handshake | Not built. A paused or distant client holds a slot without using the CPU |
| A rate limit after the ClientHello, 400 a second per processor, which servers and administrators skip (c10b94d) | Chosen. A handshake that would wait over 3.75 s is refused at once, and its client redials |
| A token bucket of hedges per client | Not built. When one node pauses, every call that waits for it needs its hedge |
| Timeouts that late answers raise, to at most four times, and a hedge delay that doubles per unanswered node (6a94c20) | Chosen. Raft already scaled its timeouts like this. Within 10 s of an overload, leaving a paused node can take 1.6 s in place of 0.4 s |

**No gain was measured,** because neither build collapsed. `bench clients --connect-concurrency 3400` started all clients of a site with three
voters at once. No run had an election or a wrong read. Runs alternate.

| Machine; lookups/s offered | Figure | Before | After |
| --- | --- | --- | --- |
| Servers on 3 cores, clients on 20; 34,000 | Lookup p99, s, without any failure | 2.24, 1.16, 1.29 | 1.16, 1.27, 1.92 |
| Everything on 8 vCPUs; 6,800 | Lookup p99, s; failed handshakes | 0.76; 255 | 0.73; 1,650 |
| The same; 204,000, of which half or more timed out | Thousand lookups/s | 49, 36, 46 | 37, 48, 42 |
| | Failed handshakes | 1,012, 23, 929 | 18, 125, 17 |

The changes were kept for their bounds, which the unit tests check: with nine nodes that take 2.5 s, a call makes three attempts.

## Too many frames

All six servers of the busiest of three sites shared one core. `bench deliver --mix plain --rate 15000 --publish-rate 4 --lookup-rate 100` ran for a minute, once per build.

| Build | Frames/min within their timeout | Publish p99 / max, s | Failed closes | Elections | Publish p99 once the backlog had drained, s |
| --- | --- | --- | --- | --- | --- |
| 8c0a23f | 7,789 | 0.63 / 0.78 | 0 | 0 | 0.41 |
| d9da857 | 4,699 | 0.85 / 1.17 | 0 | 0 | 0.40 |

Manifests keep their priority. The lower frame rate is unexplained.

When the mounts lack CPU too, nothing has priority. With three sites and the load on 8 vCPUs at 12,000 frames/min, publish p99 was 5 to 13 s at 8c0a23f and 13 to 18 s
with bb419f5's changes. The slowest publishes spent about 12 s up to their close and under 0.3 s in replication, so more admission control at the leader would not help. Those runs
achieved 7,900, 10,700 and 9,600 frames/min against 8,300, 8,000 and 7,800, and mounts used 2.2 to 2.6 cores against 3.1 to 3.3. In a later pair of profiles
two fifths of the mounts' growth was reading callers' system calls from `/proc`; our guess had been the inspection at close. At 5,000 frames/min 8c0a23f and d9da857 both used about 2.8 cores.

## A leader with a slow disk

Only a write of 750 ms made a leader step down, and a leader applies only what its own log has. Now voters report their median write latency, and a leader that is
five times slower than another for 3 s transfers to it (d9da857). One site's leader ran on a disk of 40 IOPS, where a log write takes 100 ms, at
3,000 frames/min and 10 publishes a second. With healthy disks publish p99 was 0.43 and 0.44 s.

| Publish p99, s; two runs each | First 15 s | Next 15 s |
| --- | --- | --- |
| Without the transfer | 1.08, 0.97 | 1.00, 1.01 |
| With it | 3.25, 1.48 | 0.46, 0.46 |

The transfer makes things worse at first; a third run, whose disk became slow under load, had 2.5 s. The time is spent in the mounts. By the code, the former leader becomes the
home replica of half the clients, and each of their barriers waits for its disk. Clients no longer return to a home replica that is clearly slower than their current follower
(bd00245). That change was not measured.
