"""The limits and the usage of a tree."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

from ._command import StrPath, run_command
from ._locality import Usage, decode_usage


@dataclass(frozen=True)
class Quota:
    path: str  # From the root of the namespace.
    used: Usage  # What counts against the limits, retained versions included.
    retained: Usage
    byte_limit: int | None
    file_limit: int | None
    ancestors: tuple[Quota, ...]  # The quotas above the tree, the innermost first.


def get_quota(path: StrPath) -> Quota:
    return _decode_quota(run_command(["quota", "show", "--json", "--", path], path))


def set_quota(path: StrPath, *, byte_limit: int | None, file_limit: int | None) -> Quota:
    """Replaces both limits of a tree. None is no limit. It needs an administrator's key."""
    limits = [f"--{name}={'none' if limit is None else limit}" for name, limit in (("bytes", byte_limit), ("files", file_limit))]
    return _decode_quota(run_command(["quota", "set", "--json", *limits, "--", path], path))


def purge_versions(path: StrPath) -> Usage:
    """Expires the caller's retained versions in a tree, except those of snapshots, and returns what that has freed."""
    return decode_usage(run_command(["quota", "purge", "--json", "--", path], path)["freed"])


def _decode_quota(report: Any) -> Quota:
    return Quota(
        path=report["path"],
        used=decode_usage(report),
        retained=decode_usage(report["retained"]),
        byte_limit=report["byte_limit"] or None,
        file_limit=report["file_limit"] or None,
        ancestors=tuple(_decode_quota(ancestor) for ancestor in report.get("ancestors") or ()),
    )
