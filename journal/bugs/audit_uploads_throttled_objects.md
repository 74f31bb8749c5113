# An audit took a throttled GET for a lost object

- **Found by** a reviewer, a model. With 200 intact objects and 90% of GETs answered with 503, the audit made 8,201 PUTs in 20 s.
- **Cause.** A confirmation lists the locations that hold a chunk, so "lost" and "no answer" looked the same. Each upload also read its object
  back, which was throttled too, so the audit repeated it. The verification before a drop replaced objects in the same way.
- **Fix.** A batch only finds suspects. Before an upload, placement verifies that one object, and such a request fails unless the bucket answers that
  the object is intact, missing, corrupt or denied. The audit then reports the cause and retries with its backoff. A request that the circuit breaker
  suppressed used to return the error of another key, which could be "corrupt"; it now says nothing about its own.
- **The opposite error.** The periodic audit skipped the objects of a bucket that was unreachable at that moment, until the next `audit_interval`.
  It now repeats those directories.
- **Rejected.** A third state for each chunk in the response saves one request for each lost object, but changes the wire format. Failing the whole
  batch lets one object that always answers 500 block the repair of the others.
- **Tests.** `TestAuditUploadsOnlyObjectsThatAreKnownToBeLost`, `TestAuditIsRepeatedForObjectsOfAnUnreachableBucket`, `TestFailureOfAnotherKeyShowsNoLoss`.
- **Cost.** A suspect that is intact is downloaded once. The copies on a site's silent volume still count as lost after 5 s, by design.
