# A canceled stream could end as if it had succeeded

- **Found by** `TestDirectStreamEndsLikeAnyOther`, which failed in 9 of 300 runs on three busy cores.
- **Symptom.** After the caller's cancellation, `Recv` on a direct connection returned `io.EOF`.
- **Cause.** The cancellation closes the direct connection. The handler took that for the end of the requests, and its status could arrive before gRPC had seen the cancellation.
- **Fix.** The client reports its own cancellation instead of a successful status. The test then passed 300 of 300 runs.
