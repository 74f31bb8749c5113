# Open: an open misses its mount's append in an outage

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](unsaved_append_hides_newer_versions.md) left out. 1c2dda9 was not tried.
- **Symptom.** It read only the other mount's line (F3).
- **Cause.** The open saves the hidden appends first, and ignores a failure of that save.
- **Fix.** None has been tried. Returning the save's error would break G6. The open needs content that joins the newer version with the
  unsaved appends, and lookups that report its size.
- **Test.** `test/cases/scripts/open_misses_own_append_in_outage.py`, expected to fail. Its control holds.
