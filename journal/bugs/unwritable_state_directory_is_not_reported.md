# A missing, unwritable or stale state directory

- **Found by:** a model that read the code.
- **Symptom:** A volume kept no [copy of its stamp](unmounted_site_discards_offline_saves.md) in offline mode, and only its log said so.
- **Cause:** The directory was created only at the start. From reading the code, a stale copy of an erased cluster with the same certificates could also replace a disk's stamp.
- **Fix:** Each write creates the directory. `status` reports a failure while the site has saves that no other has. A copy replaces only a stamp with which it shares a stream ID.
- **Test:** `test/cases/scripts/unwritable_state_directory_is_not_reported.py`.
- **Not covered:** Offline mode does not depend on the copy, because the service units of earlier releases permit no such directory.
