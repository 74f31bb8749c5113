# A fix made every state transfer panic

- **Found by** a tester, a model. No release had it.
- **Symptom.** `site add` and `site rebuild` crashed all meta nodes of the receiving site.
- **Cause.** [The wrapper that reports read errors](meta_read_errors_cause_no_failover.md) was a struct with a function, and Pebble compares file systems when it ingests a table. The tests of its package had not been run.
- **Fix.** It is passed as a pointer.
- **Tests.** The script, and the existing tests of state transfers.
