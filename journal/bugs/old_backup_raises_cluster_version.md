# An unconfirmed namespace raised the cluster version

- **Found by:** a model that read the code.
- **Symptom:** The only site ran on a snapshot of 0.1.0 while its bucket was down. Afterwards the archive was another namespace's, and `--restored` no longer rebuilt it.
- **Cause:** The raise depended only on serving, and its record gave the stream a new ID.
- **Fix:** The namespace must be confirmed, and at least half of the site's stores must accept it.
- **Test:** `test/cases/scripts/old_backup_raises_cluster_version.py`.
- **Cost:** After a restart of all meta nodes, an upgrade completes only once the bucket and every configured site have answered.
