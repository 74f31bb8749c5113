# A passed descriptor did not delay a truncation

- **Found by:** an independent tester, a model.
- **Symptom:** Other mounts read an empty frame while a worker had yet to write it.
- **Cause:** Only descendants were searched for copies.
- **Fix:** Before a close saves only the truncation of a file with content, a closer with a Unix socket has all processes searched. A descriptor that is still in the socket is not found.
- **Test:** `test/cases/scripts/passed_descriptor_publishes_empty_file.py`.
- **Cost:** Such a close takes up to 5 s more on a machine with very many descriptors.
- **Reproduced since:** [A queued descriptor does not delay a truncation](queued_descriptor_publishes_empty_file.md).
