# Taking clients off the leader

## Problem

A site has one leader however many replicas it gets. Three of its costs grew with the clients ([delegations.md](delegations.md),
[many-clients.md](many-clients.md)), and one client could stop it.

| Cost | At 3,400 busy mounts | Floor |
| --- | --- | --- |
| Renewals of delegations | 34,000 a second, or 4.5 cores at the measured 130 µs. So only 640 mounts were admitted | One per replica and interval |
| Connections of writers | 3,400, and as many handshakes after each election | One per replica |
| Renewals of leases | 1,700 reads of the store a second | One message per replica and interval |
| A paused holder | Every later command waited up to 260 ms | Only changes of its keys wait |

## Delegations

| Option | Verdict |
| --- | --- |
| Replicas batch the renewals, and the leader keeps each mount's session | Not built. Its memory and its recalls would still grow with the mounts |
| Each replica is one holder, and a grantor by the same code | Chosen. The leader sees at most 100 renewals a second per meta node, and each key once per node |
| Commit first, and make only readers of a key wait for its recall | Not built. It is the one design in which nothing else waits. But every replica would need the pending keys in every lookup, listing, watch event and refusal, and one omission breaks P3 |
| Reorder the Raft queue around a waiting command | Not built. The replication engine relies on the order of its proposals for fences and loans |
| Recall when a change arrives, and propose it afterwards | Chosen. The recall in the queue stays, so the argument for P3 is unchanged |

A relay acknowledges recalls out of order. With the cumulative count of a mount, its one paused holder would have blocked every key again.

Two things still wait. A record from another site cannot be overtaken, so its recall delays the records that depend on it, though not the site's
own commits. And a paused replica delays changes of all its mounts' keys once, for 260 ms.

## Mutations

A client now sends them to its home replica, which costs one more round trip inside the site. They cannot be hedged as before: every node
would forward its copy, where it used to name the leader. So the replica cancels its call when Raft loses that leader, and the client pings
the replica after 200 ms. The price is that a paused follower, which did not affect writers, now delays those that it serves by up to 0.6 s.

## Leases

On three leaders of 1,200 clients each, renewals took 1.1 to 2.0% of a core. The leader now looks a known lease up in memory. It still
keeps an entry per lease and scans them every second, so this cost is small but not constant. Summaries per replica would remove it, and
were not built: the pins that protect open files from garbage collection would depend on a second handover protocol.
