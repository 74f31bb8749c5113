# A relay confirmed an object by its last byte

- **Found by:** a review by a model.
- **Symptom:** A partial overwrite at a site that reaches the bucket only through a relay could count a corrupt object as one of its two locations.
- **Cause:** A relay may not download the object, and has the bucket checksum it. If that failed, as under throttling, or the object was under 8 KiB, the relay fell back to the check of its existence.
- **Fix:** A relay has the bucket checksum objects of any size, and confirms none otherwise. The save then uploads the chunk again.
- **Test:** `TestRelayConfirmsNoObjectThatTheBucketHasNotChecksummed`.
