# `watch` reported an exchanged path as removed

Found by a tester, a model. After `mv --exchange staging/sh010 shows/sh010`, the last event of the new manifest was `removed`. 1c2dda9 did not have this.

- **Cause.** An exchange is two renames. The filter made a removal of the one that left the watched path, after the other had filled it.
- **Fix.** The removals of an exchange precede its other events. A watch without a key, which can hide either path, gets removals and saves instead of renames.
- **Test.** [watch_reports_exchanged_path_as_removed.py](../../test/cases/scripts/watch_reports_exchanged_path_as_removed.py).
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
