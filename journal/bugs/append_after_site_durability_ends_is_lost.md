# An append confirmed only its suffix

- **Found by:** an independent tester, a model.
- **Symptom:** After a `durability: site` rule was withdrawn, an append and `fsync` succeeded, and the loss of the site removed the whole file.
- **Cause:** Neither the client nor the owner looked at the chunks that an append keeps.
- **Fix:** Before an append, the client lists the current version. It confirms each chunk that lists fewer than two reachable locations, and rewrites
  the unconfirmed ones as a rename does. That also covers a location that is down or retired. A refusal by the owner was considered and dropped: it
  sees no outage, needs a new cluster version, and would fail the appends of older mounts. Chunks that list two reachable locations are not confirmed,
  which would cost a request per chunk in every append; audits cover them. A renamed directory is not searched for files whose rule has ended:
  placement copies them, and `wait` waits for that.
- **Also:** `fsync` of an unchanged file that is open for writing adds its missing copy. On a read-only descriptor it [waits for placement](read_only_fsync_adds_no_location.md).
- **Test:** `test/cases/scripts/append_after_site_durability_ends_is_lost.py`, `TestSyncProtectsTheChunksThatItKeeps`.
- **Cost:** Each append reads the file's chunk list inside the site. The first one during an outage of a holder uploads that holder's chunks again and
  adds a version. It fails if an earlier chunk is unreadable.
- **Review:** A tester, a model, measured 10.6 s instead of 0.28 s for 5 bytes appended to 100 MiB while a holder was down. By reading, the rewrite
  could conflict without end with an older mount that keeps appending; it now fails the save after eight conflicts, which no test covers. The
  rewrite also [undid a concurrent `utime`](rewrite_undoes_concurrent_utime.md).
