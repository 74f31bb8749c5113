"""Maps a file without keeping a descriptor, which Python's mmap would."""
import ctypes, fcntl, mmap, struct
from cluster import *

SIZE = 8192
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def map_and_close(path, mapping_count=1):
    with open(path, "r+b") as file:
        return [libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0) for _ in range(mapping_count)]


def lock_range(descriptor, offset, length):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, length, 0))
