# An SMB overwrite tore a reader's frame

- **Found by:** an independent tester, a model.
- **Symptom:** One reader got halves of two frames; beside two, the overwrite was refused.
- **Cause:** Samba reopens an `O_PATH` descriptor, and so cannot leave the readers' node.
- **Fix:** An `O_PATH` lookup of a file with readers gets a node of its own. Only a sole reader's own process, or its descendant, can turn its node into a draft.
- **Test:** `test/cases/scripts/samba_overwrite_tears_open_reader.py`.
- **Cost:** A lookup of a file with readers reads the caller's system call, and SMB readers share less page cache.
