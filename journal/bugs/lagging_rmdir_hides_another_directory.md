# An `rmdir` at a lagging site hid another directory

- **Found by** a tester, a model.
- **Symptom.** lon exchanged a full and an empty directory while van removed one of the names. The full one then listed as empty on van's mount (B1, G12).
- **Cause.** The owner removed by name, and the kernel marked the inode that it had looked up as dead.
- **Fix.** [A new node](restored_directory_stays_empty.md) would have repaired paths, but left a process inside the full directory with an empty one. So the request names
  the inode that it expects. After a conflict the mount returns ESTALE, and the kernel repeats the call with a new lookup. A rename onto a directory does the same.
- **What remains.** The kernel repeats a call once, so the repetition is unconditional, as is every request below cluster version 4. After a second
  exchange within that round trip, paths are right, but a descriptor of the directory is dead.
- **Test.** The script. It now also lists the open descriptor, and has the variant `--rename`.
- **Cost.** One more round trip after such a race. Two fields in cluster version 4.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
