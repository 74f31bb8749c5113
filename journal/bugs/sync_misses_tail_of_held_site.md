# `sync` passed although a rolled-back site's tail was unread

- **Found by** an independent tester, a model, in the [hold of a restarted site's stream](../tail.md). 846fced has it.
- **Symptom.** lon re-rendered a frame without van, and returned to a snapshot. While neither reached the bucket, `sync` exited with 0 at both sites, which then read the old frame.
- **Cause.** A sync read the tail only of a site that did not answer. lon answered, with the snapshot's position. The seeds did not report it.
- **Fix.** A sync waits up to 2 s for the end of a hold, and then asks again. Otherwise it fails at the held site, and the peer treats that site as unreachable.
  So after a crash of all voters without the bucket, `sync` now fails as the saves do.
- **Test.** The script, `TestSyncFailsWhileTheOwnersTailIsUnread` and `TestSyncWaitsForTheHoldAfterAPowerLoss`.
