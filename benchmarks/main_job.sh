#!/usr/bin/env bash
set -euo pipefail

print_usage() {
  cat <<'USAGE'
Usage: benchmarks/main_job.sh [OPTION...]

Starts a local cluster in a temporary directory, replays the Cuvara preset, and prints the hit rate and waits last.
Run scripts/build.sh first, or set GRIDSE to another executable. TMPDIR selects the disk.

  --snapshots N       default 300
  --switch-every N    default 5
  --period-ms MS, --workers N, --base-port PORT
                      as in `gridse up`
  Other options are those of `gridse replay`, such as --scale 2, --frames json or --summary FILE.
USAGE
}

gridse=${GRIDSE:-$(dirname "$0")/../build/release/gridse}
snapshot_count=300
switching_interval=5
network_options=(--preset cuvara)
cluster_options=()
replay_options=()
while (($#)); do
  option=$1
  shift
  if [[ $option == --*=* ]]; then
    set -- "${option#*=}" "$@"
    option=${option%%=*}
  fi
  case $option in
    -h | --help) print_usage && exit ;;
    --snapshots) snapshot_count=${1?$option requires a value} && shift ;;
    --switch-every) switching_interval=${1?$option requires a value} && shift ;;
    --period-ms | --workers | --base-port) cluster_options+=("$option" "${1?$option requires a value}") && shift ;;
    --seed | --scale | --metering | --meshing | --loading)
      network_options+=("$option" "${1?$option requires a value}") && shift
      ;;
    *) replay_options+=("$option") ;;
  esac
done

work_directory=$(mktemp -d -t gridse-main-job.XXXXXX)
stop_cluster() {
  local exit_code=$?
  if ((exit_code != 0)) && [[ -f $work_directory/up.log ]]; then tail "$work_directory/up.log" >&2; fi
  for pid in $(jobs -pr); do kill "$pid"; done
  wait
  rm -rf "$work_directory"
}
trap stop_cluster EXIT

"$gridse" generate "${network_options[@]}" --snapshots 0 --output "$work_directory"
"$gridse" up --network "$work_directory/input.json" --data-dir "$work_directory/cluster" "${cluster_options[@]}" \
  >"$work_directory/up.log" 2>&1 &
cluster_pid=$!
until [[ -f $work_directory/cluster/cluster.json ]]; do
  kill -0 "$cluster_pid" 2>/dev/null || exit 1
  sleep 0.1
done

"$gridse" replay --cluster "$work_directory/cluster/cluster.json" "${network_options[@]}" \
  --snapshots "$snapshot_count" --switch-every "$switching_interval" "${replay_options[@]}"
