"""The resumable feed of changes."""

from __future__ import annotations

import contextlib
import errno
import json
import os
import select
import subprocess
import tempfile
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Literal

from ._command import StrPath, find_error, parse_time, start_command

_READ_SIZE = 1 << 16


class CursorExpiredError(OSError):
    """The changes after a cursor are no longer retained. Watch without it, and then scan the tree."""


@dataclass(frozen=True)
class Event:
    type: Literal["saved", "renamed", "removed"]
    path: str  # From the root of the namespace.
    previous_path: str | None
    is_directory: bool
    version: int
    size: int
    site: str
    user: str | None
    machine: str | None
    time: datetime
    cursor: str  # Resumes after this event.


class Watch:
    """An iterator of events, and a context manager. One thread at a time may use it.

    After a fork, parent and child each continue from `cursor`, independently.
    """

    def __init__(self, path: StrPath, match: str | None, cursor: str | None) -> None:
        self._path, self._match = Path(os.fsdecode(path)).absolute(), match
        self.cursor = cursor or ""
        """Resumes after the last event that was returned. It also advances past changes that do not match."""
        self._start_process()

    def __enter__(self) -> Watch:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Event:
        event = None if self._stderr.closed else self.read_event()
        if event is None:
            raise StopIteration
        return event

    def read_event(self, timeout: float | None = None) -> Event | None:
        """Returns the next event, or None after timeout seconds."""
        if self._stderr.closed:
            raise OSError(errno.EBADF, "the watch is closed", self._path)
        if self._owner != os.getpid():
            self.close()
            self._start_process()
        deadline = None if timeout is None else time.monotonic() + timeout
        while report := self._read_report(deadline):
            self.cursor = report["cursor"] or self.cursor
            if report["type"] != "checkpoint":
                return _decode_event(report)
        return None

    def close(self) -> None:
        if self._owner == os.getpid():
            self._process.kill()
            self._process.wait()
        self._resources.close()

    def _start_process(self) -> None:
        flags = [f"--{name}={value}" for name, value in (("match", self._match), ("cursor", self.cursor)) if value]
        with contextlib.ExitStack() as resources:
            self._stderr = resources.enter_context(tempfile.TemporaryFile())
            self._process = start_command(["watch", "--json", *flags, "--", self._path], subprocess.DEVNULL, subprocess.PIPE, self._stderr)
            assert self._process.stdout is not None
            self._descriptor = resources.enter_context(self._process.stdout).fileno()
            self._resources = resources.pop_all()
        self._owner, self._buffer = os.getpid(), bytearray()
        try:
            self.cursor = self._read_report(None)["cursor"]  # The first is a checkpoint.
        except BaseException:
            self.close()
            raise

    def _read_report(self, deadline: float | None) -> Any:
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        while (end := self._buffer.find(b"\n")) < 0:
            if not poller.poll(None if deadline is None else max(deadline - time.monotonic(), 0) * 1000):
                return None
            data = os.read(self._descriptor, _READ_SIZE)
            if not data:
                error = find_error(self._stderr, self._process.wait(), self._path)
                error = error or OSError(errno.EIO, "shotfs watch has exited", self._path)
                raise CursorExpiredError(error.errno, error.strerror, self._path) if error.errno == errno.ESTALE else error
            self._buffer += data
        report = json.loads(self._buffer[:end])
        del self._buffer[: end + 1]
        return report


def watch(path: StrPath, *, match: str | None = None, cursor: str | None = None) -> Watch:
    """Follows the changes under path in causal order: those after cursor, or else those after this call has returned."""
    return Watch(path, match, cursor)


def _decode_event(report: Any) -> Event:
    return Event(
        type=report["type"],
        path=report["path"],
        previous_path=report.get("previous_path"),
        is_directory=report.get("is_directory", False),
        version=report.get("version", 0),
        size=report.get("size", 0),
        site=report.get("site", ""),
        user=report.get("user"),
        machine=report.get("machine"),
        time=parse_time(report["time"]),
        cursor=report["cursor"],
    )
