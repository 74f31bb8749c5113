# A third draft undoes a mirrored write

- **Found by** an independent tester, a model, with a fuzzer. e6e978b and 1c2dda9 have it too, but the known issue that 92664c4 narrowed no longer covers it.
- **Symptom.** A lock's holder had three opens of different versions. It wrote one byte through the first, then through the second, and called `fsync`.
  After the unlock of the third, the file had the first value (G2, G15). No call failed.
- **Cause.** `selectMirrorsLocked` (`mount/mirror.go`) selects the locked draft, but not that draft's other unsaved mirrors. The first draft keeps its byte, and saves it later.
- **Fix.** A change also goes to the unsaved mirrors of each selected draft.
- **Test.** `test/cases/scripts/third_draft_undoes_mirrored_write.py`.
