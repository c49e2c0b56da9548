"""The programs of earlier releases, which scripts/build-release makes."""

import pytest

from harness import REPOSITORY_DIRECTORY

# Release 0.6, from which members and relays upgrade.
PREVIOUS_RELEASE_DIRECTORY = REPOSITORY_DIRECTORY / "build/releases/fc0aa6b60c5c/build/release"
PREVIOUS_PROGRAM = str(PREVIOUS_RELEASE_DIRECTORY / "bin/clustermapd")
PREVIOUS_DRIVER = PREVIOUS_RELEASE_DIRECTORY / "bin/client-driver"
PREVIOUS_CLUSTERMAPCTL = PREVIOUS_RELEASE_DIRECTORY / "bin/clustermapctl"

# Release 0.5, the oldest whose agents and libraries are served.
RELEASE_DIRECTORY = REPOSITORY_DIRECTORY / "build/releases/f3c43af18c7a/build/release"
OLD_PROGRAM = str(RELEASE_DIRECTORY / "bin/clustermapd")
OLD_DRIVER = RELEASE_DIRECTORY / "bin/client-driver"

requires_release = pytest.mark.skipif(
    not (PREVIOUS_RELEASE_DIRECTORY.exists() and RELEASE_DIRECTORY.exists()), reason="run scripts/build-release"
)
