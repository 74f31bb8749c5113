"""Read-only views of a tree."""

from __future__ import annotations

import os
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path, PurePosixPath
from typing import Any

from ._command import StrPath, parse_time, run_command


@dataclass(frozen=True)
class Snapshot:
    name: str
    path: Path  # At which this mount shows it.
    time: datetime
    keep_until: datetime | None
    is_scheduled: bool


def create_snapshot(directory: StrPath, name: str, *, keep_until: datetime | None = None) -> Snapshot:
    """Freezes a tree as every site has saved it. keep_until needs an administrator's key; without a time zone it is local time."""
    flags = [] if keep_until is None else [f"--keep-until={keep_until.astimezone().isoformat()}"]
    return _decode_snapshot(directory, run_command(["snapshot", "create", "--json", *flags, "--", directory, name], directory))


def delete_snapshot(directory: StrPath, name: str) -> None:
    run_command(["snapshot", "delete", "--json", "--", directory, name], directory)


def list_snapshots(directory: StrPath) -> list[Snapshot]:
    """Returns the oldest first."""
    report = run_command(["snapshot", "list", "--json", "--", directory], directory)
    return [_decode_snapshot(directory, snapshot) for snapshot in report["snapshots"]]


def _decode_snapshot(directory: StrPath, report: Any) -> Snapshot:
    return Snapshot(
        name=report["name"],
        path=Path(os.fsdecode(directory), PurePosixPath(report["path"]).parent.name, report["name"]),
        time=parse_time(report["time"]),
        keep_until=parse_time(report["keep_until"]) if "keep_until" in report else None,
        is_scheduled=report["scheduled"],
    )
