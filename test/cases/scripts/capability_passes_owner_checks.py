#!/usr/bin/env python3
"""F18: the owner site's permission checks allow what CAP_FOWNER, CAP_CHOWN and CAP_DAC_OVERRIDE allow a user other than root."""
from limits_helpers import *

CAPABILITIES = "+fowner,+chown,+dac_override"


def check_capabilities():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        directory = cluster.get_mount("lon") + "/shared"
        create_directory(directory, 0o1755)
        write_file(directory + "/frame", b"pixels")
        result = subprocess.run(["setpriv", f"--reuid={BOB_UID}", f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}", "sh", "-ec",
                                 f"chown {ALICE_UID} frame; chmod 600 frame; mv frame moved; rm moved"], cwd=directory, capture_output=True, text=True)
        check_promise(result.returncode == 0 and not os.listdir(directory), result.stderr.strip())


run_case(check_capabilities)
