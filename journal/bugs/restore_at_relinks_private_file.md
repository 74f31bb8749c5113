# restore --at linked a private file

- **Found by:** an independent tester, a model.
- **Symptom:** Bob restored a removed hard link, and so read and wrote a file below Alice's 0700 directory.
- **Cause:** The plan checked the inode's permissions, but none of its present names.
- **Fix:** It links only if the caller can reach a present name and `fs.protected_hardlinks` would allow the link. Otherwise it copies the content of
  that time.
- **Test:** `test/cases/scripts/restore_at_relinks_private_file.py`.
- **Cost:** One query per link. With servers of an earlier release, users other than root always get a copy.
