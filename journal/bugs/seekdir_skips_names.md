# `seekdir` skipped names

- **Found by** a tester, a model.
- **Symptom.** A loop that used `telldir`, read ahead, unlinked a batch and returned with `seekdir` never saw 998 of 3,000 names (B1).
- **Cause.** An offset is an index in the listing. The handle kept one page, so for an earlier offset it listed again and counted entries that had shifted.
- **Fix.** The handle keeps every entry since its last rewind. Keeping only each page's first name was rejected: offsets inside the page would still shift.
  An offset is valid only on its own handle, as POSIX says.
- **Test.** The script.
- **Cost.** An open directory holds 16 bytes and the name for each entry that it has read: about 40 MB for a million frames.
