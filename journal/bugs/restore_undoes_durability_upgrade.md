# `restore FILE` undid a durability upgrade instead of an overwrite

Found by a developer, a model, while testing [restore_stops_at_rule_boundary](restore_stops_at_rule_boundary.md).
After a file had moved out of `durability: site`, `restore FILE` exited with 0 and left the same content.

- **Cause.** The move commits the same bytes as a new version, with an off-site copy. `restore` took that version for the last overwrite.
- **Fix.** From cluster version 4 a version records that it is a rewrite, and `restore` starts from the version that gave the file its bytes.
  Skipping equal content would also have skipped a real overwrite. Rewrites from before the upgrade have no mark.
- **Test.** [restore_undoes_durability_upgrade.py](../../test/cases/scripts/restore_undoes_durability_upgrade.py).
- **Reproduced since:** [`restore FILE` undoes a durability upgrade from before cluster version 4](restore_keeps_content_moved_before_upgrade.md).
