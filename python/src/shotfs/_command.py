"""Runs the shotfs command, and converts its output and its errors."""

from __future__ import annotations

import errno
import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from datetime import datetime
from typing import IO, Any, Union

StrPath = Union[str, bytes, "os.PathLike[str]", "os.PathLike[bytes]"]
_Stream = Union[int, IO[bytes]]


def start_command(arguments: Sequence[StrPath], stdin: _Stream, stdout: _Stream, stderr: IO[bytes]) -> subprocess.Popen[bytes]:
    name = os.environ.get("SHOTFS_COMMAND", "shotfs")
    executable = shutil.which(name)
    if executable is None:
        raise FileNotFoundError(errno.ENOENT, "the shotfs command is not installed; add it to PATH or set SHOTFS_COMMAND", name)
    # Without close_fds, Popen waits for no pipe, which another thread's fork could keep open.
    return subprocess.Popen([executable, "--json-errors", *arguments], stdin=stdin, stdout=stdout, stderr=stderr, close_fds=False)


def find_error(stderr: IO[bytes], exit_code: int, path: StrPath | None) -> OSError | None:
    """Returns the subclass of OSError for the errno that a command has printed, or None if it has succeeded.

    exit_code is also 0 after a failure if this process ignores SIGCHLD, or if its handler has reaped the command.
    """
    stderr.seek(0)
    text = stderr.read().decode(errors="replace").strip()
    try:
        report = json.loads(text.rpartition("\n")[2])
        return OSError(report["errno"], report["message"], path)
    except (ValueError, KeyError, TypeError):
        return OSError(errno.EIO, text or f"shotfs exited with code {exit_code}", path) if exit_code else None


def run_command(arguments: Sequence[StrPath], path: StrPath | None, input_data: bytes = b"") -> Any:
    """Returns the command's JSON report, also that of a failed check, or None if it has printed nothing."""
    # Files need no end-of-file from a pipe, which another thread's fork could withhold.
    with tempfile.TemporaryFile() as stdin, tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        stdin.write(input_data)
        stdin.seek(0)
        process = start_command(arguments, stdin, stdout, stderr)
        try:
            process.wait()
        finally:
            process.kill()
            process.wait()
        stdout.seek(0)
        output = stdout.read()
        error = find_error(stderr, process.returncode, path)
        if error and not (process.returncode in (0, 1) and output):
            raise error
        return json.loads(output) if output else None


def parse_time(text: str) -> datetime:
    """Parses RFC 3339 with up to nine decimals."""
    return datetime.strptime(re.sub(r"(?<=:\d\d)(?:\.(\d+))?(?=[Z+-])", lambda match: "." + (match[1] or "0")[:6], text), _TIME_FORMAT)


_TIME_FORMAT = "%Y-%m-%dT%H:%M:%S.%f%z"
