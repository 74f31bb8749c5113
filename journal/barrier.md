# The read barrier carries the lookups

## Problem

Once any client of a site has seen a version, no other may open an older one. The starting design has each mount cache
directory entries and ask, before each lookup, for the changes to the directories that it caches.

## Options

1. Subscriptions. Each replica tracks which directories each of 3,400 clients caches, and filters changes for it. After
   a failover every client subscribes again or drops its cache, at the moment when the site has least capacity.
2. No cache of file entries. The barrier costs a round trip whether or not the entry is cached, so the lookup travels in
   the same message. The replica pays two point reads per lookup and keeps nothing per client.

## Decision

Option 2, chosen by argument; option 1 was not built. The kernel still caches directories, so a response lists the
directories that were moved, removed or changed in permissions since the client's previous index. That list is the same
for every client, and short, because saving a file does not enter it. A replica keeps the last 1,024; a client that is
further behind is told that everything may have changed, and revalidates directories as it uses them.

Busy mounts later got a cache after all, with its state at the leader alone: see delegations.md.
