# Closes and unlocks missed written pages on Linux 6.1

- **Found by:** a model that ran the tests under QEMU.
- **Symptom:** A close of a duplicate published an empty file, and record locks lost updates.
- **Cause:** That kernel writes back copies of pages, and did not wait for them where the mount assumed so.
- **Fix:** Writes reach the draft during their call. For mapped stores the mount closes a descriptor of its own, which waits on every kernel.
- **Test:** `CloseOfCopyRacesWithLastClose`, `RecordLocksLoseNoUpdate` and `SavesHaveMappedPagesInFlight`, with `test/kernels/run.sh`.
- **Cost:** See [the writeback cache](../draft-authorship.md#the-writeback-cache).

Those three passed once on Linux 6.1.197, among 35 subtests. An earlier run, which shared its cores with other tests, failed two: one close
timed out without an answer from the meta node, and `LockedRewritesKeepEveryByte` got EIO from an unlock and was not repeated there.
`TestWrites` has no result on that kernel: I stopped one run, and in another the cluster did not start, because its requests to the bucket timed out.

`UnlockSavesRecordInWriteback` is meant to lose the update reliably on 1c2dda9 with Linux 6.1. That is unconfirmed: its one run under QEMU failed before the
first subtest. On Linux 7.3, 1c2dda9 passes it.
