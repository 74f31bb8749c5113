# An owner that returned from its own cut revoked a healthy site's leases

- **Found by** an independent tester, a model, in the new [revocation](locks_of_lost_site_never_end.md).
- **Symptom.** lon was cut off for 48 s while it polled a lock of van. It then heard mum first, took the lock, and van's mount lost all its locks (G16).
- **Cause.** The owner counted its own isolation as the holder's silence.
- **Fix.** It revokes only after it has reached the remaining sites for 20 s. With two sites, the bucket takes their role.
- **Test.** `TestOwnerThatReturnsFromItsOwnCutRevokesNothing`.
- **Cost.** An election at the owner delays a revocation by 20 s. With two sites and no bucket, an owner still cannot tell which is cut off.
