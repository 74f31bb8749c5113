"""An inotify watch."""
import select, struct
from cluster import *
from names_helpers import check_errno, libc

IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_MOVED_TO, IN_DELETE, IN_DELETE_SELF, IN_MOVE_SELF, IN_ALL_EVENTS = 0x2, 0x4, 0x8, 0x80, 0x200, 0x400, 0x800, 0xFFF
EVENT_HEADER = struct.Struct("iIII")


class Watch:
    def __init__(self, path):
        self.descriptor = libc.inotify_init()
        check_errno(libc.inotify_add_watch(self.descriptor, path.encode(), IN_ALL_EVENTS))

    def read_events(self, timeout):
        """Yields the mask and name of each event, until none arrives for timeout seconds."""
        while select.select([self.descriptor], [], [], timeout)[0]:
            data = os.read(self.descriptor, 1 << 16)
            while data:
                _, mask, _, length = EVENT_HEADER.unpack_from(data)
                name, data = data[EVENT_HEADER.size:EVENT_HEADER.size + length], data[EVENT_HEADER.size + length:]
                yield mask, name.rstrip(b"\0").decode()

    def expect_events(self, missing_mask, cause, timeout=15):
        for mask, _ in self.read_events(timeout):
            missing_mask &= ~mask
            if not missing_mask:
                return
        raise Violation(f"no event {missing_mask:#x} arrived within {timeout} s of {cause}")
