# `restore FILE` undid a durability upgrade from before cluster version 4

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](restore_undoes_durability_upgrade.md) left out. It needs a store of an earlier release.
- **Symptom.** It exited with 0 and left the same content (R20).
- **Cause.** Earlier releases did not mark a version that only added copies.
- **Failed attempt.** It took a version for a rewrite if it replaced chunks of one site with equal, protected ones. But after the move,
  placement had protected the earlier versions too. The pair then looks like an overwrite with equal content, which `restore` must not skip.
- **Fix.** Such a version has three other traits: its predecessor's checksums, a modification time from before its predecessor's commit, and a commit
  from before the file got its path. `restore` skips a version that has all three.
- **Cost.** No stored state says which cluster version committed a version. So a repeated `cp -p` of one file, in a directory that then moves, counts as one
  overwrite. A `touch` after the move hides the second trait, and `restore` then undoes only the rewrite.
- **Tests.** `restore_keeps_content_moved_before_upgrade.py`. `restore_undoes_durability_upgrade.py` checks that an overwrite with two of the traits is still undone.
