"""Tests against a dev cluster, whose mounts are in $SHOTFS_TEST_MOUNTS. test/python starts it."""

import errno
import os
import signal
import tempfile
import unittest
from datetime import datetime, timedelta, timezone
from pathlib import Path
from unittest import mock

import shotfs

FRAME_SIZE = 200_000
EVENT_TIMEOUT = 60


class ClusterTest(unittest.TestCase):
    def setUp(self):
        mounts = Path(os.environ["SHOTFS_TEST_MOUNTS"])
        self.name = self.id().rpartition(".")[2]
        self.lon, self.mum = mounts / "lon" / self.name, mounts / "mum" / self.name
        self.lon.mkdir()
        shotfs.sync(self.mum)

    def assert_errno(self, expected, function, *arguments, **keywords):
        with self.assertRaises(OSError) as caught:
            function(*arguments, **keywords)
        self.assertEqual(expected, caught.exception.errno, caught.exception)

    def run_in_fork(self, function):
        child = os.fork()
        if child == 0:
            exit_code = 1
            try:
                function()
                exit_code = 0
            finally:
                os._exit(exit_code)
        self.assertEqual(0, os.waitpid(child, 0)[1])

    def test_published_manifest_is_read_at_another_site(self):
        shotfs.publish(self.lon / "v1" / "-manifest é.json", "é")
        shotfs.sync(self.mum)
        self.assertEqual(["-manifest é.json"], os.listdir(self.mum / "v1"))
        self.assertEqual("é".encode(), (self.mum / "v1" / "-manifest é.json").read_bytes())
        self.assertEqual("lon", shotfs.where(self.mum / "v1" / "-manifest é.json").owner)

    def test_interrupted_publish_keeps_the_previous_manifest(self):
        shotfs.publish(self.lon / "manifest", b"old")
        with mock.patch("os.fsync", side_effect=KeyboardInterrupt), self.assertRaises(KeyboardInterrupt):
            shotfs.publish(self.lon / "manifest", b"new")
        self.assertEqual({"manifest": b"old"}, {path.name: path.read_bytes() for path in self.lon.iterdir()})

    def test_errors_have_their_errno(self):
        for function in shotfs.sync, shotfs.where, shotfs.locate, shotfs.prefetch, shotfs.get_quota, shotfs.list_snapshots:
            with self.subTest(function.__name__):
                self.assert_errno(errno.ENOENT, function, self.lon / "absent")
                self.assert_errno(errno.EINVAL, function, tempfile.gettempdir())
        self.assert_errno(errno.EINVAL, shotfs.prefetch, self.lon, site="nowhere")
        self.assert_errno(errno.EINVAL, shotfs.watch, self.lon, cursor="not a cursor")
        with mock.patch.dict(os.environ, SHOTFS_COMMAND="/absent"):
            self.assert_errno(errno.ENOENT, shotfs.sync, self.lon)

    def test_errors_are_raised_while_sigchld_is_ignored(self):
        def commit_after_conflict():
            with shotfs.stage(self.lon / "tree"):
                (self.mum / "tree").mkdir()

        self.addCleanup(signal.signal, signal.SIGCHLD, signal.signal(signal.SIGCHLD, signal.SIG_IGN))
        shotfs.sync(self.lon)
        self.assert_errno(errno.ENOENT, shotfs.sync, self.lon / "absent")
        self.assert_errno(errno.EEXIST, commit_after_conflict)

    def test_prefetch_completes_a_site(self):
        names = [b"a.1001.exr", b"a.1002.exr", b" line\nbreak \xff"]
        for name in names:
            (self.lon / os.fsdecode(name)).write_bytes(os.urandom(FRAME_SIZE))
        inputs = [self.lon / "a.####.exr", os.fsencode(self.lon) + b"/" + names[2]]
        locality = shotfs.locate([*inputs, self.lon / "absent"], allow_unresolved=True)
        self.assertEqual([errno.ENOENT], [path.errno for path in locality.unresolved])
        self.assertEqual(0, locality.sites[0].missing_bytes)
        slowest = locality.sites[-1]
        self.assertGreater(slowest.missing_bytes, 0)
        self.assertEqual(shotfs.Usage(3, 3 * FRAME_SIZE), shotfs.prefetch(inputs, site=slowest.name, pin=timedelta(minutes=1)))
        self.assertIn(shotfs.SiteLocality(slowest.name, 0, 0, None), shotfs.locate(inputs).sites)

    def test_watch_resumes_from_its_cursor_and_in_a_fork(self):
        def require_next(feed, name):
            event = feed.read_event(EVENT_TIMEOUT)
            self.assertEqual(("saved", f"/{self.name}/{name}", "lon"), (event.type, event.path, event.site))
            self.assertLess(abs(datetime.now(timezone.utc) - event.time), timedelta(hours=1))

        def read_in_child():
            with feed:
                require_next(feed, "second.json")

        with shotfs.watch(self.mum, match="*.json") as feed:
            self.assertIsNone(feed.read_event(0))
            for name in "first.json", "other.txt", "second.json":
                (self.lon / name).write_text(name)
            require_next(feed, "first.json")
            cursor = feed.cursor
            self.run_in_fork(read_in_child)
            require_next(feed, "second.json")
            (self.lon / "third.json").write_text("after the child has closed its watch")
            require_next(feed, "third.json")
        self.assertEqual([], list(feed))
        with shotfs.watch(self.mum, match="*.json", cursor=cursor) as feed:
            require_next(feed, "second.json")

    def test_staged_tree_appears_when_its_block_ends(self):
        transaction = shotfs.stage(self.lon / "tree")
        with transaction as tree:
            (tree / "file").write_text("content")
            self.run_in_fork(lambda: transaction.__exit__(None, None, None))
            shotfs.sync(self.mum)
            self.assertEqual([], os.listdir(self.mum))
        shotfs.sync(self.mum)
        self.assertEqual("content", (self.mum / "tree" / "file").read_text())
        self.assert_errno(errno.EEXIST, shotfs.stage(self.lon / "tree").__enter__)

    def test_exception_discards_a_staged_tree(self):
        with self.assertRaises(ZeroDivisionError), shotfs.stage(self.lon / "tree") as tree:
            (tree / "file").write_text("content")
            raise ZeroDivisionError
        self.assertEqual([], os.listdir(self.lon))

    def test_snapshot_keeps_a_replaced_version(self):
        (self.lon / "file").write_text("old")
        snapshot = shotfs.create_snapshot(self.lon, "-before")
        (self.lon / "file").write_text("new")
        self.assertEqual("old", (snapshot.path / "file").read_text())
        self.assert_errno(errno.EEXIST, shotfs.create_snapshot, self.lon, "-before")
        self.assertEqual([snapshot], shotfs.list_snapshots(self.lon))
        shotfs.delete_snapshot(self.lon, "-before")
        self.assertEqual([], shotfs.list_snapshots(self.lon))
        keep_until = datetime.now(timezone.utc) + timedelta(hours=1)
        self.assertEqual(keep_until, shotfs.create_snapshot(self.lon, "delivery", keep_until=keep_until).keep_until)
        self.assertRaises(PermissionError, shotfs.delete_snapshot, self.lon, "delivery")

    def test_quota_limits_a_tree_until_its_versions_are_purged(self):
        quota = shotfs.set_quota(self.lon, byte_limit=5 * FRAME_SIZE // 2, file_limit=None)
        self.assertEqual((5 * FRAME_SIZE // 2, None), (quota.byte_limit, quota.file_limit))
        for _ in range(2):
            (self.lon / "frame").write_bytes(os.urandom(FRAME_SIZE))
        self.assertEqual(2 * FRAME_SIZE, shotfs.get_quota(self.lon).used.byte_count)
        self.assert_errno(errno.EDQUOT, shotfs.publish, self.lon / "excess", os.urandom(FRAME_SIZE))
        self.assertEqual(FRAME_SIZE, shotfs.purge_versions(self.lon).byte_count)
        shotfs.publish(self.lon / "second", os.urandom(FRAME_SIZE))
