# A site never adopted the bucket after an upgrade

- **Found by:** the tester of the operator's tools, a model.
- **Symptom:** After a rolling upgrade from 0.1.0, `status --check` failed permanently, and one site deleted nothing from the bucket.
- **Cause:** Its stored sample named objects that another site had yet to delete, and that its own namespace had forgotten.
- **Fix:** While its stamp is provisional, a site also accepts the stream IDs of a site that has adopted the bucket.
- **Test:** `test/cases/scripts/upgrade_leaves_bucket_unadopted.py`. It now upgrades the stopped cluster, and failed in 3 of 3 runs without `addAdoptedIdentity`.
- **Related:** [Volumes from a backup of 0.1.0](volume_backup_stays_unadopted.md).
