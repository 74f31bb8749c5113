# An export without a key cut or padded files

Found by a tester, a model. Frames that were rendered again during the export had the new bytes and the old size.

- **Cause.** The size came from the listing, and the bytes from a later open. `import` did the same.
- **Fix.** Both take the size and attributes from the descriptor, and fail the file if its size or modification time has changed after the copy. An export also asks the mount whether it shows unsaved bytes of a local writer.
- **Test.** [export_without_key_tears_files.py](../../test/cases/scripts/export_without_key_tears_files.py), and `checkUnsavedFrame` in test/pipeline.
- **Cost.** A file that is written during its copy, a growing local log included, gives exit code 1. An export without a key makes one more lookup per file.
