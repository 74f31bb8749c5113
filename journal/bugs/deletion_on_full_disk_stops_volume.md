# A deletion on a full disk frees nothing and stops the volume

- **Found by** an independent tester, a model. It is the "Cost" of bd13ce1, which the manual and the known issues omit. In 1c2dda9 the volume crashes instead.
- **Symptom.** Another program fills a recently started volume's ext4 once. The operator shortens `keep_versions`, as docs/operations.md advises for full volumes, and 1,000 files expire.
  No space returns, and 15 s later `status` calls the volume unreachable. One mount's read still succeeded, and its save gave ENOSPC. SIGKILL and a start free the space.
- **Cause.** The deletion's index commit needs space, probably for a new Pebble log. `retryWhileFull` in `internal/storage/pebbleio/full_disk.go` waits for it without limit,
  and `submitRequest` in `internal/volume/store/commit.go` punches the holes only after that commit. The `ballast` has enough space, but only `openDisk` releases it.
  Without the script's restart the commit succeeded.
- **Fix.** A write of the index that finds the disk full removes the ballast. `sweepCache` allocates it again.
- **Limits.** If the other program takes that space too, the volume waits until the operator frees some.
- **Test.** `test/cases/scripts/deletion_on_full_disk_stops_volume.py`.
