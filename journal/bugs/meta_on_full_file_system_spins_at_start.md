# A meta node spins at its start on a full file system

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** It neither becomes ready nor exits, and logs 600 to 4,000 lines a second. It recovers once space is freed, so no data promise is broken.
  It is the untried half of [the volume's bug](volume_on_full_file_system_spins_at_start.md).
- **Cause.** Pebble repeats a failed flush at once. `newLogOptions` and `NewStateOptions` in `internal/meta/consensus/database.go` set no `BackgroundError` handler.
- **Fix.** Both databases use the volume's handler, now `pebbleio.NewEventListener`.
- **Test.** `test/cases/scripts/meta_on_full_file_system_spins_at_start.py`.
