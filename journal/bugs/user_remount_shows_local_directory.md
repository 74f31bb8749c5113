# Open: the restart of a user's mount shows the local directory

- **Found by** a model, in the [promise checks](../promise-checks.md).
- **Symptom.** Saves succeed on the local disk, and the new mount then hides them (B10).
- **Cause.** `fusermount3` cannot mount over a dead mount, so it [detaches that first](../last-close.md#restarting-over-a-stale-mount).
- **Fix.** Only root's mount has one.
- **Test.** None: on the test machine only root may open `/dev/fuse`.
