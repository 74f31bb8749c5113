# An unanswered S3 request had no timeout

- **Found by:** an independent tester, a model.
- **Symptom:** One unanswered GET blocked a read for over 45 s, and one PUT a close for 28 s.
- **Cause:** Only the probe, on its own connections, could end a request.
- **Fix:** The HTTP transport fails a request after 6 s without progress, plus 4 s per MiB of an upload for socket buffers, or after 60 s for a
  listing. Pacing and the wait for a connection do not count. A stall is retried unless 12 s have passed, and then counts for the circuit breaker and
  shows in `status`.
- **Test:** `test/cases/scripts/stalled_bucket_request_has_no_timeout.py`, `TestStalledResponseBodyIsRetriedAndReported`,
  `TestPacingOfAnUploadIsNoStall`.
- **Cost:** A service that always needs more than 6 s for its first byte is unusable.
