"""Operations on one file or tree."""

from __future__ import annotations

import contextlib
import os
import uuid
from dataclasses import dataclass

from ._command import StrPath, run_command


@dataclass(frozen=True)
class FileLocation:
    version: int
    owner: str
    instances: tuple[str, ...]  # The locations that hold the whole file.
    rules: tuple[str, ...]


def publish(path: StrPath, manifest: str | bytes) -> None:
    """Saves a manifest durably and in one step, creating its directory if necessary. Text is saved as UTF-8.

    Whoever reads it, at any site, also sees every file that this site showed before the call, or a newer version.
    """
    content = manifest.encode() if isinstance(manifest, str) else manifest
    directory = os.path.dirname(os.fsencode(path)) or b"."
    os.makedirs(directory, exist_ok=True)
    # Closing the manifest itself after an exception would save a part of it.
    temporary_path = os.path.join(directory, f".{uuid.uuid4().hex}.tmp".encode())
    try:
        with open(temporary_path, "xb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())  # Close saves nothing while another thread's fork has the descriptor.
        os.rename(temporary_path, path)
    except BaseException:
        with contextlib.suppress(OSError):
            os.unlink(temporary_path)
        raise


def sync(path: StrPath) -> None:
    """Returns once this site shows everything that was saved under path, at any site, before the call."""
    run_command(["sync", "--", path], path)


def where(path: StrPath) -> FileLocation:
    """Returns the current version of a file, its instances and the rules behind them."""
    report = run_command(["where", "--json", "--", path], path)
    instances = tuple(instance["location"] for instance in report["instances"])
    return FileLocation(report["version"], report["owner"], instances, tuple(report["rules"]))
