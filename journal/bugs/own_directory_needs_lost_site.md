# Changes in a site's own directories needed a lost site

- **Found by** an independent tester, a model.
- **Symptom.** With van down, lon could not replace or remove a file that had once had a name at van, nor move one of its directories below an ancestor of van's (G16).
- **Causes.** A hard-linked file kept the owner of its first directory for good. A directory move borrowed the move rights of the destination's ancestors.
- **Fix.** Both apply from cluster version 4.
  - A removal or rename that leaves all of a file's names at one site hands the file to that site.
  - A move needs no ancestor if the destination's owner has every right in the moved tree. No concurrent record can then move anything into or out of that tree,
    so the move is equivalent to removing the tree and creating it again, and `mkdir` closes no cycle. Lent names and hard-linked files count too,
    because an exchange with one puts a directory into the tree.
- **Tests.** The script, `TestHardLinkedFileGetsTheOwnerOfItsRemainingName`, `TestMoveOfOwnTreeNeedsNoAncestorOfTheDestination` and the simulation's check for cycles.
  `TestHardLinkedFileKeepsItsOwnOwner` asserted the old owner after the last name had left, and now asserts it only while that site has a name.
- **Cost.** Such a move reads up to 20,000 inodes, in place of a round trip to the ancestor's owner.
- **Limits.** See [trees with a part of another site](move_of_shared_tree_needs_lost_site.md). A file that an earlier version left with the wrong owner needs `shotfs owner` once.
