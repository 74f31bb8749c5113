# Delegations revealed changes outside a subtree

- **Found by:** a review of the code by a model.
- **Symptom:** A subtree certificate could hold the key of any name, and its recall told when that name changed.
- **Cause:** A key is a hash, so the server could not check it.
- **Fix:** Such a mount sends the name of each key. Its replica grants only those that it may look up, and stores them under a collision-resistant
  hash. The first attempt refused every key, and failed `TestDirectories`, which requires walks without requests on a subtree mount.
- **Test:** `TestConfinedClientLearnsOfNoChangeOutsideItsSubtree`.
- **Cost:** Each change computes a second hash per key; not measured. A subtree mount of an earlier release, or any below cluster version 4, gets no delegation.
- **Not covered:** A mount keeps the keys of a directory that has left its subtree until its session ends, for at most a minute.
