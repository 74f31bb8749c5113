# One unreadable xattr stopped the export of a directory

Found by a tester, a model. 0 of 10 readable frames were copied.

- **Cause.** An entry's error ended the listing.
- **Fix.** The entry carries its error, and only it fails.
- **Test.** [export_stops_at_unreadable_xattr.py](../../test/cases/scripts/export_stops_at_unreadable_xattr.py).
- **Cost.** None.
