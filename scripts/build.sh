#!/usr/bin/env bash
# Usage: scripts/build.sh [--with-tests]
# Installs missing dependencies and builds build/release/gridse. --with-tests adds the test executables and build/venv.
# CMAKE_BUILD_PARALLEL_LEVEL overrides the number of compiler processes.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/setup.sh

configure_options=()
case "$*" in
  "")
    install_packages build
    target=gridse
    [[ -f $BUILD_DIRECTORY/CMakeCache.txt ]] || configure_options=(-DBUILD_TESTING=OFF)
    ;;
  --with-tests)
    install_packages build test
    install_python_packages
    unpack_executable usr/sbin/mosquitto mosquitto
    unpack_executable usr/bin/promtool promtool prometheus
    build_go_program oauth2-proxy github.com/oauth2-proxy/oauth2-proxy/v7@v7.15.6
    target=all
    configure_options=(-DBUILD_TESTING=ON)
    ;;
  *)
    echo "Usage: scripts/build.sh [--with-tests]" >&2
    exit 2
    ;;
esac

install_node
unpack_executable usr/bin/etcd etcd-server
run_with_build_lock cmake --preset release --log-level=WARNING "${configure_options[@]}" >/dev/null
run_with_build_lock cmake --build --preset release --target "$target" \
  --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(get_job_count)}"
