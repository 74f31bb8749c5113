# One 404 made the only site delete its archive

- **Found by** the tester of stripes and the bucket, a model.
- **Symptom.** A proxy answered the PUT of a checkpoint with 404. The leader deleted the previous checkpoint, and `site rebuild` failed (G2, O15).
- **Cause.** The library reports any 404 as `NoSuchKey`. A PUT turned that into a conflict under every condition, and a conflict of
  `If-None-Match` means that the object is stored. Such a 404 also made a GET find no object, and a DELETE succeed.
- **Fix.** Only a PUT with an entity tag turns it into a conflict. A 404 without an S3 error document is a transient error, except for a HEAD, which never has one.
- **Test.** `TestNotFoundOfAProxyIsTransient`, `TestNoSuchKeyIsAConflictOnlyForAnEntityTag`.
- **Cost.** None.
