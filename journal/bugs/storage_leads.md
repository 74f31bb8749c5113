# Leads about volumes and placement

All were judged by reading the code. None was reproduced.

| Lead | Finding |
| --- | --- |
| Fragments of different generations combine | No wrong bytes: a generation changes no byte, and each result is verified against the chunk's checksum. A site is listed only once all fragments but one have the new generation, so a late deletion takes at most that one. An old fragment completes a confirmation only if two new ones are lost before that deletion arrives. Putting the generation into the fragment's key would change the store's format for that case alone, and was not done |
| A released chunk is committed again while its deletion is queued | It needs a commit that names a once-committed chunk as new. A mount uploads again after a commit in doubt or a new lease, and within one request the owner deduplicates |
| A stripe's missed last fragment waits for the next rebalancing pass, up to 6 h | Since reproduced and [fixed](missed_fragment_waits_for_rebalancing.md) |
| A lost chunk index is not rebuilt | Unchanged. The volume starts empty, and rebalancing and the audit restore it |
| `TestInstancesOfASilentLocationAreReplacedWithoutAnOperator/site` gave EIO for 90 s | The test destroys the source as soon as an object is in the bucket, possibly before its upload is reported. Reads did not find such a copy; see [repair_without_owner_protects_nothing](repair_without_owner_protects_nothing.md) |
| `TestSavesAvoidAStalledVolumeDisk` took 29 s | When every disk takes over 1 s, all volumes count as equally degraded, and a save deliberately starts no further copy. It then waits for the stalled disk, now for at most 15 s per operation |
| At cluster version 2, a lease change discards the chunks of a commit in doubt | Possible: the upload under the new lease discarded the earlier chunks, which a remote owner may have committed unseen. The client now leaves them to the collector. No test shows it |
