# `verify` passed a shot whose pass was an empty or dangling link

Found by the `tpipeline` tester, a model.

- **Cause.** Only a directory could be a missing pass.
- **Fix.** So can a symbolic link without an extension. The tester's third case, a directory with only a log, is not empty, as the tester noted, and still passes.
- **Test.** [verify_passes_missing_linked_pass.py](../../test/cases/scripts/verify_passes_missing_linked_pass.py).
