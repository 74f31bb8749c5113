# A file that is deleted just after `keep_versions` is shortened stays retained

- **Found by** a tester, a model.
- **Trigger.** Write 750 files of 70 KB, overwrite 600, apply `keep_versions: 0s` instead of `24h`, and remove them all at once. In each of four runs 16 to 42 stayed, in the last for over 90 s. Two similar runs left none.
- **Cause, by reading.** A deleted file's entry is rescheduled to the end of its earlier version, which is still the old one until `applyShortenedRetention` reaches it. If that pass has already read the page, it expires the version and misses the moved entry.
- **Effect.** Only space, presumably until the old retention ends. Two further edits of `keep_versions`, there and back, freed it.
