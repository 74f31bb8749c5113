# An append that repeated a file's first chunk could release that chunk

- **Found by** reading, and confirmed by an independent tester, a model. 846fced has it. It needs a client that appends a chunk which the file already has; no such path was found in the mount or the Go client.
- **Symptom.** A location change reached only the first of the chunk's two extents, so the second listed a dropped copy. A further such append removed the second from the chunk index, and the chunk could then be deleted while the current version named it.
- **Cause.** To spare a read of the chunk index, `listChunkExtents` took the extent that introduced the first chunk for its only one while it was current. A replacement cannot name a chunk twice, but an append is checked alone.
- **Fix.** Such an append gives the embedded extent a `birth_version`, which turns the shortcut off. Records below format 5 keep the old effect, so that replicas of both releases store the same bytes,
  and a repetition from before the raise is not repaired. A first attempt chose the lookup by the format of the record that changes a location, but a deferred copy has no record at its origin.
- **Test.** `TestLocationChangeReachesAnAppendedRepetitionOfTheFirstChunk` and `TestChunkIsNotReleasedWhileAnAppendedRepetitionIsCurrent`.
