"""Pipeline and scheduler interface to a mounted shotfs file system.

Read and write files with Python's own functions. The rest runs the `shotfs` command: the one that the environment variable
SHOTFS_COMMAND names, or else the one on PATH. Every failure is an OSError with an errno. The package has no
global state and no thread, so a process may fork at any time.
"""

from ._command import StrPath
from ._files import FileLocation, publish, sync, where
from ._locality import Locality, SiteLocality, UnresolvedPath, Usage, locate, prefetch
from ._quotas import Quota, get_quota, purge_versions, set_quota
from ._snapshots import Snapshot, create_snapshot, delete_snapshot, list_snapshots
from ._stage import stage
from ._watch import CursorExpiredError, Event, Watch, watch

__all__ = [
    "CursorExpiredError",
    "Event",
    "FileLocation",
    "Locality",
    "Quota",
    "SiteLocality",
    "Snapshot",
    "StrPath",
    "UnresolvedPath",
    "Usage",
    "Watch",
    "create_snapshot",
    "delete_snapshot",
    "get_quota",
    "list_snapshots",
    "locate",
    "prefetch",
    "publish",
    "purge_versions",
    "set_quota",
    "stage",
    "sync",
    "watch",
    "where",
]
