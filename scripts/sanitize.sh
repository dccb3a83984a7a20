#!/usr/bin/env bash
# Usage: scripts/sanitize.sh asan|tsan [compute|wall-clock]
# Builds that CMake preset, and runs both stages with it: the simulator and the unit tests, and a live cluster. Any report
# fails, also that of a node whose failure the cluster tolerates. Run scripts/build.sh --with-tests first.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/setup.sh

readonly SEED_COUNT=100
readonly SYSTEM_TESTS=(tests/system/cluster/test_{http_api,main_job}.py)

preset=${1:?expected the argument asan or tsan}
job_count=${CMAKE_BUILD_PARALLEL_LEVEL:-$(get_job_count)}
cmake --preset "$preset" --log-level=WARNING >/dev/null
cmake --build --preset "$preset" --parallel "$job_count"
ln -sfn "$PWD/$BUILD_DIRECTORY/libexec" "build/$preset/libexec"

report_directory=$PWD/build/$preset/reports
rm -rf "$report_directory"
mkdir "$report_directory"
trap 'if grep --recursive --no-filename "" "$report_directory" >&2; then exit 1; fi' EXIT
export ASAN_OPTIONS=log_path=$report_directory/asan:detect_stack_use_after_return=1:handle_abort=1
export UBSAN_OPTIONS=log_path=$report_directory/ubsan:print_stacktrace=1
export TSAN_OPTIONS=log_path=$report_directory/tsan
# This test of scaling takes 30 s without a sanitizer. The other tests of its suite run the same code on fewer buses.
export GTEST_FILTER=-AreasTest.TrafficPerNodeDoesNotGrowWithTheNetwork

# These run their roles on the one thread of a simulation. The live cluster runs the same code on several.
excluded_tests=()
[[ $preset != tsan ]] || excluded_tests=(--exclude-regex '^(alarms|api|roles)_test/')

if [[ ${2:-} != wall-clock ]]; then
  "build/$preset/simulate" --seeds "$SEED_COUNT" --threads "$job_count"
  ctest --test-dir "build/$preset" --parallel "$job_count" --timeout 1800 --output-on-failure --no-tests=error \
    --tests-regex '_test/' "${excluded_tests[@]}"
fi
if [[ ${2:-} != compute ]]; then
  OPENBLAS_NUM_THREADS=1 "$VENV_DIRECTORY/bin/pytest" --numprocesses=${#SYSTEM_TESTS[@]} --dist=loadfile \
    --gridse="build/$preset/gridse" "${SYSTEM_TESTS[@]}"
fi
