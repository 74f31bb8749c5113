# `import` wrapped distant times

Found by a tester, a model. A modification time in 2300 became 1715.

- **Cause.** `Timespec.Nano` overflows.
- **Fix.** It clamps with the function that the mount uses.
- **Test.** [import_wraps_distant_times.py](../../test/cases/scripts/import_wraps_distant_times.py).
- **Cost.** None.
