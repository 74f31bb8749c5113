# A striped site fetched a pre-synced file again

- **Found by:** an independent tester, a model.
- **Symptom:** A descriptor opened before pre-sync made the site receive the file 1.81 times.
- **Cause:** Its chunks did not list the site, so the site's fragments were tried last.
- **Fix:** A volume that holds a fragment reads inside its site first.
- **Test:** `test/cases/scripts/striped_site_fetches_presynced_file_twice.py`.
- **Cost:** One index lookup per fetched piece.
