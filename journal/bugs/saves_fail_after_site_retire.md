# Saves failed just after a retirement

- **Found by:** a tester, a model.
- **Symptom:** Closes at a healthy site gave EIO while a running site was retired.
- **Cause:** Volumes kept choosing that site for up to a second. The mount saw two locations, and so nothing to upload again.
- **Fix:** After the refusal it uploads each new chunk that lists a retired site again. The related lead, a save in the second after `site add` in a
  cluster without a bucket, was not reproduced: such saves also fail before the addition.
- **Test:** `test/cases/scripts/saves_fail_after_site_retire.py`.
- **Cost:** None.
