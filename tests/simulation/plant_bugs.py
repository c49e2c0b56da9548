#!/usr/bin/python3
"""Plants one bug at a time in a test program of a finished build, and checks that the program then fails.

Each file in planted_bugs/ has a `command`, whose first word is a program in test-bin/, and a table of bugs. A bug
replaces the text `correct`, which `file` must contain exactly once, by `faulty`. It may have its own `command`.
"""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools"))

from ninja_build import REPOSITORY_DIRECTORY, Compilation, list_compilations, run_ninja_tool  # noqa: E402

BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build/release"
# A bug in a header recompiles dozens of objects.
COMPILER_COUNT_PER_BUG = 8
COMPILER_ENVIRONMENT = os.environ | {"CCACHE_BASEDIR": str(REPOSITORY_DIRECTORY), "CCACHE_NOHASHDIR": "1"}


@dataclass
class Bug:
    name: str
    command: list[str]
    file: str
    correct: str
    faulty: str


def load_bugs() -> list[Bug]:
    bugs = []
    for file in sorted(Path(__file__).with_name("planted_bugs").glob("*.toml")):
        table = tomllib.loads(file.read_text())
        for name, fields in table["bugs"].items():
            bugs.append(Bug(f"{file.stem}.{name}", **{"command": table["command"], **fields}))
    return bugs


def run_compiler(command: list[str]) -> None:
    subprocess.run(["ccache", *command], cwd=BUILD_DIRECTORY, env=COMPILER_ENVIRONMENT, check=True)


def build_faulty_program(bug: Bug, compilations: list[Compilation], output_directory: Path) -> Path:
    """Compiles only the objects that read `bug.file`. They precede the libraries at link time, and so replace them."""
    original_file = REPOSITORY_DIRECTORY / bug.file
    faulty_file = output_directory / bug.file
    faulty_file.parent.mkdir(parents=True, exist_ok=True)
    faulty_file.write_text(original_file.read_text().replace(bug.correct, bug.faulty))

    build_commands = run_ninja_tool(BUILD_DIRECTORY, "commands", f"test-bin/{bug.command[0]}")
    linker, *link_arguments = shlex.split(build_commands.splitlines()[-1].split(" && ")[1])
    compile_commands = []
    for index, compilation in enumerate(compilations):
        if original_file in compilation.input_files and f" -o {compilation.object_name} " in build_commands:
            source_file = faulty_file if compilation.source_file == original_file else compilation.source_file
            object_file = str(output_directory / f"{index}.o")
            flags = ["-iquote", str(output_directory / Path(bug.file).parts[0]), *compilation.flags, "-w"]
            compile_commands.append([compilation.arguments[0], *flags, "-c", str(source_file), "-o", object_file])
            link_arguments = [object_file, *(word for word in link_arguments if word != compilation.object_name)]
    with ThreadPoolExecutor(COMPILER_COUNT_PER_BUG) as executor:
        list(executor.map(run_compiler, compile_commands))
    program = output_directory / bug.command[0]
    link_arguments[link_arguments.index("-o") + 1] = str(program)
    subprocess.run([linker, *link_arguments], cwd=BUILD_DIRECTORY, check=True)
    return program


def describe_failure(process: "subprocess.CompletedProcess[str]") -> str:
    lines = [line for line in process.stdout.splitlines() if re.search("failed:|FAILED|violated", line)]
    return lines[0][:160] if lines else f"exit status {process.returncode}"


def check_bug(bug: Bug, compilations: list[Compilation]) -> bool:
    """Returns whether the program finds `bug`."""
    if (match_count := (REPOSITORY_DIRECTORY / bug.file).read_text().count(bug.correct)) != 1:
        print(f"{bug.name}: NOT PLANTED: {bug.file} contains {bug.correct!r} {match_count} times", flush=True)
        return False
    output_directory = BUILD_DIRECTORY / "planted" / bug.name
    shutil.rmtree(output_directory, ignore_errors=True)
    command = [str(build_faulty_program(bug, compilations, output_directory)), *bug.command[1:]]
    start_time = time.monotonic()
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", check=False)
    shutil.rmtree(output_directory)
    # A program ends with 1 after a failed check, or by a signal. Any other status is a usage error.
    is_found = process.returncode == 1 or process.returncode < 0
    verdict = describe_failure(process) if is_found else f"NOT FOUND: exit status {process.returncode}"
    print(f"{bug.name} ({time.monotonic() - start_time:.0f} s): {verdict}", flush=True)
    return is_found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", default=[""], help="of FILE_STEM.BUG_NAME; default: all bugs")
    parser.add_argument("--job-count", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    bugs = [bug for bug in load_bugs() if bug.name.startswith(tuple(options.prefixes))]
    if not bugs:
        parser.error(f"no bug's name starts with one of {options.prefixes}")
    compilations = list_compilations(BUILD_DIRECTORY)
    with ThreadPoolExecutor(options.job_count) as executor:
        results = list(executor.map(lambda bug: check_bug(bug, compilations), bugs))
    print(f"{sum(results)} of {len(results)} planted bugs were found")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
