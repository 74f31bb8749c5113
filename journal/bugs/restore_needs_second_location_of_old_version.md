# `restore` failed until placement had protected an earlier version

- **Found by** one failure of `restore_undoes_durability_upgrade.py` in CI: "the chunk at offset 0 is in 1 failure domains, too few for its path".
- **Cause.** A move out of `durability: site` protects only the current version. Placement protects the earlier ones afterwards, and the owner refuses to
  commit one again before that. The test usually won that race because the rename takes longer. With the chosen location down it is lost for 10 minutes.
  `restore --at` failed in the same way after the rule was removed. The [fallback to a copy](restore_stops_at_rule_boundary.md) covered only files that change their name.
- **Fix.** After that refusal, `restore` saves the version's bytes over the file, like any writer. The inode, its hard links and its versions stay, and the
  permissions change in the same commit.
- **Rejected.** Waiting for placement has no bound. Protecting every retained version in the rename would make it copy a day of overwrites.
- **Test.** `restore_undoes_durability_upgrade.py --delayed` stops two of the three other locations, and restores ten files in each way.
