# The faulty disks of the tests failed no write

- **Found by** a model, while writing [a test of failed writes](unwritable_volume_is_never_reported.md).
- **Symptom.** Writes succeeded on a disk that was set to be full, stalled or broken. `TestLeaderOutlivesADiskThatFillsAtOnce` therefore did not test
  that a meta node survives a disk which fills between two of its checks.
- **Cause.** go-fuse calls `Writev` first, and both injectors overrode only `Write`.
- **Fix.** That of the scripts has a `Writev` which returns ENOSYS, so the server calls `Write`.
- **Test.** `test/cases/scripts/unwritable_volume_is_never_reported.py` fails without the fix of the scripts' injector.
- **The other injector.** `internal/devcluster/faultydisk` overrides `Writev`, which `TestWritesFailOnlyWhileTheDiskIsFull` checks. That uncovered [a crash](volume_panics_on_suddenly_full_disk.md).
- **Review of the changed test.** A model that did not write it: `storage_helpers.py` is stricter, because its faults now reach writes too.
