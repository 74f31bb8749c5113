# `restore FILE` undoes a durability upgrade instead of an overwrite

Open. Found by a developer, a model, while testing [restore_stops_at_rule_boundary](restore_stops_at_rule_boundary.md).
After a file has moved out of `durability: site`, `restore FILE` exits with 0 and leaves the same content. Nothing is lost.

- **Cause.** The move commits the same bytes as a new version, with an off-site copy. `restore` takes that version for the last overwrite.
- **Fix.** None was tried, for lack of time. A version would have to record that it only rewrites its predecessor. Skipping equal content would also skip a real overwrite.
- **Test.** [restore_undoes_durability_upgrade.py](../../test/cases/scripts/restore_undoes_durability_upgrade.py), expected to fail.
