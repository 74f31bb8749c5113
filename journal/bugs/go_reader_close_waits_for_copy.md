# The Go client's `Close` of a reader waited for a second copy

- **Found by** an independent tester, a model.
- **Symptom.** At a cut-off site, `ReadFile` of a local file with one location took 35 s, and `Close` failed (G6). 1c2dda9 does not have it.
- **Cause.** `Close` called `Sync`, which makes even an unchanged file durable.
- **Fix.** `Close` calls it only after a change.
- **Test.** [The script](../../test/cases/scripts/go_reader_close_waits_for_copy.py).
