"""The checker passes a correct run, and fails the same record after it is edited to show each kind of bug."""

import json
import math
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster.harness import SMALL_PRESET, wait_until
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.checks.subnetwork import compare_subnetwork
from gridse_check.promises.checks.summary import BusChecksum, merge_summaries, read_summary
from gridse_check.promises.checks.topology import TopologyLog
from gridse_check.promises.checks.values import add_deviations
from gridse_check.promises.checks.zones import BusValue, get_bus_values, get_feeder_ids
from gridse_check.promises.grid import Grid, Scope, read_grid
from gridse_check.promises.record import FINAL_READER, Kind, open_record
from gridse_check.reference.dataset import SENSORS, iterate_elements
from gridse_check.reference.error_model import ErrorModel, Tolerances
from gridse_check.reference.readings import ABSENT, ComplexReading, Scalar
from gridse_check.reference.weights import BUS_LEG, COLUMNS, NO_WEIGHT

from .deployment import CHECKER_PROCESS_COUNT, PERIOD_MS, start_deployment
from .record_editor import VALUE_COLUMNS, RecordEditor


def edit_records(*names):
    return pytest.mark.parametrize("editor", [f"{name}_record_path" for name in names], indirect=True)


in_modes_with_solve = edit_records("correct", "observed")
in_all_modes = edit_records("correct", "observed", "area")


def run_checker(*arguments):
    command = [sys.executable, "-m", "gridse_check.promises", *arguments, f"--jobs={CHECKER_PROCESS_COUNT}"]
    options = [] if arguments[0] == "observe-area" else ["--skip-contradicted"]
    return subprocess.run([*command, *options], capture_output=True, text=True)


def list_run_arguments(deployment, workload_directory):
    inputs = workload_directory / "input.json", f"--updates={workload_directory / 'updates.json'}"
    return (
        "run",
        *inputs,
        f"--cluster={deployment.cluster_file}",
        f"--record={deployment.record_path}",
        "--snapshots=16",
    )


@pytest.fixture(scope="module")
def correct_record_path(gridse_binary, workload_directory, tmp_path_factory):
    with start_deployment(gridse_binary, workload_directory, tmp_path_factory.mktemp("deployment")) as deployment:
        process = run_checker(*list_run_arguments(deployment, workload_directory))
        assert process.returncode == 0, process.stdout + process.stderr
        assert "File exists" in run_checker(*list_run_arguments(deployment, workload_directory)).stderr
    return deployment.record_path


@pytest.fixture(scope="module")
def observed_directory(gridse_binary, run_gridse, workload_directory, tmp_path_factory):
    """The records and summaries of one of the two substations and of both areas, beside a replay."""
    directory, snapshots = tmp_path_factory.mktemp("observed"), ("--snapshots=12", "--switch-every=1")
    run_gridse("generate", *SMALL_PRESET, *snapshots, "--part=1/2", "--output", directory)
    commands = {
        "scope": (
            "observe",
            directory / "input.json",
            *(f"--{key}={directory / key}.json" for key in ("updates", "scope")),
        ),
        **{f"area{area_id}": ("observe-area", str(area_id), snapshots[0]) for area_id in range(2)},
    }
    arguments = gridse_binary, workload_directory, tmp_path_factory.mktemp("deployment")
    with start_deployment(*arguments, init_options=["--area-size=400"]) as deployment:
        start_time = f"--start-time-ms={1000 * time.time() + 3000:.0f}"

        def run_observer(name):
            outputs = f"--record={directory / name}.sqlite", f"--summary={directory / name}.summary"
            return run_checker(*commands[name], f"--cluster={deployment.cluster_file}", *outputs, start_time)

        with deployment.start_replay(*snapshots, start_time), ThreadPoolExecutor(len(commands)) as pool:
            for process in pool.map(run_observer, commands):
                assert process.returncode == 0, process.stdout + process.stderr
    return directory


@pytest.fixture
def observed_record_path(observed_directory):
    return observed_directory / "scope.sqlite"


@pytest.fixture
def area_record_path(observed_directory):
    """The record of an area that has a zone with a bus of the other area."""
    paths = sorted(observed_directory.glob("area*.summary"))
    return next(path for path in paths if "another area" in path.read_text()).with_suffix(".sqlite")


@pytest.fixture
def editor(request, tmp_path):
    path = tmp_path / "edited.sqlite"
    shutil.copy(request.getfixturevalue(getattr(request, "param", "correct_record_path")), path)
    with open_record(path) as record:
        yield RecordEditor(path, record)


@pytest.fixture
def view_editor(correct_record_path, tmp_path):
    with open_record(path := shutil.copy(correct_record_path, tmp_path / "edited.sqlite")) as record:
        yield RecordEditor(path, record, keeps_views=True)


def get_bus_rows(estimate, bus_ids):
    buses = estimate["buses"]
    return {bus_id: {name: buses[name][buses["id"].index(bus_id)] for name in VALUE_COLUMNS} for bus_id in bus_ids}


def test_cluster_under_field_conditions_passes(gridse_binary, run_gridse, tmp_path):
    workload, options = tmp_path / "workload", ("--conditions=field", "--snapshots=12", "--switch-every=2")
    run_gridse("generate", *SMALL_PRESET, *options, "--output", workload)
    with start_deployment(gridse_binary, workload, tmp_path / "deployment") as deployment:
        process = run_checker(*list_run_arguments(deployment, workload))
    assert process.returncode == 0, process.stdout + process.stderr
    assert "compared, of an inexact model" in process.stdout


@pytest.fixture(scope="module")
def calibrated_directory(gridse_binary, run_gridse, tmp_path_factory):
    """The records of a scope and of the whole network, after a replay has calibrated the cluster."""
    directory, field = tmp_path_factory.mktemp("calibrated"), "--conditions=field"
    workload, part = directory / "workload", directory / "part"
    run_gridse("generate", *SMALL_PRESET, field, "--snapshots=12", "--switch-every=2", "--output", workload)
    run_gridse("generate", *SMALL_PRESET, field, "--snapshots=12", "--part=1/2", "--output", part)
    with start_deployment(gridse_binary, workload, directory / "deployment", period_ms=200) as deployment:
        with deployment.start_replay(field):
            wait_until(deployment.is_calibrated, "the cluster has a calibration")
        start_time = f"--start-time-ms={1000 * time.time() + 3000:.0f}"
        files = part / "input.json", *(f"--{key}={part / key}.json" for key in ("updates", "scope"))
        with deployment.start_replay(field, "--snapshots=12", start_time):
            options = f"--cluster={deployment.cluster_file}", f"--record={directory / 'scope.sqlite'}", start_time
            observer = run_checker("observe", *files, *options)
        for process in observer, run_checker(*list_run_arguments(deployment, workload)):
            assert process.returncode == 0, process.stdout + process.stderr
    deployment.record_path.rename(directory / "network.sqlite")
    return directory


@pytest.mark.parametrize("name", ["scope", "network"])
def test_estimate_with_another_calibration_than_its_version(calibrated_directory, tmp_path, name):
    path = shutil.copy(calibrated_directory / f"{name}.sqlite", tmp_path / "edited.sqlite")
    with open_record(path) as record:
        digest = record.add_body(b'{"branches": [], "sensors": [], "shunts": [], "buses": []}')
        record.execute_sql("UPDATE operations SET response_digest = ? WHERE kind = ?", digest, Kind.CALIBRATION)
    findings = check_record(path, CHECKER_PROCESS_COUNT, solve_interval=4).findings
    assert findings.violated_checks >= {Check.VOLTAGES, Check.WEIGHTS}


def test_suspect_estimate_that_a_change_was_too_late_for_is_solved(editor):
    def make_suspect(body):
        for zone in body.get("zones", []):
            zone["suspect"] = True

    def add_late_change(body):
        for change in body["changes"][-1:]:
            late_id = max(change["effective_snapshot_id"], editor.snapshot_id + PERIOD_MS)
            change = change | {"topology_version": change["topology_version"] + 1, "effective_snapshot_id": late_id}
            body["changes"].append(change | {"effective_time_ms": editor.snapshot_id, "update": {"line": []}})

    editor.edit_responses(make_suspect)
    pages = [read for read in editor.record.read_operations(Kind.TOPOLOGY_LOG) if read.is_ok]
    editor.edit_response(pages[-2], add_late_change)
    assert TopologyLog(editor.record).has_late_change(editor.snapshot_id)
    editor.set_bus_values(get_bus_rows(editor.earlier_estimate, editor.zone_bus_ids))
    assert Check.VOLTAGES in editor.find_violated_checks()


def test_recomputed_values_are_accepted(editor, case):
    """The control for the tests that replace the values with those of `gridse estimate` on wrong inputs."""
    editor.recompute_values(case, editor.build_dataset(editor.estimate["topology_version"]))
    assert editor.find_violated_checks() == set()


@in_modes_with_solve
def test_zone_from_another_snapshot(editor):
    editor.set_bus_values(get_bus_rows(editor.earlier_estimate, editor.zone_bus_ids))
    assert Check.VOLTAGES in editor.find_violated_checks()


@in_modes_with_solve
@pytest.mark.parametrize("name", ["u_pu", "u_angle"])
def test_zone_with_a_small_offset(editor, name):
    rows = get_bus_rows(editor.estimate, editor.zone_bus_ids)
    editor.set_bus_values({bus_id: {name: row[name] + 5e-4} for bus_id, row in rows.items()})
    assert Check.VOLTAGES in editor.find_violated_checks()


@edit_records("observed", "area")
def test_border_value_that_differs_outside_the_scope(editor):
    neighbors = editor.read_view(Kind.NEIGHBORS)
    rows = get_bus_rows(neighbors, neighbors["buses"]["id"])
    changes = {bus_id: {"u_pu": math.nextafter(row["u_pu"], 2)} for bus_id, row in rows.items()}
    editor.set_bus_values(changes, [Kind.NEIGHBORS])
    assert editor.find_violated_checks() == {Check.BORDERS}


@edit_records("observed")
@pytest.mark.parametrize("angle_offset", [0, math.pi])
def test_stale_scope_beside_fresh_neighbors_has_no_deviation(editor, angle_offset):
    """For at least one `angle_offset`, the angles of the neighbors are far from the flat start of the local solve."""
    grid, stale_node_ids = read_grid(editor.record), set(editor.estimate["buses"]["id"])
    neighbors = get_bus_values(editor.read_view(Kind.NEIGHBORS))
    values = {bus_id: value._replace(u_angle=value.u_angle + angle_offset) for bus_id, value in neighbors.items()}
    values |= dict.fromkeys(stale_node_ids, BusValue("stale", None, None, None))
    dataset = editor.build_dataset(editor.estimate["topology_version"]) | {component: [] for component in SENSORS}
    feeder_ids = get_feeder_ids(editor.estimate)
    model = ErrorModel(Tolerances(), feeder_by_node=feeder_ids, stale_node_ids=stale_node_ids, weights={})
    findings = Findings()
    add_deviations(str(editor.snapshot_id), compare_subnetwork(grid, dataset, model, values, set(), findings), findings)
    assert findings.coverage["estimates compared only with the local solve: a bus to be fixed has no value"] == 1
    assert findings.violations == []


@pytest.mark.parametrize("angle_error", [0, 0.01])
def test_section_without_phasor_supplied_from_outside_scope(angle_error):
    """Node 1 is outside the scope and has an angle of 1.3 rad. Without a load, the other nodes have the same angle."""
    line = {"from_status": 1, "to_status": 1, "r1": 0.2, "x1": 0.1, "c1": 0, "tan1": 0, "i_n": 200}
    data = {
        "node": [{"id": node_id, "u_rated": 20e3} for node_id in (1, 2, 3)],
        "line": [line | {"id": 10 + node_id, "from_node": node_id, "to_node": node_id + 1} for node_id in (1, 2)],
        "source": [],
        "sym_voltage_sensor": [{"id": 20, "measured_object": 3, "u_measured": 20e3, "u_sigma": 20}],
    }
    grid = Grid({"version": "1.0", "type": "input", "is_batch": False, "data": data}, Scope([11], ["default"], []))
    angles = {1: 1.3, 2: 1.3 + angle_error, 3: 1.3 + angle_error}
    values = {node_id: BusValue("estimated", 1, angle, 1e-4) for node_id, angle in angles.items()}
    weights = {(20, 0): NO_WEIGHT._replace(reading=ComplexReading(Scalar(1, 1e-6), ABSENT))}
    model = ErrorModel(Tolerances(), feeder_by_node={2: 11, 3: 11}, weights=weights)
    deviations = compare_subnetwork(grid, grid.dataset, model, values, set(), Findings())[Check.VOLTAGES]
    assert [item.quantity for item in deviations if not item.is_accepted] == (["angle"] if angle_error else [])


def test_values_from_another_topology_version(editor, case):
    dataset = editor.build_dataset(editor.earlier_estimate["topology_version"])
    editor.recompute_values(case, dataset)
    assert Check.VOLTAGES in editor.find_violated_checks()


@in_all_modes
def test_label_of_another_topology_version(editor):
    editor.edit_responses(lambda body: body.update(topology_version=body["topology_version"] - 1))
    assert Check.TOPOLOGY_VERSION in editor.find_violated_checks()


@in_modes_with_solve
def test_inputs_from_another_snapshot(editor):
    readings = editor.read_view(Kind.INPUTS, editor.earlier_estimate["snapshot_id"])["readings"]
    editor.edit_responses(lambda body: body.update(readings=readings), [Kind.INPUTS])
    assert Check.INPUTS in editor.find_violated_checks()


def test_zone_counted_twice(editor, case):
    """Counting readings twice is equivalent to dividing their standard deviations by the square root of 2."""
    dataset = editor.build_dataset(editor.estimate["topology_version"])
    readings = editor.read_view(Kind.INPUTS)["readings"]
    zone_by_sensor = dict(zip(readings["id"], readings["zone_id"], strict=True))
    for sensor in iterate_elements(dataset, *SENSORS):
        if zone_by_sensor.get(sensor["id"]) == editor.zone_id:
            sensor.update({name: value / math.sqrt(2) for name, value in sensor.items() if name.endswith("_sigma")})
    editor.recompute_values(case, dataset)
    assert Check.STANDARD_DEVIATIONS in editor.find_violated_checks()


@pytest.mark.parametrize("factor", [0.9, 1.1])
def test_one_wrong_sigma(editor, factor):
    """At the bus with the largest sigma, which is far from any transformer."""
    rows = get_bus_rows(editor.estimate, editor.zone_bus_ids)
    sigma, bus_id = max((row["u_sigma_pu"], bus_id) for bus_id, row in rows.items())
    editor.set_bus_values({bus_id: {"u_sigma_pu": factor * sigma}})
    assert editor.find_violated_checks() == {Check.STANDARD_DEVIATIONS}


MISSED_WIDENING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K618: the upper bound is too high")


@edit_records("observed")
@pytest.mark.parametrize("factor", [0.5, pytest.param(1.5, marks=MISSED_WIDENING), 100])
def test_one_wrong_sigma_in_a_scope(editor, factor):
    rows = get_bus_rows(editor.estimate, editor.zone_bus_ids)
    sigma, bus_id = max((row["u_sigma_pu"], bus_id) for bus_id, row in rows.items())
    editor.set_bus_values({bus_id: {"u_sigma_pu": factor * sigma}})
    assert editor.find_violated_checks() == {Check.STANDARD_DEVIATIONS}


@edit_records("observed")
def test_lower_limit_that_only_the_recomputation_of_one_area_has(editor):
    entry = dict(zip(COLUMNS, (editor.zone_bus_ids[0], BUS_LEG, 0, 0.01**2, 0, None, 0, 0), strict=True))

    def add_entry(body):
        for name, value in entry.items():
            body[name].append(value)

    editor.edit_responses(add_entry, [Kind.WEIGHTS])
    assert editor.find_violated_checks() == set()


@in_modes_with_solve
def test_weights_from_another_snapshot(editor):
    weights = editor.read_view(Kind.WEIGHTS, editor.earlier_estimate["snapshot_id"])
    editor.edit_responses(lambda body: body.update(weights), [Kind.WEIGHTS])
    assert Check.WEIGHTS in editor.find_violated_checks()


def test_determined_bus_that_is_labelled_inferred(editor):
    editor.set_bus_values({editor.zone_bus_ids[0]: {"status": "inferred"}})
    assert editor.find_violated_checks() == {Check.OBSERVABILITY}


@in_all_modes
def test_border_value_that_differs_in_the_last_bit(editor):
    buses = next(
        report["buses"]
        for report in editor.record.read_responses(Kind.ZONE, editor.snapshot_id)
        if any(report["buses"]["border"])
    )
    index = buses["border"].index(True)
    editor.set_bus_values({buses["id"][index]: {"u_pu": math.nextafter(buses["u_pu"][index], 2)}}, [Kind.ZONE])
    assert editor.find_violated_checks() == {Check.BORDERS}


@pytest.mark.parametrize("status", [404, 503, None])
@in_all_modes
def test_estimate_that_is_unreadable_after_recovery(editor, status):
    assert editor.get_final_read().client == FINAL_READER
    editor.edit_operation(editor.get_final_read(), status=status)
    assert editor.find_violated_checks() == {Check.DURABILITY}


@in_all_modes
def test_estimate_that_reads_back_with_other_bytes(editor):
    editor.edit_response(editor.get_final_read(), lambda body: None)
    assert Check.SAME_BYTES in editor.find_violated_checks()


@in_all_modes
def test_estimate_that_becomes_a_skip(editor):
    editor.edit_response(editor.get_final_read(), lambda body: body.update(status="skipped", reason="downtime"))
    assert editor.find_violated_checks() == {Check.LABELS, Check.SAME_BYTES}


@in_all_modes
def test_latest_that_goes_back(editor):
    first, *_, last = (read for read in editor.record.read_operations(Kind.LATEST) if read.is_ok)
    editor.edit_operation(last, snapshot_id=first.snapshot_id, response_digest=first.response_digest)
    assert editor.find_violated_checks() == {Check.LATEST_ORDER}


@in_all_modes
def test_repeated_event(editor):
    editor.record.add_operation(editor.record.read_operations(Kind.EVENT)[0])
    assert editor.find_violated_checks() == {Check.EVENT_ORDER}


@in_all_modes
def test_stale_zone_with_values(editor):
    editor.set_zone_stale(last_fresh_snapshot_id=None)
    assert editor.find_violated_checks() == {Check.FLAGS}


@in_all_modes
def test_wrong_last_fresh_snapshot_id(editor):
    editor.set_zone_stale(last_fresh_snapshot_id=editor.snapshot_id + PERIOD_MS)
    assert Check.LAST_FRESH in editor.find_violated_checks()


@in_modes_with_solve
def test_zone_without_inputs_that_is_filled_in(editor):
    def remove_zone_readings(body):
        is_kept = np.not_equal(body["readings"]["zone_id"], editor.zone_id)
        body["readings"] = {name: np.array(column)[is_kept].tolist() for name, column in body["readings"].items()}

    editor.edit_responses(remove_zone_readings, [Kind.INPUTS])
    assert editor.find_violated_checks() >= {Check.MISSING_STREAMS, Check.OBSERVABILITY}


@in_all_modes
def test_snapshot_without_outcome(editor):
    editor.record.execute_sql("UPDATE operations SET status = 404 WHERE snapshot_id = ?", editor.snapshot_id)
    assert Check.OUTCOMES in editor.find_violated_checks()


def test_acknowledged_change_that_the_log_lacks(editor):
    change = next(operation for operation in editor.record.read_operations(Kind.CHANGE) if operation.is_ok)
    request = editor.record.read_document(change.request_digest) | {"request_id": "lost"}
    editor.edit_operation(change, request_digest=editor.record.add_body(json.dumps(request).encode()))
    editor.edit_response(change, lambda body: body.update(request_id="lost"))
    assert editor.find_violated_checks() == {Check.TOPOLOGY_LOG}


@in_all_modes
def test_outcome_before_the_snapshot_time(editor):
    editor.edit_operation(editor.get_final_read(), end_ms=editor.snapshot_id - PERIOD_MS)
    assert Check.NOT_EARLY in editor.find_violated_checks()


@pytest.mark.parametrize("is_logged", [False, True])
def test_acknowledged_rollback_of_the_calibration(editor, is_logged):
    change = next(operation for operation in editor.record.read_operations(Kind.CHANGE) if operation.is_ok)
    version = editor.log.changes[-1]["topology_version"] + 1
    reply = editor.log.changes[-1] | {"topology_version": version, "calibration_version": version, "update": {}}
    reply |= {"request_id": "planted", "calibration_action": "rollback", "effective_snapshot_id": 2**50}
    reply |= {"effective_time_ms": 2**50}
    digest, path = editor.record.add_body(json.dumps(reply).encode()), "/v1/calibration/rollback?request_id=planted"
    editor.record.add_operation(change._replace(kind=Kind.CALIBRATION_CHANGE, path=path, response_digest=digest))
    if is_logged:
        last_page = editor.record.read_operations(Kind.TOPOLOGY_LOG)[-1]
        editor.edit_response(last_page, lambda body: body["changes"].append(reply))
    assert editor.find_violated_checks() == (set() if is_logged else {Check.TOPOLOGY_LOG})


def test_audit_mismatch(editor):
    editor.edit_response(editor.record.read_operations(Kind.AUDIT)[-1], lambda body: body.update(confirmed=False))
    assert editor.find_violated_checks() == {Check.AUDIT}


def test_audit_mismatch_in_the_record_of_area_0(observed_directory, tmp_path):
    """Only the audit shows a substation that the reduction tree counted twice."""
    with open_record(path := shutil.copy(observed_directory / "area0.sqlite", tmp_path / "edited.sqlite")) as record:
        test_audit_mismatch(RecordEditor(path, record))


@pytest.mark.parametrize(
    ("kind", "check"), [(Kind.CSV, Check.FORMATS), (Kind.BINARY, Check.FORMATS), (Kind.FLOWS, Check.FLOWS)]
)
def test_view_from_another_snapshot(view_editor, kind, check):
    record, earlier_id = view_editor.record, view_editor.earlier_estimate["snapshot_id"]
    body = record.read_body(record.read_operations(kind, snapshot_id=earlier_id)[-1].response_digest)
    body = body.replace(b"%d" % earlier_id, b"%d" % view_editor.snapshot_id)
    statement = "UPDATE operations SET response_digest = ? WHERE kind = ? AND snapshot_id = ? AND status = 200"
    record.execute_sql(statement, record.add_body(body), kind, view_editor.snapshot_id)
    assert check in view_editor.find_violated_checks()


def test_flows_that_fit_their_voltages_but_not_the_readings(view_editor):
    def reverse_powers(body):
        body["branches"]["p_from"] = [power and -power for power in body["branches"]["p_from"]]

    view_editor.edit_responses(reverse_powers, [Kind.FLOWS])
    assert view_editor.find_violated_checks() == {Check.FLOWS}


@pytest.mark.parametrize("bug", ["last_bit", "gap", "old_end"])
def test_wrong_history(view_editor, bug):
    def edit_body(body):
        table = body["history"]
        index = table["snapshot_id"].index(view_editor.snapshot_id)
        if bug == "last_bit":
            table["u_pu"][index] = math.nextafter(table["u_pu"][index], 2)
        for column in table.values() if bug != "last_bit" else ():
            del column[1 if bug == "gap" else slice(index, None)]

    view_editor.edit_response(view_editor.record.read_operations(Kind.HISTORY)[-1], edit_body)
    assert view_editor.find_violated_checks() == {Check.HISTORIES}


ALARM_BUGS = {
    "lost": lambda alarms, _: alarms.clear(),
    "repeated": lambda alarms, _: alarms.append(alarms[0]),
    "reused_id": lambda alarms, _: alarms[0].update(raised_snapshot_id=PERIOD_MS),
    "lost_acknowledgement": lambda alarms, _: alarms[0].update(acknowledged=False),
    "wrong_value": lambda alarms, snapshot_id: alarms.append(
        alarms[0] | {"id": -1, "kind": "undervoltage", "observed_snapshot_id": snapshot_id, "value": 0.5}
    ),
}


@pytest.mark.parametrize(
    ("kind", "bug"),
    [(Kind.ALARMS, bug) for bug in (None, *ALARM_BUGS)]
    + [(Kind.ALARM_LOG, bug) for bug in (None, "lost", "repeated", "lost_acknowledgement")],
)
def test_wrong_alarm_list(view_editor, kind, bug):
    """Appends two reads of one acknowledged alarm to the record. The second is of `kind`, and has the bug."""
    record, buses = view_editor.record, view_editor.estimate["buses"]
    read = record.read_operations(Kind.ALARMS)[-1]
    record.execute_sql("DELETE FROM operations WHERE path LIKE '/v1/alarms%' AND kind != ?", Kind.ALARM_SETTINGS)
    alarm = {"id": 1, "kind": "undervoltage", "feeder_id": 1, "state": "active", "acknowledged": True}
    alarm |= dict.fromkeys(("raised_snapshot_id", "observed_snapshot_id"), view_editor.snapshot_id)
    alarm |= {"element_id": buses["id"][0], "value": buses["u_pu"][0], "acknowledged_by": "", "acknowledged_time_ms": 1}
    body = {"alarms": [alarm], "complete_snapshot_id": None, "evaluated_snapshot_id": None, "next_before_ms": None}
    for index, read_kind in enumerate([Kind.ALARMS, kind]):
        if bug and index:
            ALARM_BUGS[bug](body["alarms"], view_editor.snapshot_id)
        times = {"start_ms": read.end_ms + 2 * index, "end_ms": read.end_ms + 2 * index + 1}
        digest = record.add_body(json.dumps(body).encode())
        record.add_operation(read._replace(kind=read_kind, response_digest=digest, **times))
    assert view_editor.find_violated_checks() == ({Check.ALARMS} if bug else set())


def test_violation_without_an_alarm(view_editor):
    record = view_editor.record
    record.execute_sql("DELETE FROM operations WHERE kind = ?", Kind.ACKNOWLEDGEMENT)
    record.execute_sql("UPDATE operations SET end_ms = 0 WHERE kind = ?", Kind.ALARM_SETTINGS)
    body = dict.fromkeys(("complete_snapshot_id", "evaluated_snapshot_id"), view_editor.snapshot_id)
    digest = record.add_body(json.dumps(body | {"alarms": [], "untracked_element_count": 0}).encode())
    record.execute_sql("UPDATE operations SET response_digest = ? WHERE kind = ?", digest, Kind.ALARMS)
    digest = record.add_body(b'{"voltage_levels": [{"low_pu": 1.4}]}')
    statement = "UPDATE operations SET request_digest = ?1, response_digest = ?1 WHERE kind = ?2"
    record.execute_sql(statement, digest, Kind.ALARM_SETTINGS)
    assert view_editor.find_violated_checks() == {Check.ALARMS}


def test_check_without_evidence_fails_the_run(correct_record_path, tmp_path):
    path = tmp_path / "edited.sqlite"
    shutil.copy(correct_record_path, path)
    with open_record(path) as record:
        record.execute_sql("DELETE FROM operations WHERE kind = ?", Kind.ZONE)
    process = run_checker("check", path)
    assert process.returncode == 1
    assert "VIOLATED" not in process.stdout
    assert [line.split()[1] for line in process.stdout.splitlines() if "NO EVIDENCE" in line] == ["borders"]


@pytest.fixture
def summaries(observed_directory):
    """Those of area 0, area 1 and the scope."""
    return [read_summary(path) for path in sorted(observed_directory.glob("*.summary"))]


def test_merged_summaries_pass(observed_directory):
    command = [sys.executable, "-m", "gridse_check.promises", "merge", *observed_directory.glob("*.summary")]
    report = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    uncovered_checks = {line.split()[1] for line in report.splitlines() if "not covered" in line}
    # An observer reads a history only by chance.
    assert uncovered_checks - {"histories"} == {
        "flows",
        "topology_log",
        "alarms",
        "aggregates",
        "device_values",
        "device_states",
    }


def test_areas_with_different_topology_versions(summaries):
    summaries[0].labels = [label._replace(topology_version=99) for label in summaries[0].labels]
    assert merge_summaries(summaries).violated_checks == {Check.LABELS}


@pytest.mark.parametrize("error", [BusChecksum(-1, 0), BusChecksum(0, 1)])
def test_areas_that_do_not_partition_the_buses(summaries, error):
    snapshot_id, checksum = max(summaries[0].bus_checksums.items())
    summaries[0].bus_checksums[snapshot_id] = BusChecksum(*np.add(checksum, error))
    assert merge_summaries(summaries).violated_checks == {Check.AREAS}


def test_merge_does_not_hide_a_failed_record(summaries):
    summaries[0].findings.add_violation(Check.FLAGS, "planted")
    del summaries[1].findings.evidence[Check.BORDERS]
    assert merge_summaries(summaries).violated_checks == {Check.FLAGS, Check.BORDERS}


def test_merge_reports_unobserved_areas(summaries):
    findings = merge_summaries(summaries[1:])
    assert (findings.coverage["areas without a record"], findings.evidence[Check.AREAS]) == (1, 0)
