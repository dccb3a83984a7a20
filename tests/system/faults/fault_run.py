"""Runs the promise checker against machines on this host, under random faults. Requires root.

cd tests/system && ../../build/venv/bin/python -m faults.fault_run OUTPUT_DIRECTORY [-- GENERATOR_OPTION...]
"""

import argparse
import contextlib
import itertools
import math
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from gridse_check.promises.checks.findings import Check
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.checks.summary import Summary, write_summary
from gridse_check.promises.workload.runner import GridOptions

from .deployment import PERIOD_MS, start_deployment
from .device_site import DeviceSite
from .fault_injector import MACHINE_FAULTS, NETWORK_FAULTS, FaultInjector
from .local_machines import CLIENT_HOST, SUBNET, LocalMachine, build_isolation_command

DEFAULT_BINARY = Path(__file__).resolve().parents[3] / "build/release/gridse"
DEFAULT_GENERATOR_OPTIONS = "--preset=cuvara", "--scale=0.02", "--snapshots=61", "--switch-every=2"
CALIBRATION_TIMEOUT_PERIODS = 600
AGGREGATE_INTERVAL_S = 10
BROKER_PORT = 7600
SERVER_SITES, WITNESS_SITE = ("north", "south"), "office"


def wait_until_calibrated(deployment, period_ms, is_load_running):
    deadline = time.monotonic() + CALIBRATION_TIMEOUT_PERIODS * period_ms / 1000
    while not deployment.is_calibrated():
        assert is_load_running(), "the load has ended before the first calibration"
        assert time.monotonic() < deadline, f"no calibration after {CALIBRATION_TIMEOUT_PERIODS} periods"
        time.sleep(1)


def replay_until_calibrated(deployment, generator_options, period_ms):
    """A calibration needs minutes without an activation and with a running coordinator, which the rounds never give."""
    options = [option for option in generator_options if not option.startswith(("--snapshots", "--switch-"))]
    command = [deployment.binary, "replay", "--cluster", deployment.cluster_file, *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until_calibrated(deployment, period_ms, lambda: replay.poll() is None)
        finally:
            replay.kill()
    # The replayer may have sent frames ahead, and the record must have every frame of its snapshots.
    time.sleep(3 * period_ms / 1000)


def assign_sites(arguments):
    """Returns each host's site or None. With sites, the last host is the witness."""
    hosts = [f"{SUBNET}.{index + 1}" for index in range(arguments.machines)]
    if not arguments.sites:
        return dict.fromkeys(hosts)
    return dict(zip(hosts[:-1], itertools.cycle(SERVER_SITES))) | {hosts[-1]: WITNESS_SITE}


def list_failure_groups(machines, site_by_host, tolerated_failures):
    """Returns the largest sets of machines whose common failure the cluster tolerates, or its sites."""
    sites = sorted(filter(None, set(site_by_host.values())))
    groups = [[machine for machine in machines if site_by_host[machine.host] == site] for site in sites]
    return groups or list(map(list, itertools.combinations(machines, tolerated_failures)))


def start_cluster(arguments, directory, device_site):
    hosts = [f"{host}@{site}" if site else host for host, site in assign_sites(arguments).items()]
    options = [
        f"--area-size={arguments.area_size}",
        f"--tolerated-failures={arguments.tolerated_failures}",
        f"--aggregate-interval={AGGREGATE_INTERVAL_S}s",
        *([f"--witness={hosts.pop()}"] if arguments.sites else []),
        *([f"--gateways={arguments.gateways}"] if arguments.gateways else []),
        *([f"--telemetry={device_site.config_path}"] if device_site else []),
    ]
    return start_deployment(
        arguments.gridse.resolve(),
        directory / "workload",
        directory / "deployment",
        init_options=options,
        period_ms=arguments.period_ms,
        hosts=hosts,
        create_machine=LocalMachine,
    )


def inject_faults(arguments, deployment, injector, schedule):
    """Returns the errors of the rounds. A failed recovery ends them, and the record is checked all the same."""
    faults = zip(itertools.cycle(MACHINE_FAULTS), itertools.cycle(NETWORK_FAULTS))
    try:
        deployment.wait_for_complete_estimate()
        if arguments.calibrate and arguments.telemetry:
            wait_until_calibrated(deployment, arguments.period_ms, lambda: not schedule.stop_event.is_set())
        for machine_fault, network_fault in itertools.islice(faults, arguments.rounds):
            assert not schedule.stop_event.is_set(), "a client of the workload has failed"
            if time.time() < arguments.end_time_s:
                injector.run_round(machine_fault, network_fault)
        injector.restart_all_machines()
    except AssertionError as error:
        traceback.print_exc()
        return [str(error)]
    return []


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for the workload, the logs and the record")
    parser.add_argument("generator_options", nargs="*", help=f"override {' '.join(DEFAULT_GENERATOR_OPTIONS)}")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--sites", action="store_true", help="two centres and a witness, each of which fails whole")
    parser.add_argument("--tolerated-failures", type=int, default=1, help="without sites, so many fail together")
    parser.add_argument("--gateways", type=int, help="as for `gridse init`")
    parser.add_argument("--telemetry", action="store_true", help="send the load by C37.118, MQTT, IEC 104 and DNP3")
    parser.add_argument("--rounds", type=int, default=36, help="each has 10 to 17 faults; 36 give every combination")
    parser.add_argument("--end-time-s", type=float, default=math.inf, help="begin no round after this Unix time")
    parser.add_argument("--poll-interval", type=float, default=GridOptions.poll_interval, help="as for the checker")
    parser.add_argument("--period-ms", type=int, default=PERIOD_MS)
    parser.add_argument("--area-size", type=int, default=40_000)
    parser.add_argument("--activate-every", type=int, default=20, metavar="N")
    parser.add_argument("--calibrate", action="store_true", help="inject no fault until the cluster has a calibration")
    parser.add_argument("--solve-every", type=int, default=1, metavar="N")
    parser.add_argument("--skip-contradicted", action="store_true", help="as for the checker")
    parser.add_argument("--jobs", type=int, help="processes that check estimates (default: one per core)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_intermixed_args()


def main():
    arguments = parse_arguments()
    if not arguments.is_isolated:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        os.execvp(
            "unshare", build_isolation_command(sys.executable, "-m", __spec__.name, "--is-isolated", *sys.argv[1:])
        )
    binary, directory = arguments.gridse.resolve(), arguments.output_directory.resolve()
    options = dict(option.partition("=")[::2] for option in (*DEFAULT_GENERATOR_OPTIONS, *arguments.generator_options))
    generator_options = [f"{name}={value}" if value else name for name, value in options.items()]
    subprocess.run([binary, "generate", *generator_options, "--output", directory / "workload"], check=True)
    with contextlib.ExitStack() as stack:
        device_site = None
        if arguments.telemetry:
            device_site = DeviceSite(binary, directory / "workload", arguments.period_ms, CLIENT_HOST, BROKER_PORT)
            stack.callback(device_site.close)
        deployment = stack.enter_context(start_cluster(arguments, directory, device_site))
        deployment.has_stream_outages = "--conditions" in options
        if arguments.calibrate and not device_site:
            replay_until_calibrated(deployment, generator_options, arguments.period_ms)
        groups = list_failure_groups(deployment.machines, assign_sites(arguments), arguments.tolerated_failures)
        injector = FaultInjector(deployment, groups, device_site, arguments.seed, arguments.period_ms)
        with deployment.run_workload(
            arguments.seed,
            activation_interval=arguments.activate_every,
            poll_interval=arguments.poll_interval,
            aggregate_interval_ms=1000 * AGGREGATE_INTERVAL_S,
            devices=device_site.devices if device_site else (),
        ) as schedule:
            errors = inject_faults(arguments, deployment, injector, schedule)
            print(f"{1000 * time.time():.0f} reading every outcome again", flush=True)
    print(f"{1000 * time.time():.0f} checking the record", flush=True)
    findings = check_record(
        deployment.record_path, arguments.jobs, arguments.solve_every, arguments.skip_contradicted, binary
    ).findings
    findings.coverage.update({f"faults: {kind}": count for kind, count in injector.counts.items()})
    for error in errors:
        findings.add_violation(Check.OUTCOMES, f"the cluster did not recover from a round: {error}")
    write_summary(Summary(findings, []), directory / "summary.json")
    print(findings.format_report())
    return 0 if findings.has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
