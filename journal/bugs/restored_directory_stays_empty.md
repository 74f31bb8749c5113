# A restored directory stayed empty on the mount that had removed it

- **Found by** a tester, a model.
- **Symptom.** After `rm -r` of a shell's working directory and a successful `restore`, that mount listed nothing in it, 20 minutes later too (R20, B1).
- **Cause.** The kernel marks a removed directory's inode as dead. A restore keeps the inode ID, and the mount answered lookups of that ID with the same node.
- **Fix.** A successful `rmdir`, or a rename onto a directory, hides that node from later lookups and recalls. A descriptor from before the removal stays dead, as on a local disk.
- **Test.** The script.
- **Cost.** None.
