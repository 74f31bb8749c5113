# Idle uploads blocked a site's saves

- **Found by:** an independent tester, a model.
- **Symptom:** 256 streams per volume that sent only a header made other saves fail after 28 s.
- **Cause:** Each reserved its chunk in one FIFO semaphore, without a timeout.
- **Fix:** Data that has yet to arrive may reserve 64 MiB per connection and 128 MiB per certificate. Its streams fail once the connection has sent
  nothing for 10 s. A timeout alone was considered and dropped: the client can open new streams. `StoreChunk` is unchanged, since only volumes may
  call it.
- **Test:** `test/cases/scripts/stalled_uploads_block_all_saves.py`.
- **Cost:** A goroutine per upload. A paused mount repeats its uploads.
- **Several certificates** can still fill the memory until their streams time out. With three, each on three connections, a save took 7.9 s and succeeded.
