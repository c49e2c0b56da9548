"""The part of libclustermap's C interface (clustermap.h) that the subscriber uses."""

import ctypes
import functools
import os
from ctypes import POINTER, c_bool, c_char, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p

OK = 0
PENDING = 1
BUFFER_TOO_SMALL = 4
NO_DAEMON = 2**32 - 1
HASH_SIZE = 32
_MESSAGE_SIZE = 512
_MAX_POOL_SIZE = 32
_NAME_SIZE = 129


class Map(ctypes.Structure):
    _fields_ = [("internal", c_void_p * 2)]


class Options(ctypes.Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("config_file", c_char_p),
        ("client_name", c_char_p),
        ("daemon_id", c_uint32),
        ("sections", c_uint32),
        ("key_file", c_char_p),
        ("key_seed", c_char_p),
        ("instance_id", c_char_p),
        ("cache_directory", c_char_p),
        ("source_address", c_char_p),
        ("agent_socket", c_char_p),
        ("relays", POINTER(c_char_p)),
        ("relay_count", c_size_t),
        ("queues_updates", c_bool),
    ]


class Status(ctypes.Structure):
    _fields_ = [
        ("is_connected", c_bool),
        ("uses_agent", c_bool),
        ("is_stale", c_bool),
        ("is_denied", c_bool),
        ("error", c_int),
        ("error_count", c_uint64),
        ("error_epoch", c_uint64),
        ("error_message", c_char * _MESSAGE_SIZE),
        ("cache_error", c_char * _MESSAGE_SIZE),
        ("daemon_phase", c_int),
        ("daemon_message", c_char * _MESSAGE_SIZE),
    ]


class Location(ctypes.Structure):
    _fields_ = [
        ("pool_id", c_uint32),
        ("pg", c_uint32),
        ("primary", c_uint32),
        ("daemon_count", c_uint32),
        ("daemons", c_uint32 * _MAX_POOL_SIZE),
        ("up", c_uint32 * _MAX_POOL_SIZE),
    ]


class PgMapping(ctypes.Structure):
    _fields_ = [
        ("location", Location),
        ("acting_count", c_uint32),
        ("acting", c_uint32 * _MAX_POOL_SIZE),
        ("has_temporary_acting_set", c_bool),
    ]


class Locality(ctypes.Structure):
    _fields_ = [("host", c_char * _NAME_SIZE), ("rack", c_char * _NAME_SIZE), ("site", c_char * _NAME_SIZE)]


class ClientCredentials(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("instance_id", c_char_p), ("public_key", c_char_p), ("address", c_char_p)]


class Attachment(ctypes.Structure):
    _fields_ = [("pool_id", c_uint32), ("access", c_int), ("exclusive", c_bool), ("name", c_char * _NAME_SIZE)]


class Tombstone(ctypes.Structure):
    _fields_ = [("id", c_uint32), ("epoch", c_uint64), ("is_lost", c_bool)]


class PgId(ctypes.Structure):
    _fields_ = [("pool_id", c_uint32), ("pg", c_uint32)]


class PgInterval(ctypes.Structure):
    _fields_ = [
        ("pg_index", c_size_t),
        ("first_epoch", c_uint64),
        ("last_epoch", c_uint64),
        ("mapping", PgMapping),
        ("min_size", c_uint32),
        ("may_have_served_writes", c_bool),
    ]


PgVisitor = ctypes.CFUNCTYPE(None, c_void_p, c_uint32, c_uint32, c_int)
RecordVisitor = ctypes.CFUNCTYPE(None, c_void_p, c_void_p, c_size_t, c_void_p, c_size_t)


@functools.cache
def load_library() -> ctypes.CDLL:
    """Loads CLUSTERMAP_LIBRARY, by default the installed library. Pass structures and clients by reference."""
    library = ctypes.CDLL(os.environ.get("CLUSTERMAP_LIBRARY", "libclustermap.so.0"))
    library.clustermap_get_error_name.restype = c_char_p
    library.clustermap_get_epoch.restype = c_uint64
    library.clustermap_is_stale.restype = c_bool
    return library


def get_error_name(error: int) -> str:
    return str(load_library().clustermap_get_error_name(error).decode())


def get_error_message() -> str:
    buffer = ctypes.create_string_buffer(_MESSAGE_SIZE)
    load_library().clustermap_get_error_message(buffer, c_size_t(_MESSAGE_SIZE))
    return buffer.value.decode(errors="replace")
