# A retired site passed `sync` and served an old frame

Found by a tester, a model. One of two sites was retired during a cut of their link, and kept running. 1c2dda9 has this too.

- **Cause.** Only a peer's heartbeat told a site of its retirement. The fence in the bucket failed only its saves.
- **Fix.** A site that reaches no peer looks for its fence every second and in each `sync`, and stops serving once it finds it.
  Every retirement writes that fence, if the bucket is reachable.
- **Tests.** [fenced_site_passes_sync.py](../../test/cases/scripts/fenced_site_passes_sync.py) and `TestCutOffSiteLearnsOfItsRetirementFromTheBucket`.
- **Limit.** A site that does not reach the bucket either cannot tell a retirement from a cut, during which it must keep serving (B14).
