# Deleting and moving copies without a coordinator

The namespace records which locations hold a chunk, not which volumes. Recording volumes would make each disk
replacement millions of replicated records. So each volume pages through its own inventory. The sweep asks the namespace
for a verdict on each copy. A second pass sends copies to their rendezvous holders, which is repair, rebalancing and
drain in one. It cannot see a chunk of which the site has lost both copies; a read or `fsck` finds those.

Races found by reasoning, each now a test:

- **Mutual reliance.** "Delete mine once two others confirm" loses every copy if volumes disagree on who is draining.
  Having volumes report their own state, our first idea, still fails with two drains at once. A volume now marks its copy
  before asking, and a marked copy confirms nothing.
- **A verdict is about a stamp.** Placement may restamp a copy between the verdict and the deletion, so the store
  compares the stamp inside its commit.
- **S3 cannot compare a stamp.** An object is deleted only if it is garbage both under its writer's lease and as a
  copier would rewrite it, and only by the site that wrote it, which cannot be behind the chunk's commit, or after that
  site's retirement.
- **A corrupt copy may hold the last intact blocks.** Repair assembles the chunk block by block and then replaces the copy.

## Repair does not wait for the sweep

At first one loop did both. A verdict costs the meta nodes a random read, so the loop is limited to 65,536 copies a second per
site: 390 per volume and 3.4 hours per pass at the studio's size. A volume lost during one pass was completely repaired only by the next.

Remembering the previous set of volumes would identify the affected copies without any query, but that memory ends with the
process, and a volume that returns with an old disk changes no ranking. The chosen pass is stateless (a561ccf). It asks the other
holders first, all at once, and the namespace only about copies that must move. It selects holders by a linear scan in place of
two sorts. `BenchmarkRebalancingScan` gives 120,000 to 128,000 copies a second for one of 12 volumes, on 4 cores and tmpfs,
where the limit allowed 4,096.

The first version still read the namespace for every copy, through the other holder: until its first sweep ends, a volume
checks each copy that it confirms. Its own test showed this. The query now skips that check (022b64d), and the one before a deletion keeps it.
