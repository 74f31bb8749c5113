# Queued renames take over 30 s to fail when their site goes down (partly open)

- **First seen** as renames that had queued for 4 s and failed after 31 to 33 s. A model wrote the script.
- **Symptom.** With 60 directory renames started 4 s before the site's meta nodes were killed, the slowest took 34.6 to 36.7 s (G17). That is also over 30 s
  from the start of the outage (G8).
- **Causes.**
  1. A mount times the outages of its leader, its replicas and its volumes separately, and one that lasts makes the others suspected from the same instant.
     One that was already suspected kept its own, later start. So the next rename's lookup waited for some seconds more.
  2. The kernel runs these renames one at a time, and no request shows how long its caller has queued.
- **Fix.** Related outages share the earliest start, so all the renames fail 28 s after the outage began.
- **Test.** `TestRelatedOutagesShareTheEarliestStartTime`.
- **Open.** The time in the kernel's queue before the outage adds to that, so the script is still expected to fail. No timeout can bound it: a queue of 200 such renames
  takes over 30 s without any fault. A shorter wait for calls that save nothing would only move the limit, and would turn overload into errors earlier.
