# Identity, renewal and revocation

The problem: 20,400 clients must be authorized on every call at no noticeable cost, and certificates must change without
restarts. These choices were made by reasoning; no alternative was built.

- **The identity is a URI in the certificate**, parsed once per connection. A table of permissions in the namespace would
  be unavailable to the Raft and replication calls that build the namespace.
- **The wire version is the ALPN protocol.** A header would cost bytes and a check on each call; the handshake checks once.
  A refusal counts as a node failure, because a final error would stop failover at the first old node. So a mount retried
  for 30 s against a cluster of 3346e8a. It now stops once a majority of the voters has refused, after 0.13 s (cc41ae4).
- **Certificate and key share one file.** With two, a renewal has a moment at which they do not match.
- **Revocation closes connections.** Checking at each call misses the barrier stream, which lasts as long as the mount. Each
  process rereads the list once a second and closes the connections that it names.
- **The list is a file**, copied like the configuration. Replicating it through the namespace would reach all sites by
  itself, but would depend on the very nodes that may need revoking. The cost: a machine that does not get the file does
  not enforce it. A running process never forgets a revocation, so copying an old list over a new one cannot undo one
  before a restart.
- **Bundles are symbolic links.** Copies would go stale at the first edit, and multiply the files that hold keys.

The canary has the same constraint of distance. One process that drives every site needs one clock only, but adds its own
round trips to each figure, up to the size of the latency that it measures. So each site runs its own, and the start time
travels in the file; the clocks' offset is the price.
