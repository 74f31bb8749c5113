# A pin did not outlast the site's instance

- **Found by:** an independent tester, a model.
- **Symptom:** After `evict_origin`, a pinned file gave EIO at its cut-off site.
- **Cause:** A prefetch accepted a durable copy that awaited its deletion.
- **Fix:** With a pin, or if the chunk does not list the site, the volume copies its durable copy into the cache.
- **Test:** `test/cases/scripts/pinned_file_is_lost_when_its_instance_is_dropped.py`.
- **Cost:** The bytes are stored twice until the deletion.
