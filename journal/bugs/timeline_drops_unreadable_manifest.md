# The timeline example dropped an unreachable manifest

Found by a tester, a model. A shot that was read during a cut never appeared.

- **Cause.** It logged the error and stored the cursor.
- **Fix.** It retries after EIO.
- **Test.** [timeline_drops_unreadable_manifest.py](../../test/cases/scripts/timeline_drops_unreadable_manifest.py).
- **Cost.** Later shots wait for that one.
