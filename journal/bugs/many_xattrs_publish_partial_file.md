# Over 4,096 xattrs published a partial file

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](many_xattrs_fail_close.md) left out. On 1c2dda9 the close fails.
- **Symptom.** Another mount saw the new file before its close (F3, G11).
- **Cause.** One commit can name 4,096 xattrs, so the file is saved at that limit.
- **Fix.** From cluster version 4 a change may set as many as fit in the 256 KiB of an inode.
- **Not covered, by reading.** Removing over 4,096 different xattrs before the close still saves the file.
- **Test.** `test/cases/scripts/many_xattrs_publish_partial_file.py`.
