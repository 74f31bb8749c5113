# Placement and expiry at ten times the peak

400,000 files a minute are 6,667 saves a second. Each may need a location report, and each replacement or removal expires later.
[small-files.yaml](../test/fleet/small-files.yaml) offers that rate, and its report has the backlog of each step below, from one sample a second.

| Step | Ceiling before | Change | Result |
| --- | --- | --- | --- |
| The feed | One goroutine read every changed file, in pages of 64 KiB | While it is behind, up to 8 readers divide a page of 256 KiB | `BenchmarkFeed` on 4 shared cores: 24,188, 22,504 and 23,609 saves/s before; 36,807, 39,838 and 35,680 after. That is one chunk per file, all in memory |
| Location reports | 12,800 to 25,600 a second while saves arrive, by the pacer's constants | None | |
| Expiry | One page of 256 per commit and pause of 10 ms: below 6,667 a second once a commit takes 29 ms | Four pages in flight, which start 10 ms apart | In virtual time with commits of 100 ms, more than 6,667 a second; 2,300 by the old formula |
| Restarts of the expiry scans | Twice a second, over the tombstone of every entry that had expired since the last compaction | A restart waits 100 times as long as the last read took, up to 30 s | Not measured alone |

The feed keeps its pause of 20 ms once it has caught up, and the pacer its interval for a rule change. Neither limits the rate of saves.

With nine meta nodes saturating one machine at 3,200 to 4,300 commits a second, half of them replacements, the last version expired 0.2 to 0.4 s after it
was due ([the run](namespace-scale.md#commits-on-a-namespace-that-exceeds-the-cache)). The collector polls every 0.5 s.

Every site's feed reads every changed file, also where no rule concerns that site: 5 to 8% of the meta nodes' CPU time in that run.
Deciding from the record alone was not built.
