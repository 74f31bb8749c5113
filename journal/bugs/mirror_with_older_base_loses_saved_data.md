# A mirror with an older base destroys another mount's save

- **Found by** a model that did not write the change. 0629dfd and the releases do not lose that save.
- **Symptom.** A reader kept one of a lock holder's opens at an older version. An append through it overwrote a line that another mount had saved,
  and a write under a second lock undid that mount's update (F3, G15). No call failed.
- **Cause.** Members with different bases must save only the bytes that were written, and two paths missed that.
  `GetChangeState` read the published `canMerge`, which `EnableMerge` does not update, so the append became a write at the older version's size.
  `joinMirrors` returned before `EnableMerge` for members of one group, whose bases can differ at their next lock.
- **Fix.** `GetChangeState` reads the flag of `EnableMerge`, and `joinMirrors` sets it for existing members too.
  That left a third open, which equaled the locked one and joined later, without the flag (`check_third_open`). A new member now inherits it from any other.
- **Test.** `test/cases/scripts/mirror_with_older_base_loses_saved_data.py`.
