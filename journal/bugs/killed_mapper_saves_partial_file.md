# The stores of a killed process that had closed its file were saved

- **Found by:** a tester of locks and saves, a model.
- **Symptom:** A process opened, mapped and closed a file, and was killed during its stores. The partial file became current. 1c2dda9 has it too.
- **Cause:** Its exit sends no FLUSH, and RELEASE checked for a kill only if the handle had never had one.
- **Fix:** Each writeback checks whether the opener of a closed handle is being killed, and keeps its pidfd for a kill that finds no dirty page
  (`mount/mappers.go`). A RELEASE within 1 s of a living process's writeback counts as its `munmap`, and saves.
  The writeback also applies [the rule for killed forks](killed_child_mapping_is_saved.md) to the opener's descendants.
- **Cost:** A daemon that a signal ends loses its unsynced stores, as it does with an open descriptor; `shotfs errors` has them. A kill within 1 s of the
  kernel's periodic writeback, with no store since, goes unnoticed.
- **Test:** `test/cases/scripts/killed_mapper_saves_partial_file.py`.
