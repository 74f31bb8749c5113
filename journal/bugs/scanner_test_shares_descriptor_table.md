# Fixed: `TestScannerReadsALargeTableOnce` shared its descriptor table

- **Symptom.** Once, under the race detector, a duplicate of file 138 was not found.
- **Cause.** The test expects a cached index to know the free descriptor numbers. A trace shows glibc opening `/sys/devices/system/cpu/online` from new threads during the test, and a search that meets that descriptor records its number as used.
  With a goroutine that opens and closes a file, the test failed in the same way 60 times of 60. An outdated index may hide a descriptor, as `Scanner` states.
- **Fix.** The test's thread has its own table. Its assertions are unchanged, and beside that goroutine it passed 60 times of 60.
