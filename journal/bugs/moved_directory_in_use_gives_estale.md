# Renaming a moved directory that was in use gave ESTALE

- **Found by** a developer, a model, by reading [the fix for unused directories](moved_directory_gives_estale.md).
- **Symptom.** Another mount moved a directory that was open or a working directory. Its rename to another parent then failed until a `stat` of the new path (G16, F18).
- **Cause.** An entry that is in use survives its removal, and the kernel cannot move it under the rename mutex.
- **Fix.** The kernel repeats the call, and walks the parents without that mutex. At the first such LOOKUP the mount looks the new path up, which moves the entry.
- **Not covered, by reading.** A `renameat` whose paths have no directory, and a lookup during another thread's rename between directories.
- **Test.** The script.
- **Cost.** One lookup. It waits for 0.5 s if the rename replaces a directory.
- **Reproduced since:** [`renameat` of a moved directory gives ESTALE](renameat_of_moved_directory_gives_estale.md).
