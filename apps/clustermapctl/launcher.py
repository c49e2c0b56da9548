#!/usr/bin/python3 -IS
"""Installed as PREFIX/bin/clustermapctl. Uses the packages of the same prefix, whatever the environment."""

import os
import sys

if __name__ == "__main__":
    prefix = os.path.dirname(os.path.dirname(os.path.realpath(__file__)))
    sys.path.append(os.path.join(prefix, "lib/python3/dist-packages"))
    from clustermapctl.main import main

    sys.exit(main())
