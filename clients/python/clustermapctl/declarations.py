"""The commands and reads that the module declares."""

import json
import os
from typing import Any


def read_declarations() -> Any:
    with open(os.path.join(os.path.dirname(__file__), "declarations.json"), encoding="utf-8") as file:
        return json.load(file)
