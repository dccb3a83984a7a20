#!/usr/bin/env bash
# Usage: scripts/package.sh
# Installs missing dependencies and builds build/release/gridse_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/setup.sh

scripts/build.sh
cpack --config "$BUILD_DIRECTORY/CPackConfig.cmake" -B "$BUILD_DIRECTORY"
