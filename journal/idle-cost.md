# The cost of an idle cluster

An idle six-site dev cluster (18 meta nodes, 18 volumes, 6 mounts) used 1.9 cores, and a volume's cost grew with the cluster.
The target is 0.5 cores. **It is missed:** about 1.4.

## Roofline

The cost is wakeups, not work. On 8 vCPUs the processes were scheduled 35,000 times a second, for 50 µs each. A third of an idle
server's profile is the Go scheduler. Execution traces gave these counts per second:

| Process | Events |
| --- | --- |
| Any meta node | 94 timer wakeups of nine Raft workers; 20 Raft heartbeats per follower; 12 health messages |
| A leader, in addition | 50 peer heartbeats each way, 40 engine ticks, 70 polls of placement, stamps and links |
| A volume | 19 probes sent and 18 answered, 50 ticks of those probes, 480 `TCP_INFO` calls |
| Every process | Two reads of the configuration, each scanned by a regular expression |

Failure detection at today's speed needs about 1,000 messages and 960 ticks a second in all. At four thread wakeups per event, and with
the link emulator's 0.23 cores, that alone is above the target (computed). Reaching it needs slower heartbeats or fewer threads per message.

## Changes

| Change | Evidence |
| --- | --- |
| A volume probes one volume of each other site. The answer has a digest of that site's own heartbeats, and a changed digest or a late answer makes it probe all (e422eee) | 19 probes a second became 9. Each further site adds one, whatever its size |
| Loss reports skip connections with nothing unacknowledged (e422eee) | The 480 calls left the trace |
| Periodic tasks wake at multiples of their interval after the start of the process (bb419f5) | Meta nodes, which have no other change, were scheduled 11,900 times a second in place of 15,600. Their CPU fell by less than the spread of the runs |
| The configuration is read only after its inode or change time has changed (c741935) | It was 12% of an idle volume's profile and 7% of a meta node's, and grows with the file in every mount too |

| Cores, in alternating runs on 8 vCPUs | All | Meta | Volumes | Emulator and bucket |
| --- | --- | --- | --- | --- |
| 8c0a23f | 1.98, 1.82, 1.76 | 0.88, 0.80, 0.79 | 0.77, 0.73, 0.69 | 0.30, 0.29, 0.27 |
| Before these changes | 1.79, 1.71, 1.82 | 0.79, 0.74, 0.81 | 0.71, 0.67, 0.71 | 0.26, 0.27, 0.28 |
| The first three | 1.51, 1.47, 1.63 | 0.72, 0.70, 0.81 | 0.52, 0.50, 0.54 | 0.24, 0.24, 0.25 |

On 8 cores of a 32-core machine whose other cores were busy, b03004d used 2.24, 2.05 and 1.79 cores, and d9da857, with all four, 1.46, 1.39 and 1.38.
Each figure is the sum of `/proc/PID/task/*/schedstat` over 5 to 8 s.

## What it costs, and what remains

- An idle volume learns up to a second later that one volume of another site has failed, and a round trip later that the whole
  site has. A request still probes its own peer, so the time in which it fails over is unchanged.
- Volumes still probe their whole site, and keep three or more connections to each volume, with a keepalive every 10 s. So their cost is not constant.
- A Raft tick of 50 ms would save a follower 20 wakeups a second. Not built: it halves the distinct election timeouts.
