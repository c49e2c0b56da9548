"""The release and the symbol versions of libclustermap."""

import ctypes
import subprocess

from clustermap import __version__
from harness.cluster import LIBRARY_FILE


def test_library_names_its_release():
    library = ctypes.CDLL(LIBRARY_FILE)
    library.clustermap_get_version.restype = ctypes.c_char_p
    assert library.clustermap_get_version().decode() == __version__


def test_every_exported_symbol_has_a_version():
    command = ["nm", "--dynamic", "--defined-only", "--format=just-symbols", LIBRARY_FILE]
    symbols = subprocess.check_output(command, text=True).split()
    assert "clustermap_open@@CLUSTERMAP_0.6" in symbols
    assert [symbol for symbol in symbols if "@@CLUSTERMAP_" not in symbol] == []
