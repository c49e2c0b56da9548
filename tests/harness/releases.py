"""The programs of the previous release, which scripts/build-release makes."""

import os
from pathlib import Path

import pytest

RELEASE_DIRECTORY = Path(os.environ.get("CLUSTERMAP_RELEASE_DIRECTORY", "")).absolute()
OLD_PROGRAM = str(RELEASE_DIRECTORY / "bin/clustermapd")
OLD_DRIVER = RELEASE_DIRECTORY / "bin/client-driver"
OLD_CLUSTERMAPCTL = RELEASE_DIRECTORY / "bin/clustermapctl"

requires_release = pytest.mark.skipif(
    "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="set CLUSTERMAP_RELEASE_DIRECTORY=$(scripts/build-release)"
)
