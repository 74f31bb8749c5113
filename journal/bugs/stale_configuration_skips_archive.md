# A leader without the bucket in its configuration skipped the archive

- **Found by:** a tester, a model.
- **Symptom:** Acknowledged saves were missing after a rebuild.
- **Cause:** Only the leader's own file decided whether an archive was required.
- **Fix:** A meta node of a single site without a bucket asks the volumes every second. If one uses a bucket, durable changes fail and `status` says
  why. A replicated flag was considered and dropped: nothing would clear it when the bucket is removed on purpose.
- **Test:** `test/cases/scripts/stale_configuration_skips_archive.py`.
- **Cost:** Such a site acknowledges durable changes only after one volume has answered.
