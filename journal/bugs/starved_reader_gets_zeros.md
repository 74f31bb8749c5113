# A reader without a processor for 2 s could get zeros

- **Found by:** a reviewer of the promises, a model, in the manual. No run of the whole system has shown it.
- **Cause:** [The wait for reads](writable_reader_gets_zero_during_lock.md) gave up after 2 s, and the file then grew under the reader.
- **Fix:** It waits until the thread has run. The timeout remains only for a kernel that reports no processor time.
- **Cost:** A lock that moves a file waits for as long as a runnable thread of one of its readers gets no processor.
- **Test:** `TestWaitForReadsHasNoTimeoutForStarvedThread`. Without the fix it failed 3 of 5 runs; in the others the thread got a time slice.
