# A link was lost with its site

- **Found by:** an independent tester, a model.
- **Symptom:** `link` succeeded at a cut-off site, and the name was gone after that site was retired.
- **Cause:** The mutation was not sent as durable.
- **Fix:** It is, unless the new path has `durability: site`. Since every link now waits for the WAN, the mount makes each without the directory's
  lock.
- **Test:** `test/cases/scripts/link_is_not_durable.py`.
- **Cost:** A link takes a WAN round trip, and fails at a cut-off site, like a rename.
