# A mirrored write undoes the holder's later overwrite

- **Found by** an independent tester, a model, with a differential fuzzer. It is a regression of 92664c4: e6e978b holds. 1c2dda9 fails for an older reason.
- **Symptom.** Under an exclusive lock, a process wrote through an open from before another mount's save, and then replaced the file with `O_TRUNC` and `close`.
  Its locked descriptor read the replaced content. Its next write saved the canceled bytes over the replacement: `SeFIRST` instead of `Second` (G2, G15). No call failed.
- **Cause.** The mirrored write makes the locked draft dirty, so `MoveIfUnchanged` skips it in `moveOlderDrafts`, although `truncateOlderDrafts` has canceled its changes.
  Its next change revives them. The same happens in e6e978b if the first write goes through the locked descriptor itself.
- **Fix.** While the mount has an exclusive lock of the file, `MoveIfUnchanged` also moves a draft whose changes were canceled.
- **Test.** `test/cases/scripts/mirrored_write_undoes_later_overwrite.py`.
