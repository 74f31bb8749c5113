# An unlink in offline mode published a version without its bytes

- **Found by** an independent tester, a model.
- **Symptom.** van saved a hard-linked file in offline mode and removed its own name. With van's volume disks unmounted during the drain, lon showed that version, and reads gave EIO (B11).
- **Cause.** The [first fix](own_directory_needs_lost_site.md) for hard links handed the file to lon. The drain waits for a missing chunk only if its site owns the file.
- **Fix.** A site in offline mode keeps the file.
- **Test.** The script.
- **Cost.** It still owns the file afterwards, until the next rename or removal of a name, or `shotfs owner`.
