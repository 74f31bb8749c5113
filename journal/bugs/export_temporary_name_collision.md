# A killed export's leftover replaced the real file

Found by a tester, a model. A tree that held such a leftover was exported with its partial content under the real name.

- **Cause.** The temporary name followed from the file's name alone, so the copy of the leftover replaced the temporary file.
- **Fix.** The name has a random suffix, and leftovers are found by their prefix. Skipping such names in the source was dropped, because two concurrent exports would still share a name.
- **Test.** [export_temporary_name_collision.py](../../test/cases/scripts/export_temporary_name_collision.py).
- **Cost.** One listing of each destination directory that changes.
