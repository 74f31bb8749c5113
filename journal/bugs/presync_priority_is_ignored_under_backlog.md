# Pre-sync ignored priorities under a backlog

- **Found by:** an independent tester, a model.
- **Symptom:** High and normal priority shared a link 1.2:1 instead of 4:1.
- **Cause:** All classes waited in arrival order for a volume's memory, which slow classes held while they waited for the link.
- **Fix:** That memory is granted by the link's own fair queue. The memory of `prefetch` and pins is still granted in arrival order.
- **Test:** `test/cases/scripts/presync_priority_is_ignored_under_backlog.py`.
- **Cost:** None measured.
- **The script depended on the disk's speed.** One full test run gave high 264, normal 142 and low 35 MiB, just under its 60%. Stalling the
  receivers' disks for 10 s gives the same pattern: `high` fills its memory first and has nothing waiting for the link, so the other classes use
  the idle link, 4:1. The script now skips the samples around such a stall, with the same workload, 20 s and 60%. It still fails on 1c2dda9 (49%).
- **Tried and not kept:** granting memory by the bytes that each class holds. It did not help, because `low` keeps what it got first for minutes.
- **Review of the changed test.** A model that did not write it, by reading: the old one was wrong to demand a share of the link while `high` had
  nothing waiting, though no stall was recorded in the failed run. The new one is as strict about the share, but not about the start: it first waits
  up to 30 s for `high`, where a delay of about 10 s failed before. It also skips stalls that the volumes cause themselves.
  A second model agrees, also by reading: the old window of 5 to 25 s failed once `high` began over 9 s after the other classes.
- **The start's limit is restored.** A third model made the script fail if `high` begins over 9 s after another class, or over 25 s after the policy.
  In 10 runs it began within 0.2 s of the first class.
- **The discarded samples are limited.** The script fell back to the totals when it had too few samples, and discarded any number.
  It now fails after more than 10 discarded samples, whatever the stall's cause, and always judges 10 kept ones.
- **The original script is back.** The sampling one still accepted 20 s of stalls that the volumes cause themselves, and a start 25 s after the policy.
  Scripts now run on tmpfs where it has room, which removes the disk stalls. The original gave `high` 76% in four runs on tmpfs and two on a disk,
  each beside other tests on four cores. Where scripts share a disk, a stall of 10 s can still fail it.
