# site rebuild was not audited

- **Found by:** an independent tester, a model.
- **Symptom:** No `audit.log` had an entry for it.
- **Cause:** Only mutations were audited, and a rebuild is an RPC of its own.
- **Fix:** The leader records its request and outcome as `rebuild_site`.
- **Test:** `test/cases/scripts/site_rebuild_is_not_audited.py`.
- **Cost:** None.
