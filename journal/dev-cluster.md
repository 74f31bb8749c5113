# The dev cluster and its link emulator

The problem: run 20 to 50 real processes with WAN delay, as any user, beside other clusters, and survive SIGKILL of all
of them. Only the chosen options were built; the others were rejected by reasoning.

## Delay: a SOCKS5 proxy

| Option | Verdict |
| --- | --- |
| Network namespaces and netem | Real TCP behaviour, but needs root. |
| Delay inside each process's dialer | No queue is shared between processes, so bulk traffic could never delay metadata. |
| One forwarding port per (source site, node) | Addresses would differ by site, so no single configuration file. |
| One SOCKS5 proxy; the user name is the source | Chosen. The product's only knowledge of it is one dialer. |

A link keeps one number, the time at which it becomes idle. Each segment advances it by size / rate and is delivered one
delay later, so rate error does not accumulate with timer error. A sender stalls while more than 100 ms is queued. The
segments stay with their connection: in a real shared queue, one paused receiver would block the whole link.

`go test ./internal/devcluster/emulator -bench .`, one run, 32 shared cores at load average 15, one connection that echoes:

| Configured | Measured |
| --- | --- |
| 20 ms round trip | 21.6 ms |
| 1 Gbit/s | 0.99 Gbit/s each way |
| 10 Gbit/s | 4.1 Gbit/s each way |
| 100 Gbit/s | 4.4 Gbit/s each way |

So a round trip is about 1.6 ms too long, and one connection cannot fill a link above about 4 Gbit/s.

A partition holds bytes and does not close connections. A proxy that closed them would report the outage at once, and
hide every missing timeout. Traffic inside a site bypasses the proxy unless `intra_site` is set, since the extra hop would
be part of every lookup benchmark. Its cost has not been measured.

## Ports: a private loopback address

Asking the kernel for a free port races with other clusters, and an outgoing connection can take the port of a killed node
before it restarts. Each cluster instead takes a random address out of 16 million in 127.0.0.0/8, and fixed ports below the
ephemeral range.

## No supervisor

A supervisor would be one more process whose death loses state. A PID file holds the process ID and its start time, so a
reused ID is never signalled. A killed process counts as gone only when its last thread is, because its sockets and locks
last until then. Tests and the demo set a parent-death signal, so a test that panics leaves no processes.

`dev up` takes 1.6 s for three sites (23 processes), new or resumed, and `dev down` 1.0 s.
