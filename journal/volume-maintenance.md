# Deleting and moving copies without a coordinator

The namespace records which locations hold a chunk, not which volumes. Recording volumes would make each disk
replacement millions of replicated records. So each volume pages through its own inventory, asks the namespace for a
verdict on each copy, and sends the kept ones to their rendezvous holders. One loop is garbage collection, repair,
rebalancing and drain. It cannot see a chunk of which the site has lost both copies; a read or `fsck` finds those.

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
