# Open: `restore FILE` undoes a durability upgrade from before cluster version 4

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](restore_undoes_durability_upgrade.md) left out. It needs a store of an earlier release.
- **Symptom.** It exited with 0 and left the same content (R20).
- **Cause.** Earlier releases did not mark a version that only added copies.
- **Fix.** One attempt failed. It took a version for a rewrite if it replaced chunks of one site with equal, protected ones. But after the move,
  placement had protected the earlier versions too. The pair then looks like an overwrite with equal content, which `restore` must not skip.
- **Test.** `test/cases/scripts/restore_keeps_content_moved_before_upgrade.py`, expected to fail. Its control holds.
