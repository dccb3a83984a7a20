#!/usr/bin/env bash
# Usage: scripts/lint.sh [FILE...]
# Runs clang-format, clang-tidy, ruff, mypy, shellcheck, tsc and Biome on the given files, or on every file that Git
# does not ignore. It changes no source file.
# CMAKE_BUILD_PARALLEL_LEVEL overrides the number of clang-tidy processes.
set -euo pipefail
repository_directory=$(realpath "$(dirname "$0")/..")
files=$( (($# == 0)) || realpath --canonicalize-existing --relative-to="$repository_directory" -- "$@")
cd "$repository_directory"
source scripts/setup.sh

install_packages build test lint
install_node
install_python_packages
files=${files:-$(git ls-files --cached --others --exclude-standard)}
exit_status=0

# Usage: check_files PATTERN [XARGS_OPTION...] COMMAND...
# Runs COMMAND on the files that match the extended regular expression PATTERN, and records a failure in exit_status.
check_files() {
  local matching_files
  matching_files=$(grep --extended-regexp "$1" <<<"$files") || return 0
  xargs --delimiter='\n' "${@:2}" <<<"$matching_files" 2>&1 | sed '/^[0-9]* warnings\? generated\.$/d' || exit_status=1
}

# clang-tidy needs the headers that protoc generates, and a compilation database without the precompiled headers of
# g++, which it cannot read.
generate_compiler_inputs() {
  local headers
  cmake --preset lint --log-level=WARNING >/dev/null
  mapfile -t headers < <(ninja -C build/lint -t targets all | sed -n 's/^\(generated.*\.pb\.h\):.*/\1/p')
  ninja -C build/lint "${headers[@]}" >/dev/null
}

check_files '\.sh$|^\.ci/run$' shellcheck --external-sources
check_files '\.py$' "$VENV_DIRECTORY/bin/ruff" format --quiet --diff
check_files '\.py$' "$VENV_DIRECTORY/bin/ruff" check --quiet
check_files '^(benchmarks|clients|scripts|tools)/.*\.py$' "$VENV_DIRECTORY/bin/mypy" --no-error-summary
check_files '\.(cpp|h)$' clang-format-19 --dry-run --Werror
if grep --quiet '^console/' <<<"$files"; then
  run_with_build_lock cmake --preset release --log-level=WARNING >/dev/null
  run_with_build_lock cmake --build --preset release --target console_packages >/dev/null
  npm --prefix console --silent run lint || exit_status=1
fi
if grep --quiet '\.cpp$' <<<"$files"; then
  generate_compiler_inputs
  check_files '\.cpp$' "$VENV_DIRECTORY/bin/python" scripts/cached_clang_tidy.py build/lint \
    "${CMAKE_BUILD_PARALLEL_LEVEL:-$(get_job_count)}"
fi
exit "$exit_status"
