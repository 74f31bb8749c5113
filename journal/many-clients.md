# Thousands of clients per site

## Problem

A site has 3,400 clients. `shotfs bench clients` runs them, each with its own connections and lease, beside
`bench deliver` at peak. The leader is killed at second 8, and its successor is paused at second 24.

The site had 5 voters, 4 read replicas and 3 volumes on 4-core virtual machines, and its clients (168 kernel mounts) on six
8-core ones. Their network is a user-space tunnel: a packet costs more CPU than the lookup in it, and machines differ
by up to a factor of two. Each row is one run of 40 s at 17,000 lookups/s, so only large differences mean anything.

| Design | Elections after the kill | Seconds 8 to 17 with lookup p99 over 100 ms | Connections: leader, other voter | Lookup p99 / max, ms | Worst publish, ms |
| --- | --- | --- | --- | --- | --- |
| Random replica, try every voter in turn (85d7979) | 3 | 7 | 3,509, 3,358 | 1,950 / 2,830 | 3,830 |
| Home replica, ask one follower (3cad7b9) | 1 | 10 | 3,507, 1,311 | 551 / 1,100 | 2,620 |
| Renewals through the replica (fa947b1) | 1 | 3 | 1,485, 1,327 | 802 / 1,540 | 2,920 |

The last row also has delegations, whose new leader waits 260 ms. Its connections include those of the start, not yet
idle for a minute. In a steady state the leader of 3,400 clients, 190 of them writers, has 300 to 330.

## What broke

**The search for a leader overloaded the voters.** A failed call went to the next voter after 5 ms, so each voter got
3,400 TLS handshakes during the election, and two winners were deposed within a second. Now a call polls the replica that
it is connected to for one second, and only then asks others.

**Clients never moved back.** Each stayed with the node that had answered last, so a restarted or added replica got no
readers. Now each client ranks the nodes by rendezvous hashing, with the leader last, and returns to its first choice
once that passes a barrier in the background. A fixed order also bounds the connections that failovers leave behind.

**Every client needed the leader, only to renew its lease.** The first attempt spread the search for a new leader over 6 s.
That was a wrong guess: it made the degradation milder and longer. Now replicas check renewals and relay them in batches of
50 ms, so the leader gets at most 20 calls a second from each replica, where it got 1,700 from clients.

**Connections cost memory and never closed.** gRPC's read buffer was 117 of the leader's 260 MB of heap, although TLS
buffers each record already. Without it the leader's resident size fell from 584 to 454 MB. A mount now closes a connection
that was idle for a minute, which also ends its redialing of dead nodes.

**Delegations put every active mount back on the leader**, with ten renewals a second, even for one lookup a second:
34,000 a second per site (computed). A mount now renews only if it is used often enough, and the leader limits the rate. The
first threshold, 16 uses per 100 ms, was a mistake: at 10 ms per barrier, one thread without a delegation never reaches it. It is 6.

**Pebble lookups were a third of a replica's CPU.** Requests behind one barrier share a snapshot, so a cache per snapshot
needs no invalidation (8799c45). With two replicas of each kind in one run, their share fell from 34% to 15% and 18%. Under
peak writes, where a snapshot lasts milliseconds, it fell from 21% and 24% to 18% and 22%. The gain in CPU per lookup was
below the difference between machines.

## The profile of one site

3,400 clients, 5 voters and 4 read replicas on one quiet 32-core machine:

| Load | Leader, cores | Follower | Read replica | Reading the namespace, of the read replica's CPU |
| --- | --- | --- | --- | --- |
| Idle clients | 0.16 | 0.12 | 0.09 | |
| 17,000 lookups/s | 1.37 | 1.23 | 0.89 | 7% |
| 140,000 lookups/s | 0.55 | 1.46 | 1.21 | 19% |

Idle clients and lease renewals (0.6% of a replica) were a wrong guess, and were left alone. The leader serves no lookups, yet was
busiest at the lower rate. There a barrier ends before the next request arrives, so few share one. Commit 8b02f67 has these changes:

| Change | Evidence |
| --- | --- |
| Isolated requests share 250 barriers a second per replica. A request within 8 ms of its client's last response never waits, so an operation of many lookups is delayed at most once | 235 barriers for 1,350 requests a second, on a loaded machine. The price: lookup p50 was 5.5 ms in place of 1.6. The leader's CPU at this rate was not measured again on a quiet machine |
| Leases are granted and ended through the replica, in batches | No Close of 3,400 failed in six runs, 256 to 1,024 at a time. Before the change none failed on one machine either, so this proves little |
| A grant has a nonce | A repeated grant returns the same lease, in a test |
| A replica reports a slow barrier, and a client's timeout grows with its replica's last delay | See below |
| Follow-up batches use the open stream without the failover code; requests share a decoded view | They remove calls that were 3% of a client's and 3 to 9% of a replica's profile. Not measured separately |

**Hedging caused a collapse.** A client whose lookup took 400 ms sent it again, and then to one more node every 400 ms, each with
a TLS handshake. On a loaded machine at 17,000 lookups/s, every node had 2,000 connections and 75% of the lookups failed. The next run, with
these changes and those of [message-cost.md](message-cost.md), had 500 to 650 connections per node and no failure, at a p99 of 2.1 s.

With the leader paused, lookup p99 exceeded 100 ms for 2 s. With the leader killed it did so in no second, and the slowest lookup took 168 ms.

## A deadlock of renames

In the second fault run on over 300 machines, 11 clients that moved one directory at the same moment all got EIO after 9.7 s.
A leader had been paused in that second, which looked like the cause. But its successor was elected 0.6 s later.

A rename holds its objects in inode order. A loan that was proposed just before a hold still takes that object away. The
commit then failed, and the task borrowed the lower object back while it kept the higher one, for which the other site was
waiting. `TestRenameThatLosesAHeldObjectDoesNotDeadlock` reproduces this without any fault, by starting the second rename at
150 offsets around the loan. Now every attempt releases its holds first (1be1f9f). The run's logs do not show holds, so that
this deadlock caused its errors is an inference. The next run was clean, but so was the one before.

## Mistakes in the measurement

- With two mounts at the rendering site, `bench deliver` reached 8,275 of 40,000 frames a minute. The kernel serializes
  creates in one directory of one mount, and each passes a barrier, which takes about 10 ms on this network.
- One thread per client cannot offer 60 lookups a second at such a latency. Clients now have eight.
- The machines' clocks differed by up to 63 ms. From the third row on they were stepped first, which left about 1 ms.

## With client machines failing too

Three fault runs on 297 to 307 machines had failed only servers: one was clean in 115,000 operations but for one read of
`bench clients`, one found the deadlock above, and one was clean in 110,000. The run of 9f41a50 on 306 machines also killed,
paused, cut the power of and destroyed clients, and found no violation. It made two recordings, because one incomplete history
disables two checks for all clients.

Its latencies were worse than before ([figures](first-large-runs.md)), and the run cannot say whether the code or the machines are the cause.

- The budget allowed only two-core replicas and volumes. The replicas were 75% busy at 17,000 lookups/s per site, and
  saturated at 97,000. Rendezvous hashing gave each as many clients as a voter with twice the cores.
- The run without faults missed its start time and was repeated last: with a voter and a volume gone, and while one machine
  of each site still audited the fault run.
- Twelve of its 13 publishes over 1 s were equally late at every reader, so the delay was at the publisher. Five were from
  one site, began within 1.1 s on different machines and ended within 0.2 s of each other. Nothing was logged then, and there was
  no election. The cause of that stall is unknown.
- While 3,400 clients connected within 15 s, three followers of one site briefly lost their leader, without an election.
  32 of the 222 workers, 31 of them at that site, connected too late for the lookup run.

## A regression that was not one

The code of the two large clusters ran alternately on one 32-core machine, on tmpfs: 99e40ce, and ebc6847 with the selection of the next section. Each site had
3 voters and 12 mounts, with 40,000 frames/min offered for 25 s and 5 lookups/s per client.

| Load | Code | Publish p99, s | Thousand frames/min | Stat p50 through a mount, ms |
| --- | --- | --- | --- | --- |
| 3 sites, 3,400 clients at one | Earlier | 5.41, 0.58, 2.95 | 33.0, 39.5, 32.4 | 9, 5, 9 |
| | Later | 0.42, 0.42, 0.69 | 39.6, 39.6, 39.3 | 3, 3, 5 |
| 3 sites, 3,400 clients at each; CPU saturated | Earlier | 1.10, 1.13, 1.10 | 32.6, 31.5, 34.8 | 28, 29, 27 |
| | Later | 0.99, 1.08, 0.89 | 39.4, 39.1, 39.3 | 20, 22, 19 |
| 6 sites, 3,400 clients at one; CPU saturated | Earlier | 12.0, 1.45, 2.12 | 26.2, 31.9, 29.9 | 148, 13, 20 |
| | Later | 1.79, 2.32, 1.55 | 32.4, 37.1, 34.9 | 78, 104, 45 |

The later code has the lower median p99 at each load, and saved more frames in all nine pairs. Its stats were slower in two six-site
pairs. With 10,200 clients, 4 to 14% of the lookups timed out before, and 0.1 to 0.5% after. So nothing here points at the code for the 1.44 s.
The machine has no delay inside a site, and the stall of that run remains unexplained.

## Choosing a replica by load

| Option | Verdict |
| --- | --- |
| Weights in the configuration, or by core count | Not built. They miss a node that is busy with a state transfer or a neighbour |
| Nodes report their load, and clients choose the lowest | Not built. All clients would act on the same stale figure |
| Probe a random node | Not built. If every node is slow, every client ends up connected to all of them |
| Probe the second node of the client's rendezvous order | Chosen (24f1077). It is the node that a failover uses too, so connections stay bounded |

After a read of over 20 ms, one lease renewal in four sends both nodes the same empty barrier. The read's own delay would be an unfair
comparison, because a large listing or a slow leader raises it at any node. An idle client sends nothing.

ebc6847 against the change, alternately, with 204,000 lookups/s and 40,000 frames/min offered. The first core count is the leader's.

| Meta cores; sites; mounts per site | Selection | Thousand lookups/s | Lookup p99, s | Publish p99, s |
| --- | --- | --- | --- | --- |
| 2, 3, 3, 1, 1; 3 sites; 8 | Hash | 69, 94, 160 | 24.5, 20.9, 8.1 | 3.4, 2.4, 11.2 |
| | Load | 164, 168, 184 | 10.6, 8.6, 7.4 | 1.6, 1.3, 1.6 |
| 1, 3, 3, 1, 1; 2 sites; 4 | Hash | 150, 172, 174 | 11.8, 6.8, 7.2 | 32, 28, 29 |
| | Load | 193, 203, 195 | 6.2, 2.9, 4.5 | 16, 14, 2.9 |
| Not pinned; 3 sites; 8 | Hash | 146, 147, 172 | 12.8, 12.2, 7.1 | 0.56, 0.51, 0.50 |
| | Load | 14, 159, 172 | 23.9, 10.2, 7.2 | 2.9, 0.53, 0.51 |
| 1, and 8 shared; 2 sites; 4 | Hash | 202, 203, 202 | 1.7, 1.0, 1.5 | 3.7, 5.1, 4.0 |
| | Load | 201, 202, 202 | 2.1, 1.8, 1.8 | 3.8, 5.7, 4.6 |
| The same; 12 | Hash | 199, 203, 204 | 3.7, 1.1, 1.4 | 0.85, 0.59, 0.66 |
| | Load | 203, 203, 204 | 1.6, 1.5, 1.8 | 0.62, 0.47, 0.55 |
| 11 shared; 2 sites; 10 | Hash | 186, 203, 203 | 7.3, 1.1, 0.9 | 6.9, 0.35, 0.31 |
| | Load | 202, 203, 203 | 1.8, 1.4, 1.3 | 0.36, 0.34, 0.32 |

With unequal nodes, a three-core node ended at 71,000 to 78,000 lookups/s and a one-core node at 29,000 to 36,000. No lookup timed out, where up to
44% had. With equal nodes near saturation the change costs about 800 connections per node, and lookup p99 is typically 30% higher, probably through handshakes
for probes and for moves that noise causes. It was kept, because that loss is 0.4 s and the gain several seconds.

- **One run collapsed**, to 14,000 lookups/s, with 3,000 connections at each follower and 2,600 at the leader. The host withheld CPU
  in that round. Probes never go to the leader, so this looks like the hedging above. It was not reproduced.
- **The generators were starved at first.** Each daemon has its own scheduler group, and the generators shared one. In the two-site runs they had
  9 or 10 cores of their own, and in the last two layouts `GOGC=300`.
- **Four mounts cannot save the peak** once a barrier takes several milliseconds, which explains the publishes of those rows. With 16 mounts and
  only 10 cores for mounts, volumes and the other site, publish p99 was 3.9, 8.8 and 5.2 s, at 201,000, 135,000 and 203,000 lookups/s.

## 1,002 processes

1,000 machines were too expensive, so one machine ran that many processes ([figures](first-large-runs.md)). Without the selection by load, three alternating runs gave a
publish p99 of 1.43, 0.78 and 0.69 s, and of 1.86, 1.45 and 1.10 s with faults, also without a violation. The emulator holds 14,625 descriptors for
48 volumes, which is the first limit of a larger dev cluster. The kernel also refused fanotify to some mounts with EMFILE, so they sampled their writers.

Recording on all 912 mounts overloaded the machine: 449 threads were runnable. `--load 0.02` does not help, since every activity
first runs at the start time. The driving script then failed on the `/proc` entry of a killed mount, and stopped the cluster before the audits. Without fault intervals the
checker reports 1,120 violations of availability and 137 failed reads. With the whole run declared an outage it reports none, which shows only that no answer was wrong.
The slow publishes at 20,000 frames/min were not profiled.

## Not solved

- Publish p99 with 20,400 clients stayed at 1.03 to 1.17 s, against 0.79 s with the mounts alone. A stat through a mount took
  42 to 48 ms in place of 28, and a publish makes several in sequence. Neither the lower delegation threshold nor waiting
  until the connections of the start had closed moved the p99. Most of the slowest publishes came from the rendering site.
