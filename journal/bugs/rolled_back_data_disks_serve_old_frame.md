# A cut-off site served old frames after a rollback of its data disks

- **Found by:** an independent tester, a model, as [known15](known15_rolled_back_site_serves_old_frame.md).
- **Symptom:** With meta disks and volumes rolled back and no `--restored`, the site served a frame that it had replaced.
- **Cause:** The stamps returned to the snapshot too. The state directory had a copy only in offline mode or with unreplicated saves.
- **Fix:** From cluster version 4 the copy is permanent, and an older disk gets it. An empty disk still gets it only in those states.
- **Test:** `test/cases/scripts/rolled_back_data_disks_serve_old_frame.py`.
- **Cost:** One more synced write a second at each volume of a changing site.
