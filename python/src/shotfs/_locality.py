"""Where a job's inputs are, and bringing them to a site."""

from __future__ import annotations

import errno
import os
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from ._command import StrPath, run_command


@dataclass(frozen=True)
class Usage:
    file_count: int
    byte_count: int


@dataclass(frozen=True)
class SiteLocality:
    name: str
    missing_bytes: int | None  # None if the site did not answer.
    estimated_seconds: float | None  # None if there is a problem.
    problem: str | None


@dataclass(frozen=True)
class UnresolvedPath:
    path: str
    reason: str
    errno: int


@dataclass(frozen=True)
class Locality:
    total: Usage
    sites: tuple[SiteLocality, ...]  # The fastest first; those with a problem last.
    unresolved: tuple[UnresolvedPath, ...]


def decode_usage(report: Any) -> Usage:
    return Usage(report["files"], report["bytes"])


def locate(paths: StrPath | Iterable[StrPath], *, allow_unresolved: bool = False) -> Locality:
    """Returns what each site lacks of files, directories and frame patterns, and the time to fetch it.

    A path that is missing or denied raises its error, unless allow_unresolved is set.
    """
    report = run_command(["locate", "--json", "--files-from=-"], None, _encode_paths(paths))
    unresolved = _decode_unresolved(report, allow_unresolved)
    sites = (SiteLocality(site["name"], site["missing_bytes"], site["estimated_seconds"], site.get("problem")) for site in report["sites"])
    return Locality(decode_usage(report), tuple(sites), unresolved)


def prefetch(paths: StrPath | Iterable[StrPath], *, site: str | None = None, pin: timedelta | None = None) -> Usage:
    """Returns once site, by default the mount's, has the files. If some fail, it fetches the others and raises the first error."""
    arguments = ["prefetch", "--json", "--files-from=-"]
    if site is not None:
        arguments.append(f"--site={site}")
    if pin is not None:
        arguments.append(f"--pin={pin.total_seconds():f}s")
    report = run_command(arguments, None, _encode_paths(paths))
    _decode_unresolved(report, allow_unresolved=False)
    if report["problem_count"]:
        first = report["problems"][0] if report["problems"] else {"reason": "its name is hidden", "path": None}
        raise OSError(errno.EIO, f"{report['problem_count']} files were not fetched; the first: {first['reason']}", first["path"])
    return decode_usage(report)


def _encode_paths(paths: StrPath | Iterable[StrPath]) -> bytes:
    encoded = [os.fsencode(path) for path in ([paths] if isinstance(paths, (str, bytes, os.PathLike)) else paths)]
    if any(not path or b"\0" in path for path in encoded):
        raise OSError(errno.EINVAL, "a path is empty or contains NUL")
    return b"\0" + b"\0".join(encoded) + b"\0"  # The first path could resemble a byte order mark.


def _decode_unresolved(report: Any, allow_unresolved: bool) -> tuple[UnresolvedPath, ...]:
    unresolved = tuple(UnresolvedPath(entry["path"], entry["reason"], entry["errno"]) for entry in report.get("unresolved", ()))
    if unresolved and not allow_unresolved:
        raise OSError(unresolved[0].errno, f"{unresolved[0].reason} (the first of {len(unresolved)} unresolved paths)", unresolved[0].path)
    return unresolved
