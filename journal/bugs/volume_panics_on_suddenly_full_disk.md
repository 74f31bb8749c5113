# A volume crashed when its disk filled at once

- **Found by** a developer, a model.
- **Symptom.** Once [the test disk failed writes](faulty_disks_failed_no_write.md), `TestPromisesHoldOnCodedSites` saw a panic. The volume's copies were unreadable until it restarted (S6).
- **Cause.** Pebble ends the process after a failed write to the log of the chunk index.
- **Fix.** That write waits for space, as on a meta node, and the volume counts as stalled.
- **Test.** `TestIndexCommitWaitsForSpace`, and that fault run.
- **Cost.** Until space is freed outside the store, that volume can neither delete nor stop cleanly.
