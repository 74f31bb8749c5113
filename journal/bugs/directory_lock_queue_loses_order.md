# Calls lost their position in a directory's queue

- **Found by:** a model.
- **Symptom:** In a long burst of creates, a call could be overtaken repeatedly.
- **Cause:** Each check of the lock's progress left the channel's queue, and joined it again at the end.
- **Fix:** A call waits on the channel once, and another goroutine checks the progress.
- **Test:** `TestLongLockQueueKeepsTheOrderOfArrival`.
- **Cost:** None.
