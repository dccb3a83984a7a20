#!/usr/bin/env bash
# Writes tests/fixtures/VERSION.tar.xz with the executable in build/release, or in GRIDSE.
# Run it before a release. Never replace the fixture of a version that has been released.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
PYTHONPATH=$root/tests/system exec "$root/build/venv/bin/python" -m cluster.release_fixture \
  "${GRIDSE:-$root/build/release/gridse}"
