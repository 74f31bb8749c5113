# A site that was cut off during a burst failed other sites' saves

- **Found by** an independent tester, a model.
- **Symptom.** mum was cut off while it sent 1.5 GB to lon. For 50 s, closes in van's own directory waited 28 s and gave EIO (G16).
- **Cause.** `StoreChunk` reserves a chunk's memory before its bytes arrive, and only the server's keepalive ended a dead upload. The volume still answered probes, so no sender hedged.
- **Fix.** An upload ends, queued or not, once it has made no progress for 2 s and its volume has answered no probe for as long. That covers a frozen volume of the same site too.
  An idle timeout alone would end transfers that their sender's pacer holds back.
- **Test.** `TestUploadsOfACutOffSiteReleaseTheirMemory`. The tester's script, which needs 30 mounts and is not in the suite, held in one run: the slowest save took 0.7 s.
- **Cost.** One timer and one goroutine for each upload.
