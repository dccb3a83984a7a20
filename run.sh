#!/usr/bin/env bash
# Usage: ./run.sh [OPTION...]
# Installs missing dependencies, builds gridse and runs the demo cluster. The options are those of `gridse up`.
set -euo pipefail
repository_directory=$(dirname "$0")

"$repository_directory/scripts/build.sh"
exec "$repository_directory/build/release/gridse" up --demo "$@"
