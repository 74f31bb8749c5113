# On older kernels a background save replaced a version from after munmap

- **Found by:** a developer, a model, by testing a limit that the manual stated (N55).
- **Symptom:** On Linux 6.1 and 6.12, a process stored to a closed file and unmapped it. Another mount then saved the file, and the earlier stores replaced that save.
- **Cause:** The WRITE of a mapped page allowed the background save to replace the version that was current then. Before Linux 6.16 `munmap` does not wait for that WRITE.
- **Fix:** On those kernels such a WRITE allows nothing, so the save replaces only its own base.
- **Cost:** There, stores that follow another mount's save also become a failed save, unless the program calls `msync`.
- **Not reproduced:** A rename under the directory lock that misses such a page. It had the stores on 5.10, 6.1 and 6.12, behind 2,000 queued pages.
- **Test:** `test/cases/scripts/old_kernel_delays_mapped_stores.py`. It fails without the fix only on those kernels.
