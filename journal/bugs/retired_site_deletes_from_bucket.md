# A retired site deleted the survivor's objects

- **Found by:** an independent tester, a model.
- **Symptom:** Two cut-off sites retired each other, and one swept the new objects of the other.
- **Cause:** A fence travels only in heartbeats.
- **Fix:** From cluster version 4 the bucket's stamp lists the retired sites. A site does not retire one whose stamp lists it. If both got through,
  neither deletes from the bucket. A conditional claim was considered and dropped: no site could then be retired while the bucket is down.
- **Test:** `test/cases/scripts/retired_site_deletes_from_bucket.py`.
- **Cost:** One GET per retired site before each deletion from the bucket.
