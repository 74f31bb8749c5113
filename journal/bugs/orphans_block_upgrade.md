# Open: a killed writer's chunks block the upgrade of a nearly empty cluster

- **Found by** a developer, a model, from a tester's lead. 1c2dda9 adopts those stores no better.
- **Symptom.** After an upgrade from 0.1.0, `status` says that the namespace does not know the chunks of any store, and the cluster version stays at 2 (U1).
- **Cause.** A volume is adopted if the namespace knows most of a sample of up to 320 chunks. Here most were never committed.
- **Fix.** None. Stores of 0.1.0 have no stamp, and an old backup of the meta nodes shows the same: unknown chunks under a known lease. Adopting them would
  delete saved files, and raising the version would make that backup another namespace.
- **Test.** The script, expected to fail. Its control holds.
