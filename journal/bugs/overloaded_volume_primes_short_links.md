# An overloaded volume sent padding over short links and within its site

- **Found by** a model: `go test -race -parallel 8 ./internal/fsclient` timed out on a loaded machine. A developer model traced it.
- **Symptom.** On five cores none of the first eight cluster tests finished in 80 s. The process had 4,075 descriptors, and most of its profile was `PrimeConnection`.
- **Cause.** [The earlier fix](overloaded_volume_opens_more_connections.md) left two paths from load to more load. Priming still followed the current round trip.
  And the pools within a site, which have no configured round trip, were sized and primed by probes that a start under load had delayed.
  The code was the same at 846fced: the load decides whether a run collapses.
- **Fix.** Priming follows the lowest recent round trip, like the size. A pool within a site has two connections and is not primed.
- **Test.** `TestSlowProbesDoNotPrimeAShortLink`.
- **Cost.** Priming takes up to ten minutes to follow a route that has grown beyond 20 ms, or a `round_trip` that understates one.
- **Remains.** A volume that starts under load overestimates a link without `round_trip` until a probe is fast. The clusters of test/inprocess now configure 1 ms.
  Their read-ahead window and link memory are at their minimums with and without it.

| internal/fsclient, `-race -parallel 8`, five cores of a busy machine, one run each | Elapsed | System time |
| --- | --- | --- |
| With only the links between sites fixed | 22 of 86 tests in 193 s | 437 s |
| With the whole fix | 160 s | 256 s |
| And `GORACE=clear_shadow_mmap_threshold=33554432`, which the Makefile now sets | 109 s | 112 s |

The process still reaches 11 to 12 GB, with the race detector's shadow memory. Of 14 GB allocated, 7.8 GB are network buffers, whose pools
the race detector makes discard a quarter of what is returned.
