# A slow holder failed an append to a shared file

- **Found by** an independent tester, a model. [The bounded wait for holders](append_waits_for_stalled_holder.md), bc7df0d, introduced it.
- **Symptom.** The bucket took 4 s for each object request, and another mount kept appending to the file. A 4-byte append gave EIO after 130 s (G8, G16).
- **Cause.** `VerifyChunk` sends four requests, but only the last counted as progress, so a bucket that answered counted as stalled.
  `protectFile` then rewrote the file with a fixed base, and lost to the other mount's appends eight times.
  2c1eb4e shortened the rewrite, which then won in four runs of four, after 23 to 33 s. It was still a race.
- **Fix.** Each request of the verification is progress, so no rewrite starts, and the append takes 25 s, as before bc7df0d.
  A holder that is still working 5 s before `save_timeout` counts as stalled, so that the save can still upload elsewhere.
- **Not changed.** The download of an object is progress only at its end: eight slow pieces would use up `save_timeout`.
  After a real stall the rewrite still races with other appends. With stalled requests it won in three runs of three, after 36 s.
- **Test.** `slow_holder_fails_shared_append.py`, which fails at bc7df0d, and `TestVerificationRecordsProgressBetweenItsRequests`.
