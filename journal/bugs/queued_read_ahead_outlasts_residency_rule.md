# Queued read-ahead fetched excluded files after a rule was enforced

- **Found by** an independent tester, a model. On a link of 40 Mbit/s, a site read 20 of 70 frames of 4 MB and closed them. A rule then excluded that site.
  After `wait` had returned, further frames entered its volumes' caches, and stayed for several seconds. 846fced did not do that.
- **Cause.** A mount reports its purge once no excluded file is open, and the volumes' caches are scanned after that. The predicted frames of a sequence
  are not open. Their transfers waited in the mount's queue per link, with the residency of their lookup, and started after the last scan. Before that queue
  existed, every transfer had reached a volume by then, where the scan voids it.
- **Fix.** A queued transfer of a file that is not open reads the file's residency again when it starts, if a purge has begun since the lookup.
- **Test.** `TestReadAheadThatWasQueuedBeforeAPurgeObeysTheNewRule`.
