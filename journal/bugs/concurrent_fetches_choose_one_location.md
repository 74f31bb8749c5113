# Concurrent fetches all chose the same location

`TestFetchSpreadsOverLocations` failed once on a loaded machine. The first guess, an inflated round trip to one location, was wrong: both were under 15 ms in every failure.
A fetch chose its location by the bytes in flight, and counted its own only later, on the attempt's goroutine. So the eight pieces of a chunk could all choose before any had been counted.
A fetch now reserves its bytes when it chooses. 64 processes under the race detector, on 24 cores, each read a chunk of 4 MiB from two locations:

| | Reads | Split evenly | From one location only |
| --- | --- | --- | --- |
| Before | 502 | 200 | 6 |
| With the reservation | 507 | 494 | 0 |
