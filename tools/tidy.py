#!/usr/bin/python3
"""Runs clang-tidy on the sources of a finished build, except those that have passed with the same inputs.

The inputs of a source are the linter's version and configuration, its compiler command, and every file that the
compiler read. A pass is recorded under their hash, without the checkout's path, so that checkouts share the cache.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ninja_build import REPOSITORY_DIRECTORY, Compilation, list_compilations

CLANG_TIDY = "clang-tidy-19"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "clustermap/tidy"


@functools.cache
def hash_file(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


def find_pass_file(compilation: Compilation, linter_version: str) -> Path:
    input_files = [REPOSITORY_DIRECTORY / ".clang-tidy", *compilation.input_files]
    inputs = json.dumps([linter_version, compilation.arguments, [(str(file), hash_file(file)) for file in input_files]])
    return CACHE_DIRECTORY / hashlib.sha256(inputs.replace(str(REPOSITORY_DIRECTORY), "").encode()).hexdigest()


def check_source(compilation: Compilation, pass_file: Path, build_directory: Path) -> bool:
    command = [CLANG_TIDY, "--quiet", str(compilation.source_file), "--", *compilation.flags]
    process = subprocess.run(command, cwd=build_directory, capture_output=True, text=True, check=False)
    if process.returncode == 0:
        pass_file.touch()
    else:
        print(process.stdout, process.stderr, sep="", end="", flush=True)
    return process.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--job-count", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    build_directory = options.build_directory.resolve()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    linter_version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)
    checks = [
        (compilation, find_pass_file(compilation, linter_version))
        for compilation in list_compilations(build_directory)
        if compilation.source_file.suffix == ".cc" and not compilation.source_file.is_relative_to(build_directory)
    ]
    new_checks = [(compilation, pass_file) for compilation, pass_file in checks if not pass_file.exists()]
    with ThreadPoolExecutor(options.job_count) as executor:
        results = list(executor.map(lambda check: check_source(check[0], check[1], build_directory), new_checks))
    print(f"clang-tidy: {len(results)} of {len(checks)} sources have changed, and {results.count(False)} have findings")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
