#!/usr/bin/env python3
# Expected to fail.
"""B11, G3: another site briefly shows a lost version from offline mode, if over 16 MiB of records precede its replacement."""
from lost_offline_version_is_published import *

run_case(lambda: check_lost_version(note_count=600, bandwidth="50Mbit/s"))  # The records after the first 16 MiB take 3 s.
