# `import` with a key copied a half-written frame

Found by a tester, a model. With a source inside a mount, it saved bytes that were never a version, and exited with 0.

- **Cause.** Only the copy without a key asked the source's mount about unsaved changes.
- **Fix.** Both use the same check.
- **Test.** [import_with_key_publishes_unsaved_bytes.py](../../test/cases/scripts/import_with_key_publishes_unsaved_bytes.py).
- **Cost.** One ioctl per copied file if the source is in a mount; not measured.
