# The replication protocol

Streams must be pushed at once, survive loss and leader changes, pass around dead links, and carry a dead site's
records from the peers that have them. The same code must run in a deterministic simulation. The rejected options
below were rejected by reasoning; only the chosen ones were built.

## Stateless push, and fetch for everything else

The usual design gives the sender a cursor, a window and a retransmission timer per peer. It then needs a second
mechanism to decide who relays a dead site's stream to whom, and a slow peer becomes the sender's problem.

Here the sender pushes each record once and forgets it. Heartbeats carry every site's positions, so a receiver sees
its own gaps and fetches from the peer with the most of that stream. One mechanism covers loss, catch-up, slow links
and dead sites. The cost is that a lost push takes a heartbeat and a round trip to repair, and that a catch-up moves
one 8 MiB fetch per round trip and stream.

With 250 ms, 500 Mbit/s links on a machine at load 90 to 200, one run: durable commit 262 ms at the median (floor 250),
5,900 durable commits/s from 2,000 concurrent callers, and 400,000 records caught up in 19 s.

## Coroutines instead of explicit state machines

Borrowing, retiring and recovering are sequences of remote calls and Raft commits. As explicit states each needs a
phase enumeration and its own timeout handling; goroutines would not be deterministic. Tasks are `iter.Pull`
coroutines that the engine resumes in creation order. The engine polls every waiting task's condition after each group
of inputs, which is linear in the number of waiting requests. If that shows in a profile, index the durable waits by
position.

## Holds live in memory

A durable hold would cost a Raft commit per object and a recovery path. It is unnecessary: the namespace checks
ownership as it applies a mutation, so a hold only prevents livelock. The loan is durable, as the object's home, and
one rule (return every borrowed object that no task holds) covers success, abort and a leader change.

The site that owns most of the objects executes the mutation. Always executing at the caller would take one round trip
per ancestor to move a directory into another site's deep tree.

## Requests expire on the receiver's clock

A request can sit in a TCP buffer through a partition, and arrive long after its caller was given an error. Each
request names the leader that may execute it, and an expiry in that leader's own uptime, extrapolated from its last
heartbeat. This needs no synchronized clocks, and also bounds the memory for duplicate suppression.

## One coordinator for retirements

If the heir emitted the retirement, two administrators naming different heirs would create two owners. The
lowest-numbered unfenced site emits all retirements. Its successor must first fence it and adopt its stream, so it sees
every retirement that any survivor has. A survey restarts if the set of fences changes: otherwise a second site being
retired could still relay the first one's records to a survivor that had already reported.

## A restore needs a state transfer

The first plan was to recover a restored site from streams alone. But peers trim what that site once acknowledged, so
any backup older than the record retention is unrecoverable that way. A new site has the same need, so both copy a
peer's snapshot through their Raft log. [namespace-scale.md](namespace-scale.md#a-sites-join) has the design of that copy.
