# A directory left `durability: site` without another owner's files

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** A cut-off site saved a frame in its subdirectory, another site then renamed the parent out of the scratch tree, and the frame was lost
  with the first.
- **Cause:** The client and the owner searched only their own replicas for files to protect.
- **Fix:** If the rename changes the durability rules and another site owns a part of the tree, the client syncs the tree and searches it again.
  Borrowing every directory would make that atomic, but a tree may have thousands, so it was not done. A save that is concurrent with the rename, and
  a rename by an older mount, still rely on placement for the second copy.
- **Test:** `test/cases/scripts/directory_rename_leaves_cut_off_scratch_unprotected.py`.
- **Cost:** Such a rename takes a round trip to every site, and gives EIO while an owner in the tree is unreachable.
