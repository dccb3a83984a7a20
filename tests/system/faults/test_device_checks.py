"""The checker passes a cluster that its devices feed, and fails the same record after it is edited to show each bug."""

import contextlib
import json
import shutil

import pytest

from cluster.harness import SMALL_PRESET, reserve_ports, wait_until
from gridse_check.promises.checks.findings import Check
from gridse_check.promises.checks.telemetry import read_sources
from gridse_check.promises.devices.sources import Protocol
from gridse_check.promises.record import Kind, open_record

from .deployment import start_deployment
from .device_site import DeviceSite
from .record_editor import RecordEditor

PERIOD_MS = 1000
AGGREGATE_INTERVAL_S = 2


@pytest.fixture(scope="module")
def record_path(gridse_binary, run_gridse, tmp_path_factory):
    directory = tmp_path_factory.mktemp("devices")
    run_gridse("generate", *SMALL_PRESET, "--snapshots=21", "--switch-every=3", "--output", directory)
    with (
        reserve_ports() as port,
        contextlib.closing(DeviceSite(gridse_binary, directory, PERIOD_MS, "127.0.0.1", port)) as site,
        start_deployment(
            gridse_binary,
            directory,
            directory / "deployment",
            init_options=[f"--telemetry={site.config_path}", f"--aggregate-interval={AGGREGATE_INTERVAL_S}s"],
            period_ms=PERIOD_MS,
        ) as deployment,
        deployment.expect_promises_kept(
            *(f"measured values of {protocol}" for protocol in (Protocol.MQTT, Protocol.C37118)),
            *(f"held values of {protocol}" for protocol in (Protocol.MQTT, Protocol.DNP3)),
            is_learning=True,
            devices=site.devices,
            aggregate_interval_ms=1000 * AGGREGATE_INTERVAL_S,
        ),
    ):
        first_id = wait_until(lambda: deployment.read_document("/v1/snapshots").get("first_snapshot_id"), "a snapshot")
        machine, name = deployment.find_nodes("gateway")[0]
        machine.kill_node(name)
        wait_until(
            lambda: deployment.read_document("/v1/snapshots").get("last_snapshot_id", 0) > first_id + 18 * PERIOD_MS,
            "several switches have operated",
        )
    return deployment.record_path


@pytest.fixture
def editor(record_path, tmp_path):
    with open_record(path := shutil.copy(record_path, tmp_path / "edited.sqlite")) as record:
        yield RecordEditor(path, record)


def edit_inputs(editor, protocol, edit_row):
    """Calls edit_row(readings, index) for the first input that came by `protocol`."""
    sources = (source for source in read_sources(editor.record) if source.protocol == protocol and not source.is_slow)
    sensor_ids = {point.element_id for source in sources for point in source.points}

    def edit_body(body):
        edit_row(body["readings"], next(index for index, key in enumerate(body["readings"]["id"]) if key in sensor_ids))

    editor.edit_responses(edit_body, [Kind.INPUTS])


@pytest.mark.parametrize("protocol", Protocol)
def test_value_that_no_device_sent(editor, protocol):
    def edit_row(readings, index):
        readings["value"][index] += 1e-7

    edit_inputs(editor, protocol, edit_row)
    assert editor.find_violated_checks() == {Check.DEVICE_VALUES}


@pytest.mark.parametrize("protocol", Protocol)
@pytest.mark.parametrize("offset_periods", [-12, 1])
def test_values_that_were_sent_for_another_snapshot(editor, protocol, offset_periods):
    """The offsets make them older than any hold, or newer than the snapshot."""
    offset_ms = offset_periods * PERIOD_MS
    statement = "UPDATE operations SET snapshot_id = snapshot_id + ?1, start_ms = start_ms + ?1, end_ms = end_ms + ?1"
    for source in filter(lambda source: source.protocol == protocol, read_sources(editor.record)):
        editor.record.execute_sql(f"{statement} WHERE path LIKE ?2", offset_ms, f"/v1/snapshots/%/{source.stream}")
        # The estimate can be that of the last frame, whose values an outstation keeps unless another frame follows.
        frames = [frame for frame in editor.record.read_operations(Kind.FRAME) if frame.path.endswith(source.stream)]
        times = {name: getattr(frames[-1], name) + PERIOD_MS for name in ("snapshot_id", "start_ms", "end_ms")}
        editor.record.add_operation(frames[0]._replace(**times))
    assert Check.DEVICE_VALUES in editor.find_violated_checks()


def test_held_value_of_a_point_without_a_hold(editor):
    def edit_row(readings, index):
        readings["origin"][index] = "held"

    edit_inputs(editor, Protocol.MQTT, edit_row)
    assert Check.DEVICE_VALUES in editor.find_violated_checks()


def test_logged_state_that_no_device_reported(editor):
    editor.record.execute_sql("DELETE FROM operations WHERE kind = ? AND start_ms > 0", Kind.DEVICE_STATES)
    assert editor.find_violated_checks() == {Check.DEVICE_STATES}


@pytest.mark.parametrize("is_shown_as_unknown", [False, True])
def test_switching_that_the_log_lacks(editor, is_shown_as_unknown):
    """A switch that never operated seems to have had another state, from the first estimate until the second last."""
    record, end_ms = editor.record, editor.snapshot_id - PERIOD_MS
    (operation,) = record.read_operations(Kind.SOURCES)
    body = record.read_document(operation.request_digest)
    body["sources"].append(["broker", Protocol.MQTT, "planted", 0, False, [["line", -1, "from_status"]]])
    editor.edit_operation(operation, request_digest=record.add_body(json.dumps(body).encode()))
    for status, time_ms in (1, 0), (0, editor.earlier_estimate["snapshot_id"]), (1, end_ms):
        digest = record.add_body(json.dumps({"data": {"line": [{"id": -1, "from_status": status}]}}).encode())
        times = {"start_ms": time_ms, "end_ms": time_ms}
        record.add_operation(
            operation._replace(kind=Kind.DEVICE_STATES, path="planted", request_digest=digest, **times)
        )

    def show_as_unknown(body):
        for source in body["sources"]:
            source["unknown_switches"].append({"id": -1})

    for read in record.read_operations(Kind.TELEMETRY):
        if read.is_ok and is_shown_as_unknown:
            editor.edit_response(read, show_as_unknown)
    assert editor.find_violated_checks() == (set() if is_shown_as_unknown else {Check.DEVICE_STATES})


@pytest.mark.parametrize("column", ["sample_count", "u_mean_pu", "u_min_pu", "u_max_pu", None])
def test_wrong_aggregate(record_path, tmp_path, column):
    """Without a `column`, an interval is missing."""

    def edit_body(body):
        if column:
            body["aggregates"][column][1] += 1 if column == "sample_count" else 1e-6
        for values in () if column else body["aggregates"].values():
            del values[1]

    with open_record(path := shutil.copy(record_path, tmp_path / "edited.sqlite")) as record:
        editor = RecordEditor(path, record, keeps_views=True)
        reads = (read for read in reversed(record.read_operations(Kind.AGGREGATES)) if read.is_ok)
        editor.edit_response(next(reads), edit_body)
        assert editor.find_violated_checks() == {Check.AGGREGATES}
