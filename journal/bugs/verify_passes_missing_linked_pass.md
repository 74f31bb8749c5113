# `verify` passed a shot whose pass was an empty or dangling link

Found by a tester, a model.

- **Cause.** Only a directory could be a missing pass.
- **Fix.** So can a symbolic link without an extension. The tester's third case, a directory with only a log, is not empty, as the tester noted, and still passes.
- **Test.** [verify_passes_missing_linked_pass.py](../../test/cases/scripts/verify_passes_missing_linked_pass.py).
- **Review of the changed test.** A model that did not write it: weaker by the dropped case, which still fails. That case demanded more than C3: the manual of 1c2dda9 defines a missing pass as an empty directory.
