# A restored backup deleted every later file

- **Found by:** an independent tester, a model.
- **Symptom:** After `--restored` on a backup from before the upgrade or `site add`, the site served old frames and swept all later chunks.
- **Cause:** The backup decided whom to ask. It knew no archive and no peer, so the recovery found nothing and superseded every stamp.
- **Fix:** A recovery also waits for each configured site that the namespace lacks. Before it raises the epoch it reads the stamps, and stops if one
  names an unknown site. Without a peer it compares the archive at any cluster version, and rebuilds from it. A lost unknown site can be retired.
- **Test:** `test/cases/scripts/restored_old_backup_deletes_saved_files.py`, `TestWrongDisksNeitherServeNorDelete`, `TestBackupFromBefore*`. The
  script now accepts a cluster version above 3.
- **Cost:** A recovery needs half of the volumes, and waits up to 3 s for a silent store.
- **Setup:** The script's upgrade waits for each node, as the manual does, and then once for a status without problems. Requiring that after each restart depended
  on speed: after 15 s with volumes of 0.1.0, `status` correctly reports that the site deletes nothing.
- **Lead:** In one overloaded run of that upgrade, the five meta nodes had no leader when a wait of 60 s ended. Its logs were not kept, and 15 further runs did not show it.
- **Review of the changed test.** A model that did not write it: as strict. The fault and the checks are unchanged, the upgrade is that of the manual, and it must still end without a problem.
