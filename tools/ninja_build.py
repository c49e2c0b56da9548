"""What a finished build of CMake and Ninja compiled, and from which files."""

import functools
import json
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]


@dataclass
class Compilation:
    source_file: Path
    object_name: str  # Relative to the build directory.
    arguments: list[str]  # The compiler, the flags, and `-o OBJECT -c SOURCE`.
    input_files: list[Path]  # The source and every header that it includes.

    @property
    def flags(self) -> list[str]:
        return self.arguments[1:-4]


def run_ninja_tool(build_directory: Path, *arguments: str) -> str:
    return subprocess.check_output(["ninja", "-t", *arguments], cwd=build_directory, text=True)


@functools.cache
def resolve_path(directory: Path, name: str) -> Path:
    return (directory / name).resolve()


def list_compilations(build_directory: Path) -> list[Compilation]:
    """Omits the objects that have not been built."""
    input_files: dict[str, list[Path]] = {}
    for block in run_ninja_tool(build_directory, "deps").strip().split("\n\n"):
        heading, *lines = block.splitlines()
        object_name = heading.partition(": #deps")[0]
        input_files[object_name] = [resolve_path(build_directory, line.strip()) for line in lines]
    compilations = []
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        arguments = shlex.split(entry["command"])
        if (object_name := arguments[-3]) in input_files:
            source_file = Path(entry["file"]).resolve()
            compilations.append(Compilation(source_file, object_name, arguments, input_files[object_name]))
    return compilations
