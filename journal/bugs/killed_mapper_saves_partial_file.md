# Open: the stores of a killed process that had closed its file are saved

- **Found by:** a tester of locks and saves, a model.
- **Symptom:** A process opened, mapped and closed a file, and was killed during its stores. The partial file became current. 1c2dda9 has it too.
- **Cause:** Its exit sends no FLUSH, and RELEASE checked for a kill only if the handle had never had one.
- **Tried:** 728b9c6 and 88be85f checked at each writeback whether the opener or a fork among its descendants was being killed, and the script held.
  They are undone, because `TestClose/SharedMapping` then lost a living process's stores once. That check also counted forks of programs
  that the opener had executed, which have no mapping. In a loop beside killed scripts, that test lost 49 of 352 files with the check, each logged as
  a killed writer's, and 0 of 989 without it. Discarding a finished write is worse than this bug.
- **Test:** `test/cases/scripts/killed_mapper_saves_partial_file.py`, expected to fail.
