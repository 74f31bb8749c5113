# The commit path, the read barrier and checkpoints

Figures are single runs of `go test ./internal/consensus -run '^$' -bench .` on a busy 32-vCPU machine: three voters in
one process, gRPC over an in-memory network without TLS, one real disk for `BenchmarkGroup`.

| Operation | One caller | 256 callers |
| --- | --- | --- |
| Propose 300 bytes | 0.91 ms (an fsync is about 0.64 ms) | 39,000/s |
| Barrier on a follower | 36 µs | 347,000/s |

## Commit

The log and the state are separate Pebble databases. The log syncs once per batch. The state has no write-ahead log:
it is flushed after at most 16 MiB of entries, which bounds the replay, and the log is truncated only behind a flush. With
one database, each fsync would also write the state's changes, and a compaction stall would block votes.

Raft runs under a mutex on whichever goroutine has an event, with asynchronous storage writes. Entries use their own
connection. Neither an fsync nor a large entry delays a heartbeat or a barrier's messages.

## Barrier

The library's ReadIndex costs a follower two round trips and makes the leader broadcast for every replica's batch.
Leader leases cost none but depend on clocks, and a paused process breaks them. Neither was built. Instead the
replica asks the leader for its commit index and a quorum for their terms, at once: one round trip. A first attempt
goes only to the quorum that answered last; the retransmission, within 25 ms, goes to all.

## Failover

From the leader's failure to a read at both other nodes, mean of 8: 46 ms when its connections close, 667 ms when it
falls silent. The election timeout is 500 to 1,000 ms. A closed stream starts PreVote at once, and voters that still
hear the leader ignore it. Six-site runs that saturated the machine (load average above 500) had no spurious election.

## Checkpoints

Raft's snapshot message carries only the index at which the leader's log starts. The follower pulls a Pebble
checkpoint over four connections, keeps complete tables across interruptions, and installs it with one rename.
The library's own restore refuses a snapshot whose configuration lacks the receiver, which is always so during a
recovery.

Not yet measured: transfer speed, restart time and memory at tens of gigabytes. The state's options (2 GiB cache,
16 KiB blocks, zstd on the last level, Bloom filters above it) are a first estimate.

## Where the CPU goes

At 667 saves/s on six sites, each of the 18 meta nodes applies about 360 entries/s, and together they use 8 to 11
cores. A follower's profile is flat: 23% state machine, 14% batch commit, 15% scheduler, the rest mostly gRPC. Entries
hold few records, so the cost is per entry. Larger import batches are the next thing to try. Delaying proposals here
would slow every serial operation.
