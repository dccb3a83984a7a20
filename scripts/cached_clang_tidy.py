"""Runs clang-tidy on the translation units of the given files, except those that have passed with equal inputs.

Usage, in the repository root: cached_clang_tidy.py BUILD_DIRECTORY JOB_COUNT FILE...
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

CLANG_TIDY = "clang-tidy-19"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gridse/clang-tidy"


@cache
def compute_file_digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def compute_cache_key(source: Path, command: str, tool_version: str) -> str:
    """Returns a key that is equal in all checkouts. It is empty if the preprocessor fails."""
    arguments = shlex.split(command)
    arguments = arguments[: arguments.index("-o")]
    process = subprocess.run([*arguments, "-M", source], capture_output=True, text=True, check=False)
    if process.returncode != 0:
        return ""
    _, *includes = shlex.split(process.stdout.replace("\\\n", " "))
    configurations = [path for parent in source.parents if (path := parent / ".clang-tidy").exists()]
    digests = [compute_file_digest(path) for path in (*map(Path, includes), *configurations)]
    description = json.dumps([tool_version, str(source), arguments, digests]).replace(str(Path.cwd()), "")
    return hashlib.sha256(description.encode()).hexdigest()


def check_file(build_directory: str, commands: dict[Path, str], tool_version: str, source: Path) -> bool:
    key = compute_cache_key(source, commands[source], tool_version)
    if key and (CACHE_DIRECTORY / key).exists():
        return True
    command = [CLANG_TIDY, "-p", build_directory, "--quiet", str(source)]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if process.returncode != 0:
        print(process.stdout, end="", flush=True)
    elif key:
        (CACHE_DIRECTORY / key).touch()
    return process.returncode == 0


def list_sources(unit: Path) -> set[Path]:
    """Returns `unit` and the source files that it includes, if it is a unity file."""
    names = re.findall(r'^#include "(.+\.cpp)"$', unit.read_text(), re.MULTILINE) if "unity" in unit.parts else []
    return {unit, *(Path(root, name).resolve() for name in names for root in ("src", "tests"))}


def main(build_directory: str, job_count: str, *sources: str) -> int:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    database = json.loads(Path(build_directory, "compile_commands.json").read_text())
    commands = {Path(entry["file"]).resolve(): entry["command"] for entry in database}
    tool_version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)
    paths = {Path(source).resolve() for source in sources}
    units = {unit: matches for unit in commands if (matches := paths & list_sources(unit))}
    if missing_paths := paths.difference(*units.values()):
        sys.exit(f"the compilation database has no entry for {min(missing_paths)}")
    largest_first = sorted(units, key=lambda unit: -len(list_sources(unit)))
    with ThreadPoolExecutor(int(job_count)) as executor:
        results = list(executor.map(partial(check_file, build_directory, commands, tool_version), largest_first))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
