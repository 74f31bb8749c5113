# The save of a mirror reverts the modification time

- **Found by** an independent tester, a model. It is a regression of 92664c4: e6e978b and 1c2dda9 hold.
- **Symptom.** A process locked a file through one descriptor. Through a second open, with `O_TRUNC`, it wrote, called `fsync`, wrote again, called `futimens` and closed.
  The saved file had the time of the write (F18). That needs no second mount. An open from before another mount's save gives the same result.
- **Cause.** `MirrorChange` sets `pendingAttributes.ModifyTime` of the locked draft (`applyCountedChange`), and the `futimens` reaches only one draft.
  `commitDraft` (`mount/close.go`) then saves the mirror last.
- **Fix.** A change of the modification time also goes to each unsaved mirror.
- **Test.** `test/cases/scripts/mirror_save_reverts_modification_time.py`.
