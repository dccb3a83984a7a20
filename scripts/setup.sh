# shellcheck shell=bash
# Installation functions for Debian 12 and 13. Each one does nothing when its result is already present.
# Source this file with the repository root as the working directory.

readonly BUILD_DIRECTORY=build/release
readonly VENV_DIRECTORY=build/venv
readonly MEMORY_PER_JOB_KIB=$((1500 * 1024))

run_apt_as_root() {
  local command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@")
  if ((EUID == 0)); then "${command[@]}"; else sudo "${command[@]}"; fi
}

# Usage: install_packages LIST...
# Installs the missing Debian packages of each scripts/packages/LIST.txt. A line "A | B" is satisfied by either package.
install_packages() {
  local list package names missing_packages=()
  for list in "$@"; do
    while read -r package; do
      IFS='| ' read -ra names <<<"$package"
      if [[ $(dpkg-query --show --showformat=' ${db:Status-Status}' "${names[@]}" 2>/dev/null) != *" installed"* ]]; then
        missing_packages+=("$package")
      fi
    done <"scripts/packages/$list.txt"
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing Debian packages: ${missing_packages[*]}" >&2
  run_apt_as_root update
  run_apt_as_root satisfy --no-install-recommends "${missing_packages[@]}" >&2
}

# Installs the console's build tools unless npm is on PATH: Debian's npm conflicts with other packages of Node.js.
install_node() {
  command -v npm >/dev/null || install_packages node
}

# Usage: download_package PACKAGE...
# Downloads the first available of the Debian packages into the working directory.
download_package() {
  apt-get -qq download "$1" || { (($# > 1)) && download_package "${@:2}"; }
}

# Usage: unpack_executable PATH PACKAGE...
# Unpacks one executable of the first available PACKAGE into the build directory. Installing the package would start a
# system service.
unpack_executable() {
  local path=$1 download_directory=$BUILD_DIRECTORY/$2-package
  [[ ! -x $BUILD_DIRECTORY/libexec/${path##*/} ]] || return 0
  echo "Unpacking ${path##*/} into $BUILD_DIRECTORY/libexec" >&2
  rm -rf "$download_directory"
  mkdir -p "$download_directory" "$BUILD_DIRECTORY/libexec"
  (
    cd "$download_directory" || exit
    # The first attempt fails if the package lists are missing or outdated.
    download_package "${@:2}" 2>/dev/null || { run_apt_as_root update && download_package "${@:2}"; }
    dpkg --extract ./*.deb .
  )
  mv "$download_directory/$path" "$BUILD_DIRECTORY/libexec/"
  rm -r "$download_directory"
}

# Usage: build_go_program NAME MODULE@VERSION
# Builds a test's optional peer into the build directory. It needs Go 1.26, which Debian 12 and 13 lack, so without that
# the test is skipped.
build_go_program() {
  [[ ! -x $BUILD_DIRECTORY/libexec/$1 ]] || return 0
  if ! dpkg --compare-versions "$(go env GOVERSION 2>/dev/null | sed 's/^go//')" ge 1.26; then
    echo "Omitting $1 and its test, because Go 1.26 or later is not on PATH" >&2
    return 0
  fi
  echo "Building $1 into $BUILD_DIRECTORY/libexec" >&2
  CGO_ENABLED=0 GOBIN=$PWD/$BUILD_DIRECTORY/libexec go install "$2" ||
    echo "Omitting $1 and its test, because go install $2 failed" >&2
}

# Creates the virtual environment with the pinned packages and this repository's packages in editable mode.
install_python_packages() {
  local requirements=scripts/packages/python.txt installed_requirements=$VENV_DIRECTORY/requirements.txt
  ! cmp --silent "$requirements" "$installed_requirements" || return 0
  echo "Installing Python packages into $VENV_DIRECTORY" >&2
  /usr/bin/python3 -m venv "$VENV_DIRECTORY"
  "$VENV_DIRECTORY/bin/pip" install --quiet --disable-pip-version-check --use-pep517 --requirement "$requirements" \
    --editable . --editable clients/python
  cp "$requirements" "$installed_requirements"
}

# Usage: run_with_build_lock COMMAND...
# Serializes the commands that write to BUILD_DIRECTORY, so that the linters and the tests can run concurrently.
run_with_build_lock() {
  flock --close . "$@"
}

# Prints the number of compiler processes that fit the cores, the available memory and the cgroup's memory limit.
get_job_count() {
  local core_count memory_kib limit_bytes job_count
  core_count=$(nproc)
  memory_kib=$(awk '$1 == "MemAvailable:" {print $2}' /proc/meminfo)
  limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes / 1024 < memory_kib)); then
    memory_kib=$((limit_bytes / 1024))
  fi
  job_count=$((memory_kib / MEMORY_PER_JOB_KIB))
  echo $((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))
}
