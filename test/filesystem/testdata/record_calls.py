"""Further calls of descriptor_agent.py. A record has RECORD_SIZE bytes, and repeats the eight digits of its value. That of value 0 is a hole."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct

RECORD_SIZE = 5000
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p  # Python's own mmap keeps a descriptor, whose close would release fcntl locks.
mappings = {}  # The address and length for each descriptor.


def encode_record(value):
    return b"%08d" % value * (RECORD_SIZE // 8) if value else bytes(RECORD_SIZE)


def read_record(descriptor, index):
    data = os.pread(descriptor, RECORD_SIZE, index * RECORD_SIZE).ljust(RECORD_SIZE, b"\0")
    value = int(data[:8]) if data[:8].isdigit() else 0
    return value if data == encode_record(value) else -errno.EBADMSG


def store_record(descriptor, index, value):
    if descriptor not in mappings:
        length = os.fstat(descriptor).st_size
        address = libc.mmap(None, ctypes.c_size_t(length), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        mappings[descriptor] = address, length
    ctypes.memmove(mappings[descriptor][0] + index * RECORD_SIZE, encode_record(value), RECORD_SIZE)


def close_mapped(descriptor):
    if descriptor in mappings:
        address, length = mappings.pop(descriptor)
        libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(length))
    os.close(descriptor)


def copy_record(descriptor, index, value, source):
    """Record N of source has the value N."""
    count = 0
    while count < RECORD_SIZE:
        count += os.copy_file_range(source, descriptor, RECORD_SIZE - count, value * RECORD_SIZE + count, index * RECORD_SIZE + count)


def lock_records(descriptor, command, lock_type, index, count):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, index * RECORD_SIZE, count * RECORD_SIZE, 0))


INTEGER_CALLS = {
    "read_record": read_record,
    "write_record": lambda descriptor, index, value: os.pwrite(descriptor, encode_record(value), index * RECORD_SIZE),
    "append_record": lambda descriptor, value: os.write(descriptor, encode_record(value)),
    "store_record": store_record,
    "copy_record": copy_record,
    "lock_records": lock_records,
    "resize": lambda descriptor, count: os.ftruncate(descriptor, count * RECORD_SIZE),
    "close_mapped": close_mapped,
    "flock": fcntl.flock,
    "fsync": os.fsync,
}
CALLS = {name: lambda *numbers, call=call: call(*map(int, numbers)) for name, call in INTEGER_CALLS.items()}
