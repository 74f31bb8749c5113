# Many concurrent truncating opens gave ESTALE

- **Found by:** a developer, a model, following a tester's lead that 36 writers of one file overload a mount.
- **Symptom:** Of 100 threads that opened one file with `O_TRUNC`, 27 got ESTALE. With 36 processes no call failed, and none took over 3.6 s.
- **Cause:** Each such open gets a node of its own, which replaces the kernel's entry and makes the others look the file up again. After 64 lookups
  the mount took a thread for one that polls the file, and forgot its open.
- **Fix:** That limit does not apply while `/proc` shows the thread in the open.
- **Test:** `test/cases/scripts/concurrent_truncating_opens_give_estale.py`.
