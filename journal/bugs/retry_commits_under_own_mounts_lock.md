# Fixed: `errors --retry` committed under a lock of its own mount

- **Found by** `bench faults` with slow volumes at 141976cc, as a violation of the promise on locks.
- **Symptom.** A locked update failed in a cut. While its retry waited for the cut to end, another process on that mount locked the file and read the previous version.
  Both then succeeded, and the holder's save replaced the retry's.
- **Cause.** The owner refuses a retry only for a lock of another lease, because a holder's own `fsync` also retries.
- **Fix.** A requested retry fails with a conflict while its mount holds a lock on the file, and new lock requests there wait for it. A check at the owner was rejected: it needs a cluster version,
  and would also refuse for an unlock that the cut has delayed. Automatic retries are unchanged, since they are only of writes without any lock.
- **What remains.** By reading, a retry that returns an error with its commit in doubt can still take effect after a later lock, like any save in doubt.
- **Test.** `TestRetryExcludesTheLocksOfItsOwnClient`.
