# Two Samba gateways grant one exclusive lock on read-only handles (open)

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** Workstations on two gateways each opened a file read-only, and both got an exclusive lock on its first byte.
- **Cause:** `fcntl` allows no exclusive lock on a read-only descriptor, so `map_posix_lock_type` in Samba's source requests a shared one.
- **Fix:** None is possible in the mount, which receives the same request as for a shared lock. It needs a Samba module; none was tried.
- **Test:** `test/cases/scripts/samba_exclusive_lock_granted_twice.py`, which is expected to fail.
