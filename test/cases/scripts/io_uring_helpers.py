"""Overwrites a file through an io_uring direct descriptor or, with --control, an ordinary one."""
from cluster import *
import ctypes, mmap, struct

OP_FSYNC, OP_OPENAT, OP_CLOSE, OP_WRITE, OP_RENAMEAT, OP_UNLINKAT, OP_MKDIRAT = 3, 18, 19, 23, 35, 36, 37
AT_FDCWD, IOSQE_FIXED_FILE = -100, 1


class Ring:
    """An io_uring with one slot for a direct descriptor. It runs one request at a time."""

    def __init__(self):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = self.call_kernel(425, 1, parameters)
        self.submission_offsets, self.completion_offsets = struct.unpack_from("7I", parameters, 40), struct.unpack_from("6I", parameters, 80)
        self.queues, self.entry = mmap.mmap(self.descriptor, 4096), mmap.mmap(self.descriptor, 64, offset=0x10000000)
        self.call_kernel(427, self.descriptor, 2, struct.pack("i", -1), 1)  # IORING_REGISTER_FILES
        self.request_count = 0

    @staticmethod
    def call_kernel(*arguments):
        result = ctypes.CDLL(None, use_errno=True).syscall(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
        if result < 0:
            raise RuntimeError(f"system call {arguments[0]} failed with errno {ctypes.get_errno()}")
        return result

    def run_request(self, opcode, descriptor=0, data=None, length=0, offset=0, operation_flags=0, entry_flags=0, file_index=0):
        buffer = ctypes.create_string_buffer(data or b"")
        address = ctypes.addressof(buffer) if data else 0
        self.entry[:] = struct.pack("BBHiQQIIQHHI16x", opcode, entry_flags, 0, descriptor, offset, address, length, operation_flags, 0, 0, 0, file_index)
        completion_offset = self.completion_offsets[5] + self.request_count % 2 * 16
        self.request_count += 1
        struct.pack_into("I", self.queues, self.submission_offsets[1], self.request_count)
        self.call_kernel(426, self.descriptor, 1, 0, 0, 0, 0)
        while struct.unpack_from("I", self.queues, self.completion_offsets[1])[0] != self.request_count:
            self.call_kernel(426, self.descriptor, 0, 1, 1, 0, 0)
        result = struct.unpack_from("i", self.queues, completion_offset + 8)[0]
        struct.pack_into("I", self.queues, self.completion_offsets[0], self.request_count)
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result


OLD_FRAME, NEW_FRAME = b"o" * 200_000, b"n" * 200_000
FILE_INDEX, ENTRY_FLAGS = (0, 0) if IS_CONTROL else (1, IOSQE_FIXED_FILE)


def start_overwrite(ring, path, data):
    descriptor = ring.run_request(OP_OPENAT, AT_FDCWD, path.encode(), operation_flags=os.O_WRONLY | os.O_TRUNC, file_index=FILE_INDEX)
    if ring.run_request(OP_WRITE, descriptor, data, len(data), entry_flags=ENTRY_FLAGS) != len(data):
        raise RuntimeError("short write")
    return descriptor
