# Open: in an outage of its site, Samba reports files as missing

- **Found by** an independent tester, a model. 1c2dda9 has it too.
- **Symptom.** While the gateway's site had no meta quorum, an SMB listing in progress ended normally after 5 of 20 frames. The open of an existing file gave
  `STATUS_OBJECT_PATH_NOT_FOUND` (B15, G1, G7). A mirroring tool on a workstation would take those files for deleted.
- **Cause.** The mount gives EIO for that path. `smbd` 4.17 evidently takes a failed `readdir` or `stat` for a missing entry; its source was not read.
- **Fix.** None. The mount's answer is already an error; it could only block `smbd` for the whole outage, against the time bounds.
- **Test.** `test/cases/scripts/samba_outage_reports_missing_files.py`. The first call waits for `save_timeout`.
