# Open: a retired site passes `sync` and serves an old frame

Found by the `ttail` tester, a model. One of two sites is retired during a cut of their link, and keeps running. 1c2dda9 has this too.

- **Cause.** Only a peer's heartbeat tells a site of its retirement. The fence in the bucket fails only its saves.
- **Fix.** None was tried, for lack of time. The site could adopt its own fence when `appendTailSegment` reads it.
- **Test.** [fenced_site_passes_sync.py](../../test/cases/scripts/fenced_site_passes_sync.py), expected to fail.
