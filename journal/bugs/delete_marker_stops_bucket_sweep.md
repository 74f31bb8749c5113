# One delete marker ended bucket sweeps early

Found by a tester, a model. In a versioned bucket, 11 and 14 of a killed mount's 19 uncommitted objects survived the sweep.

- **Cause.** The listing assumed key order within a response, but a service may put its delete markers first.
- **Fix.** A page of versions is sorted, and cut where no unfinished response can add to it.
- **Cost.** A long listing repeats one request in four.
- **Test.** `TestListChunksAcceptsDeleteMarkersBeforeVersions`. The tester's script takes 90 s, so it is not in the project.
