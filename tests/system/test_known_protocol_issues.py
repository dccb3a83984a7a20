"""Runs the disabled tests of tests/unit, each of which shows an open bug, and the seeds of former ones."""

import subprocess

import pytest

REASONS = {
    "PassesDoNotNeedTheKeptCausesOfOtherElements": "the kept causes of all areas are one blob",
    "OverloadedCoordinatorsShedFeeders": "shedding does not relieve a coordinator's main thread",
    "ElectionAfterASwitchingStormKeepsTheLimitOfOneFault": "the freeze cutoff and an election exceed 750 ms",
    "OverloadedHostsOfOneAreaCostNoSnapshot": "a range whose hosts are alive is never left out",
    "OverloadedStoresOfOneAreaCostNoSnapshot": "an area's manifest waits in the queues of its stores",
    "CorrectedSignOfAStatusIsApplied": "the retained report has the time of the logged one",
    "ChangeAfterAFrameHasLeftEndsItsHolds": "only the gateway ends a hold",
    "OneBufferedFrameDoesNotProlongAnOutage": "its time looks like that of a source during a clock step",
}
# Of the tests that are not in roles_test.
EXECUTABLE_NAMES = {
    "OverloadedHostsOfOneAreaCostNoSnapshot": "api_test",
    "OverloadedStoresOfOneAreaCostNoSnapshot": "api_test",
    "CorrectedSignOfAStatusIsApplied": "api_test",
    "ChangeAfterAFrameHasLeftEndsItsHolds": "api_test",
    "OneBufferedFrameDoesNotProlongAnOutage": "api_test",
}


def run_disabled_test(executable, name):
    if not executable.exists():
        pytest.skip(f"{executable} does not exist")
    command = [executable, "--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}"]
    process = subprocess.run(command, capture_output=True, text=True)
    if "1 test from 1 test suite ran" not in process.stdout:
        raise RuntimeError(f"the test did not run to its end: {process.stdout}{process.stderr}")
    assert process.returncode == 0, process.stdout


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
        for name, reason in REASONS.items()
    ],
)
def test_known_issue(gridse_binary, name):
    run_disabled_test(gridse_binary.with_name(EXECUTABLE_NAMES.get(name, "roles_test")), name)


def run_simulator(gridse_binary, *options):
    executable = gridse_binary.with_name("simulate")
    if not executable.exists():
        pytest.skip(f"{executable} does not exist")
    process = subprocess.run([executable, *options], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout


@pytest.mark.parametrize("seed", [8317, 10215])
def test_repeated_activation_after_a_switching_storm_is_acknowledged(gridse_binary, seed):
    run_simulator(gridse_binary, f"--seed={seed}")


@pytest.mark.parametrize("seed", [78039957, 81006219])
def test_status_shows_no_outdated_state_as_known(gridse_binary, seed):
    run_simulator(gridse_binary, "--telemetry", f"--seed={seed}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error bars omit the linearization between areas")
def test_error_bars_cover_a_barely_determined_flow_between_areas(gridse_binary):
    run_simulator(gridse_binary, "--areas", "--seed=214")
