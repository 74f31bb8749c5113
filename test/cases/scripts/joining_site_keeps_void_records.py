#!/usr/bin/env python3
# Expected to fail.
"""A joining site keeps records that a retirement has voided, and then cannot apply a record of the heir.

It runs seed 5266 of the simulation, not a dev cluster. --control runs seed 5265.
"""
import os
import subprocess
import sys

seed = "5265" if "--control" in sys.argv else "5266"
result = subprocess.run(["go", "test", "./internal/devtools/simulation", "-count=1", "-run", "TestSeeds", "-seed", seed, "-seeds", "1"],
                        cwd=os.environ["SHOTFS_SOURCE"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
output = result.stdout.decode("ascii", errors="backslashreplace")
print(output)
if "site 4 cannot apply" in output:
    print(f"BROKEN: with seed {seed}, site 4 cannot apply a committed import")
    sys.exit(1)
sys.exit(2 if result.returncode else 0)
