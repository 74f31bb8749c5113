# Errors, unreadable objects and versions in the bucket

## Errors

The client made one attempt, and its callers retried every 100 ms on every volume. With 5% of requests throttled `fsck`
called 10 of 31 healthy files damaged. Under 503, 20 saves sent 1,459 PUTs in 10 s, and a 403 was repeated 266 times.

Retries in the client cure the first, but alone would multiply the second. The library's own cannot rewind a paced body.
So each operation has a circuit breaker too. It counts requests that failed every attempt: errors return faster than
successes, so a run of failed attempts says little. It blames the bucket only after three keys, so that one forbidden
object cannot block the reads of the others.

| 20 saves failing for 8 s, three volumes (`TestBucketErrors`) | PUTs |
| --- | --- |
| 503, breaker checked when a request starts | 167, 192 |
| 503, breaker also checked before each retry | 120 to 133 in seven runs; 64 to 70 in three runs of that subtest alone |
| 403 | 15 to 29 in ten runs |

One further run sent 184. The test then let stamps through, and any success closes the breaker, which is the likely
cause. It now refuses those too.

With 5% throttled, three runs of `fsck` over 31 files report no problem.

minio-go ends a canceled listing without an error, as if it were complete. The client checks the context itself.

## Unreadable objects

Confirmation used HEAD, which succeeds for an archived object, so the origin was evicted. It now gets the last byte, which
is one request as before. Placement also reads each upload back. Doing that in each save would add a round trip to the
close, so saves are sampled once a second, and all checked after a failure.

## Versions

A plain DELETE only adds a marker. Asking `GetBucketVersioning` needs a permission that existing keys lack, and its answer
can be outdated. Always listing versions adds a request per object, and fails where that is unsupported. Instead the client
watches the response headers, and the first delete marker switches it to deleting every version.

`enforced` also had not waited for the sweep of the bucket, which alone removes objects that the namespace never listed.
It does now. The sweep lists versions, so it frees what the release left behind markers. Each volume takes an adjacent
range of shards instead of a hashed set: a small bucket costs one listing per volume instead of 256 per site.
