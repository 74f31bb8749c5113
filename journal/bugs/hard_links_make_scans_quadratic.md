# Scans were quadratic in the hard links of a file

- **Found by** the tester of limits and residency, a model.
- **Symptom.** With 12,000 links to one file, `wait --timeout 30s` failed on an aligned directory (R14, F26).
- **Cause.** A walk evaluated the rules for all names at each name.
- **Fix.** It evaluates a file once per page of 256 entries. A longer cache would outlive the page's snapshot.
- **Test.** `test/cases/scripts/hard_links_make_scans_quadratic.py`.
- **Lookups.** Under a residency rule each lookup also evaluated all names. It now reads one name per directory
  (`TestAllowedLocations*`).
- **Not covered.** A lookup still visits each directory that has a name of the file.
