# A creator kept an owner's rights after joining another user's file

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** Once `fsync` had joined Bob's new file to Alice's mode-0622 file, he could chmod it, and read it through a second descriptor.
- **Cause:** The kernel checks a node's cached attributes, and the save had put another inode behind the node. Only the first open was checked against it.
- **Fix:** Each handle records the inode that it was checked for. The mount checks it again before it writes to another, and checks every
  reader before a lock brings in another's content. The owner [checks the chmod](former_owner_changes_mode_through_descriptor.md).
- **Test:** `test/cases/scripts/joined_create_keeps_owner_rights.py`, `TestCommitChecksEveryWriter`.
- **Cost:** Descriptors of one draft share their pages, so one reader without permission makes the lock of any of them fail with EACCES.
