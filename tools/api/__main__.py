"""Usage: python3 -m api DESCRIBE_MODULE. Rewrites each generated file that is out of date."""

import sys

from api.outputs import REPOSITORY_DIRECTORY, generate_files

for path, text in generate_files(sys.argv[1]).items():
    if not path.exists() or path.read_text() != text:
        path.write_text(text)
        print(f"wrote {path.relative_to(REPOSITORY_DIRECTORY)}")
