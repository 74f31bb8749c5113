# A slow bucket blocked reads that another site could serve

- **Found by** a tester, a model, as a lead.
- **Symptom.** While the bucket sent 500 bytes a second, a read of 1 MiB had no result after 40 s, although another site had the file.
- **Cause.** Each byte restarted the request's timeout, and the bucket answered its probes, so no other source was tried.
- **Fix.** A download below 64 KiB/s in two successive seconds marks the bucket as degraded for 10 s, like a volume with a stalled disk. Requests then
  also go to healthy locations. The download does not fail, because the bucket may be the only source.
- **Test.** `test/cases/scripts/trickling_bucket_blocks_reads.py`.
- **Cost.** Saves and reads use the links to other sites meanwhile. A read can wait for about 2 s again after each 10 s.
