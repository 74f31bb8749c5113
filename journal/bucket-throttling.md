# A bucket that throttles

Retries lasted 0.75 s and any success closed the breaker, so a service that refused a part of the requests never got fewer.

| Option | Result |
| --- | --- |
| Halve the rate at each 503 | A service refuses a few requests at any rate, so the limit would fall to its minimum |
| Limit it after a window of 20 responses with over 15% refused | At a random 5%, one such window in 60 exceeds that. Rejected by this arithmetic |
| **Limit it to the accepted rate after 16 refusals that exceed 20%** | It rises by 15% a second, and ends 8 s after its last reduction, so a short outage leaves no lasting limit |

`BenchmarkThrottledReads` has 256 callers and a local server that accepts 200 requests a second. Three alternating runs of 20 s, on an idle machine:

| Requests a second | Before | After |
| --- | --- | --- |
| Sent | 971, 971, 971 | 264, 263, 265 |
| Accepted | 200, 200, 200 | 181, 179, 181 |

The limit costs a tenth of the service's capacity. Each volume has its own for each kind of request, and saves share it with audits.

**One client was the wrong test.** The limit was at least 10 a second, which for 660 volumes is more than a throttling service accepts. With the same callers on 64 clients, each has a share of 3 a second.

| 64 clients, one run each on busy cores | Sent | Accepted |
| --- | --- | --- |
| A limit of at least 10, which ends 8 s after its last reduction | 681 | 200 |
| **At least 1; four refusals lower it again, and any refusal keeps it** | 317 | 199 |

Both include the first second, without a limit. One client still sends 261 and gets 181. A window without any success is an outage and not a capacity, so it leaves the limit at 10.

**A listing** keeps its last checked key after an error. A new residency rule or another share of the shards starts it again.

**The weekly audit** downloaded every object whose chunk has one other location, up to 4 PB. It now takes one in 2^N by a hash of the ID, with N from the site's
stored bytes, so that it downloads under 1 TiB. A budget of bytes would always have verified the first files of the walk. A site under 1 TiB verifies all, as before. At 1.7 PB a
corrupt object is in one audit of 2,048, so there the sample shows only whether corruption is common. Every object still has its last byte and its checksum table read.
