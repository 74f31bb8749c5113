# An election at the survivor of two sites failed saves

Found by a tester, a model, in the fix for [two sites and a bucket](loss_of_one_of_two_sites_fails_all_saves.md).
With the other site down, pausing the meta leader and the first volume gave every publisher EIO.

- **Cause.** A new leader had 1.5 s for its first write to the bucket, and passing the paused volume takes longer.
- **Fix.** 12f2401 gave it more time. The whole mechanism has since been undone, with that test.
- **Test.** That of 12f2401. The tester's script failed 3 of 3 runs before it and held in one run after; it is not in the project.
