# Moving a tree with several owners needed the lost owner of an ancestor (partly open)

- **Found by** a model, as the remainder of [a related bug](own_directory_needs_lost_site.md).
- **Symptom.** With van down, lon could not move a tree between its own directories, if van owned an ancestor of the destination and mum a part of the tree (G16).
- **Cause.** Only a tree that is all the mover's can do without the ancestors' move rights, which exclude a cycle.
- **Fix.** If an ancestor's owner is unreachable, the mover borrows the other sites' parts of the tree, in parallel. The namespace's check is unchanged.
- **Tests.** The script of this name, and the simulation's `tree_loan_test.go`.
- **Cost.** If the mover fails during that round trip too, the borrowed directories are read-only until it returns or is retired.
- **Open.** An exchange (`exchange_needs_lost_ancestor.py`, expected to fail), and a tree with over 20,000 entries or 1,000 parts of other sites, still need the ancestors.
  So must a tree with a part of the lost site: in `TestSitesThatAreCutOffCannotMoveTheirTreesIntoEachOther`, the two moves together would close a cycle.
