# A volume that failed every write stayed `ready`

- **Found by** the tester of stripes and the bucket, a model.
- **Symptom.** Saves kept choosing a read-only disk, so their stripes stayed one fragment short while `status --check` passed (M1, S3, S4).
- **Cause.** Heartbeats reported only a slow disk.
- **Fix.** After a failed write the volume probes its disk every second. While the probe fails, so do its heartbeats: saves avoid it, `status`
  gives the cause, and its copies are replaced after `repair_delay`.
- **Test.** `test/cases/scripts/unwritable_volume_is_never_reported.py`.
- **Cost.** Its readable copies are not used meanwhile.
- **Review of the changed test.** A model that did not write it: the setup differs. The tester's script passed once `status --check` failed. This one requires the cause in `status`, and its end, but has no stripes and loses no machine. The tester's script held in one run.
