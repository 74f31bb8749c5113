# Queued renames took over 30 s to fail when their site went down

- **First seen** as renames that had queued for 4 s and failed after 31 to 33 s. A model wrote the script.
- **Symptom.** With 60 directory renames started 4 s before the site's meta nodes were killed, the slowest took 34.6 to 36.7 s (G17). That is also over 30 s
  from the start of the outage (G8).
- **Causes.**
  1. A mount times the outages of its leader, its replicas and its volumes separately, and one that lasts makes the others suspected from the same instant.
     One that was already suspected kept its own, later start. So the next rename's lookup waited for some seconds more.
  2. The kernel runs these renames one at a time, and no request shows how long its caller has queued.
- **Fix.** Related outages share the earliest start. The mount also notes when a rename first walks its paths, which precedes the kernel's queue. Once one has
  waited for 27 s, and the site has been down for 9 s, it fails together with those ahead of it. A queue without an outage still costs only time.
- **Tests.** The script, and `TestRelatedOutagesShareTheEarliestStartTime`.
- **Limits.** A rename that saves an open file waits like a close. One whose whole walk was cached counts from its first request.
