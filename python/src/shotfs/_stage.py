"""A transaction that creates a tree."""

from __future__ import annotations

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from ._command import StrPath, find_error, start_command

# The staged command reports that the tree exists, and exits with 0 only if it is told to.
_SCRIPT = 'echo; read outcome && test "$outcome" = commit'


@contextlib.contextmanager
def stage(directory: StrPath) -> Iterator[Path]:
    """Creates directory, private to this mount, and makes it durable and visible in one step when the block ends.

    If the block raises or the process dies, nothing appears. Close every file in the tree and wait for every process that
    writes there before the block ends. In a forked child, the end of the block does nothing.
    """
    owner = os.getpid()
    with tempfile.TemporaryFile() as stderr:
        process = start_command(
            ["stage", Path(os.fsdecode(directory)).absolute(), "--", "/bin/sh", "-c", _SCRIPT], subprocess.PIPE, subprocess.PIPE, stderr
        )
        assert process.stdout is not None
        outcome = b"abort\n"
        try:
            if process.stdout.read(1):
                yield Path(os.fsdecode(directory))
                outcome = b"commit\n"
        finally:
            if os.getpid() == owner:
                process.communicate(outcome)
        if os.getpid() == owner and (error := find_error(stderr, process.returncode, directory)):
            raise error
