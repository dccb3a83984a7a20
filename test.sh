#!/usr/bin/env bash
# Usage: ./test.sh [--reference-data=DIRECTORY] [PYTEST_OPTION...]
# Installs missing dependencies, builds everything, and runs the unit tests and the system tests.
# Tests that read third-party data are skipped without --reference-data. Paths are relative to the repository root.
set -euo pipefail
cd "$(dirname "$0")"
source scripts/setup.sh

# A system test can start a whole cluster, so each pytest worker gets several cores.
readonly CORES_PER_PYTEST_WORKER=4

scripts/build.sh --with-tests
ctest --test-dir "$BUILD_DIRECTORY" --parallel "$(nproc)" --timeout 900 --output-on-failure --no-tests=error
export OPENBLAS_NUM_THREADS=1
"$VENV_DIRECTORY/bin/pytest" --numprocesses=$(($(nproc) / CORES_PER_PYTEST_WORKER)) --dist=loadfile "$@"
