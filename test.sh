#!/usr/bin/env bash
# Usage: ./test.sh [--stage=compute|wall-clock] [--reference-data=DIRECTORY] [PYTEST_OPTION...]
# Installs missing dependencies, builds everything, and runs both stages of the tests. The compute stage has the unit
# tests and the system tests that tolerate any load. The other has those with real deadlines, so it needs idle cores.
# Tests that read third-party data are skipped without --reference-data. Paths are relative to the repository root.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/setup.sh

# A test with the marker wall_clock can start a whole cluster.
readonly CORES_PER_WALL_CLOCK_WORKER=3
readonly NO_TEST_SELECTED_STATUS=5

stages=(compute wall-clock)
if [[ ${1:-} == --stage=* ]]; then
  stages=("${1#--stage=}")
  shift
fi

# The options can select the tests of only one stage.
run_pytest() {
  OPENBLAS_NUM_THREADS=1 "$VENV_DIRECTORY/bin/pytest" --dist=loadfile "$@" || (($? == NO_TEST_SELECTED_STATUS))
}

scripts/build.sh --with-tests
exit_status=0
for stage in "${stages[@]}"; do
  case $stage in
    compute)
      ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(nproc)" --timeout 900 --output-on-failure --no-tests=error ||
        exit_status=1
      run_pytest --numprocesses=$((($(nproc) + 1) / 2)) -m "not wall_clock" "$@" || exit_status=1
      ;;
    wall-clock)
      run_pytest --numprocesses=$(($(nproc) / CORES_PER_WALL_CLOCK_WORKER)) -m wall_clock "$@" || exit_status=1
      ;;
    *)
      echo "--stage: expected compute or wall-clock, got $stage" >&2
      exit 2
      ;;
  esac
done
exit "$exit_status"
