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
  --telemetry PORT    feed the cluster only through C37.118 and MQTT, on ports from PORT upward; needs the mosquitto
                      that `scripts/build.sh --with-tests` unpacks
  --kill-gateway-every SECONDS
                      send SIGKILL to the two gateways in turn
  --activate-every SECONDS
                      with --telemetry: activate the point map again, this long after the previous activation
  Other options are those of `gridse replay`, such as --scale 2, --frames json or --summary FILE.
USAGE
}

gridse=${GRIDSE:-$(dirname "$0")/../build/release/gridse}
snapshot_count=300
switching_interval=5
network_options=(--preset cuvara)
cluster_options=()
replay_options=()
generate_options=()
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
    --telemetry) telemetry_port=${1?$option requires a value} && shift ;;
    --kill-gateway-every) kill_interval_s=${1?$option requires a value} && shift ;;
    --activate-every) activation_interval_s=${1?$option requires a value} && shift ;;
    --period-ms | --workers | --base-port) cluster_options+=("$option" "${1?$option requires a value}") && shift ;;
    --seed | --scale | --metering | --meshing | --loading | --conditions | --severity)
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

kill_gateways() {
  local index=0 pid
  for ((elapsed_s = 1; ; elapsed_s++)); do
    sleep 1
    ((elapsed_s % kill_interval_s == 0)) || continue
    pid=$(sed -n "/\"gateway-$index\"/,/}/s/.*\"pid\": \([0-9]*\).*/\1/p" "$work_directory/cluster/cluster.json")
    echo "killing gateway-$index"
    kill -KILL "$pid"
    index=$((1 - index))
  done
}

activate_point_maps() {
  trap 'jobs -pr | xargs -r kill; exit' TERM
  for ((elapsed_s = 1; ; elapsed_s++)); do
    sleep 1
    ((elapsed_s % activation_interval_s == 0)) || continue
    "$gridse" points activate "$work_directory/telemetry.toml" --cluster "$work_directory/cluster/cluster.json" &
    wait $!
  done
}

if [[ -v telemetry_port ]]; then
  generate_options=(--telemetry --telemetry-port "$telemetry_port")
  cluster_options+=(--telemetry "$work_directory/telemetry.toml")
  replay_options+=(--telemetry "$work_directory/telemetry.toml")
  printf '%s\n' "listener $telemetry_port 127.0.0.1" "allow_anonymous true" "set_tcp_nodelay true" "log_type none" \
    >"$work_directory/mosquitto.conf"
  "$(dirname "$gridse")/libexec/mosquitto" -c "$work_directory/mosquitto.conf" &
fi

"$gridse" generate "${network_options[@]}" "${generate_options[@]}" --snapshots 0 --output "$work_directory"
"$gridse" up --network "$work_directory/input.json" --data-dir "$work_directory/cluster" "${cluster_options[@]}" \
  >"$work_directory/up.log" 2>&1 &
cluster_pid=$!
until [[ -f $work_directory/cluster/cluster.json ]]; do
  kill -0 "$cluster_pid" 2>/dev/null || exit 1
  sleep 0.1
done

if [[ -v kill_interval_s ]]; then kill_gateways & fi
if [[ -v activation_interval_s ]]; then activate_point_maps & fi
"$gridse" replay --cluster "$work_directory/cluster/cluster.json" "${network_options[@]}" \
  --snapshots "$snapshot_count" --switch-every "$switching_interval" "${replay_options[@]}"
