# `wait` failed while an unrelated site was cut off

- **Found by** a tester, a model. No release had it.
- **Symptom.** `wait --timeout 5s` blamed an audit at a cut-off site that had no copy in the tree.
- **Cause.** It asked every site that still counted as reachable for its audits, and took each error for a pending one.
- **Fix.** It asks only the sites that hold a chunk of the tree.
- **Test.** `test/cases/scripts/wait_needs_unrelated_site.py`.
- **Cost.** One field of `PlacementStatusRequest`. As in `sync`, a site that has just become silent still delays the command by up to 7 s.
