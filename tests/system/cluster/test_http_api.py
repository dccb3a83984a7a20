"""The HTTP API of a real cluster, compared with `gridse estimate` on the same readings."""

import contextlib
import csv
import itertools
import json
import math
import struct
import time
from types import SimpleNamespace

import numpy as np
import pytest

from gridse_check.reference.dataset import parse_scenarios, read_dataset, read_scenarios

from .harness import SMALL_PRESET, Supervisor, reserve_ports, write_with_tolerances

PERIOD_MS = 2000
BINARY_MEDIA_TYPE = "application/vnd.gridse.columns"
VOLTAGE_COLUMNS = ("status", "u_pu", "u_angle", "u_sigma_pu")


def list_rows(table):
    """Return a table of either JSON layout as a list of dictionaries."""
    if isinstance(table, list):
        return table
    return [dict(zip(table, values, strict=True)) for values in zip(*table.values(), strict=True)]


def select_columns(table, names):
    return {row["id"]: tuple(row[name] for name in names) for row in list_rows(table)}


def make_update(data):
    return {"version": "1.0", "type": "update", "is_batch": isinstance(data, list), "attributes": {}, "data": data}


def decode_binary_table(body, name):
    magic, version, header_size = struct.unpack_from("<4sIQ", body)
    assert (magic, version) == (b"GSEC", 1)
    (table,) = (table for table in json.loads(body[16 : 16 + header_size])["tables"] if table["name"] == name)
    columns = {}
    for column in table["columns"]:
        values = np.frombuffer(body, column["dtype"], table["row_count"], 16 + header_size + column["offset"]).tolist()
        if "labels" in column:
            columns[column["name"]] = [column["labels"][code] or None for code in values]
        else:
            columns[column["name"]] = [None if math.isnan(value) else value for value in values]
    return columns


def parse_csv_field(text):
    with contextlib.suppress(json.JSONDecodeError):
        return json.loads(text or "null")
    return text


class ApiClient(Supervisor):
    last_snapshot_id = 0

    def get_json(self, path, **options):
        response = self.send_request("GET", path, **options)
        assert response.status_code == 200, response.text
        return response.json()

    def begin_snapshot(self):
        """Return an unused snapshot ID half a period before its time, which leaves a slow test time to send frames."""
        earliest_id = math.ceil(time.time() * 1000 / PERIOD_MS + 0.5) * PERIOD_MS
        self.last_snapshot_id = max(earliest_id, self.last_snapshot_id + PERIOD_MS)
        time.sleep(max(0, (self.last_snapshot_id - PERIOD_MS / 2) / 1000 - time.time()))
        return self.last_snapshot_id

    def publish_readings(self, streams, readings):
        """Send `readings` to both gateways as the next snapshot, and return its estimate."""
        snapshot_id = self.begin_snapshot()
        for gateway_index, (stream, ids) in itertools.product((0, 1), streams.items()):
            frame = {component: [row for row in rows if row["id"] in ids] for component, rows in readings.items()}
            path = f"/v1/snapshots/{snapshot_id}/streams/{stream}"
            response = self.send_request("POST", path, gateway_index, json=make_update(frame))
            assert response.status_code == 202, response.text
        return self.get_json(f"/v1/estimates/{snapshot_id}?wait_ms=30000")


@pytest.fixture(scope="module")
def inputs(run_gridse, tmp_path_factory):
    """A network and the readings of one snapshot, in which one voltage is 20% too high."""
    directory = tmp_path_factory.mktemp("inputs")
    run_gridse("generate", *SMALL_PRESET, "--snapshots", 1, "--output", directory)
    network_file = directory / "input.json"
    (readings,) = read_scenarios(directory / "updates.json")
    bad_reading = readings["sym_voltage_sensor"][-1]
    bad_reading["u_measured"] *= 1.2
    return SimpleNamespace(
        network_file=network_file,
        elements=read_dataset(network_file),
        streams={name: set(ids) for name, ids in json.loads(network_file.read_text())["gridse"]["streams"].items()},
        readings=readings,
        bad_reading=bad_reading,
    )


@pytest.fixture(scope="module")
def client(gridse_binary, inputs, tmp_path_factory):
    directory = tmp_path_factory.mktemp("api") / "cluster"
    with reserve_ports() as port:
        arguments = ("up", "--network", inputs.network_file, "--data-dir", directory, "--base-port", port)
        with contextlib.closing(ApiClient(gridse_binary, directory, arguments)) as api_client:
            api_client.wait_until_ready()
            yield api_client


@pytest.fixture(scope="module")
def estimate_path(client, inputs):
    return f"/v1/estimates/{client.publish_readings(inputs.streams, inputs.readings)['snapshot_id']}"


@pytest.fixture
def estimate_offline(run_gridse, client, inputs, tmp_path):
    def run_estimate(readings, published):
        tolerances = client.get_json(f"/v1/topology/{published['topology_version']}")["tolerances"]
        network_file = write_with_tolerances(inputs.network_file, tolerances, tmp_path / "input.json")
        update_file, output_file = tmp_path / "updates.json", tmp_path / "output.json"
        update_file.write_text(json.dumps(make_update([readings])))
        run_gridse("estimate", network_file, "--updates", update_file, "--output", output_file)
        return json.loads(output_file.read_text())["data"][0]

    return run_estimate


def test_voltages_equal_offline_estimate(client, inputs, estimate_path, estimate_offline):
    expected = select_columns(
        estimate_offline(inputs.readings, client.get_json(estimate_path))["node"], VOLTAGE_COLUMNS
    )
    assert select_columns(client.get_json(estimate_path)["buses"], VOLTAGE_COLUMNS) == expected
    assert client.send_request("GET", estimate_path, 0).content == client.send_request("GET", estimate_path, 1).content


@pytest.mark.parametrize(
    ("component", "table", "columns"),
    [
        ("line", "branches", ("loading", "p_from", "q_from", "i_from", "s_from", "p_to", "q_to", "i_to", "s_to")),
        ("transformer", "branches", ("loading", "p_from", "i_to")),
        ("node", "injections", ("p", "q")),
        ("sym_load", "appliances", ("p", "q", "i", "s")),
    ],
)
def test_flows_equal_offline_estimate(client, inputs, estimate_path, estimate_offline, component, table, columns):
    expected = select_columns(estimate_offline(inputs.readings, client.get_json(estimate_path))[component], columns)
    assert expected
    assert expected.items() <= select_columns(client.get_json(f"{estimate_path}/flows")[table], columns).items()


def test_bad_reading_is_rejected_and_stored(client, inputs, estimate_path):
    sensor_id, measured = inputs.bad_reading["id"], inputs.bad_reading["u_measured"]
    rows = client.get_json(f"{estimate_path}/sensors")["rejected"]
    assert [(row["id"], row["quantity"]) for row in rows] == [(sensor_id, "u"), (sensor_id, "u_angle")]
    rejected = rows[0]
    assert rejected["measured"] == pytest.approx(measured)
    assert rejected["expected"] == pytest.approx(measured / 1.2, rel=0.02)

    (node_id,) = select_columns(inputs.elements["sym_voltage_sensor"], ["measured_object"])[sensor_id]
    (u_rated,) = select_columns(inputs.elements["node"], ["u_rated"])[node_id]
    stored = list_rows(client.get_json(f"{estimate_path}/inputs?bus={node_id}")["readings"])
    values = [row["value"] for row in stored if (row["id"], row["quantity"]) == (sensor_id, "u_pu")]
    assert values == [pytest.approx(measured / u_rated)]


def test_unobservable_buses_have_reason_and_no_value(client, inputs, estimate_offline):
    readings = {"sym_voltage_sensor": inputs.readings["sym_voltage_sensor"][:50]}
    estimate = client.publish_readings(inputs.streams, readings)
    buses, expected = estimate["buses"], estimate_offline(readings, estimate)["node"]
    assert select_columns(buses, VOLTAGE_COLUMNS) == select_columns(expected, VOLTAGE_COLUMNS)
    assert {row["u_sigma_pu"] > 0 for row in list_rows(buses) if row["status"] == "inferred"} == {True}
    unobservable = [row for row in list_rows(buses) if row["status"] == "unobservable"]
    assert unobservable
    assert all(row["reason"] and row["u_pu"] is None for row in unobservable)


def test_zones_report_identical_border_values(client, estimate_path):
    estimate = client.get_json(estimate_path)
    published = select_columns(estimate["buses"], VOLTAGE_COLUMNS)
    zones = client.get_json(f"/v1/topology/{estimate['topology_version']}")["zones"]
    assert len(zones) == len(estimate["zones"]) > 1
    for zone in zones:
        reported = select_columns(client.get_json(f"{estimate_path}/zones/{zone['id']}")["buses"], VOLTAGE_COLUMNS)
        assert zone["border_bus_ids"]
        assert reported == {bus_id: published[bus_id] for bus_id in zone["bus_ids"] + zone["border_bus_ids"]}


def test_filters_select_rows_of_whole_estimate(client, estimate_path):
    estimate = client.get_json(estimate_path)
    rows = list_rows(estimate["buses"])
    zone = estimate["zones"][-1]
    feeder_zone_ids = {other["id"] for other in estimate["zones"] if other["feeder_id"] == zone["feeder_id"]}
    for query, expected in {
        f"feeder={zone['feeder_id']}": [row for row in rows if row["zone_id"] in feeder_zone_ids],
        f"feeder={zone['feeder_id']}&zone={zone['id']}": [row for row in rows if row["zone_id"] == zone["id"]],
        f"bus={rows[2]['id']},{rows[0]['id']}&bus={rows[1]['id']}": rows[:3],
    }.items():
        assert list_rows(client.get_json(f"{estimate_path}?{query}")["buses"]) == expected


@pytest.mark.parametrize(("view", "table"), [("", "buses"), ("", "zones"), ("/flows", "branches")])
def test_formats_hold_equal_values(client, estimate_path, view, table):
    path = f"{estimate_path}{view}?table={table}"
    report = client.get_json(path)
    body = client.send_request("GET", path, headers={"Accept": BINARY_MEDIA_TYPE}).content
    assert list_rows(decode_binary_table(body, table)) == list_rows(report[table])

    lines = client.send_request("GET", path, headers={"Accept": "text/csv"}).text.splitlines()
    csv_rows = [{name: parse_csv_field(text) for name, text in row.items()} for row in csv.DictReader(lines)]
    labels = {name: report[name] for name in ("snapshot_id", "topology_version")}
    assert csv_rows == [labels | row for row in list_rows(report[table])]


def test_events_continue_from_history_to_live_outcomes(client, estimate_path):
    first_id = client.get_json(estimate_path)["snapshot_id"]
    expected_ids = range(first_id, time.time_ns() // 10**6 + PERIOD_MS, PERIOD_MS)
    with client.send_request("GET", f"/v1/events?after={first_id - 1}&values=true", 1, stream=True) as response:
        assert response.headers["Content-Type"] == "text/event-stream"
        lines = (line for line in response.iter_lines(chunk_size=None) if line and not line.startswith(b":"))
        for snapshot_id in expected_ids:
            event = list(itertools.islice(lines, 2))
            assert event == [b"id: %d" % snapshot_id, b"data: " + client.read_estimate(snapshot_id).content]


def test_topology_change_is_idempotent_and_versioned(client, inputs, estimate_offline):
    line_id = next(line["id"] for line in inputs.elements["line"] if line["from_status"] and line["to_status"])

    def set_status(status, **options):
        request = {"request_id": f"set-{status}", "update": {"line": [{"id": line_id, "from_status": status}]}}
        return client.send_request("POST", "/v1/topology/changes", data=json.dumps(request, **options)).json()

    opened = set_status(0)
    estimate = client.publish_readings(inputs.streams, inputs.readings)
    closed = set_status(1)
    assert set_status(0, sort_keys=True, indent=2) == opened
    conflicting = {"request_id": opened["request_id"], "update": closed["update"]}
    assert client.send_request("POST", "/v1/topology/changes", json=conflicting).status_code == 409
    changes = client.get_json("/v1/topology/changes", gateway_index=1)["changes"]
    assert [change for change in changes if change["author"] != "gridse"] == [opened, closed]

    assert estimate["topology_version"] == opened["topology_version"]
    expected = estimate_offline(inputs.readings | opened["update"], estimate)["node"]
    assert select_columns(estimate["buses"], VOLTAGE_COLUMNS) == select_columns(expected, VOLTAGE_COLUMNS)
    for status, change in enumerate([opened, closed]):
        (network,) = parse_scenarios(client.get_json(f"/v1/topology/{change['topology_version']}/network"))
        assert select_columns(network["line"], ["from_status"])[line_id] == (status,)


def assert_problem(response, status, detail):
    assert response.headers["Content-Type"] == "application/problem+json"
    assert response.status_code == response.json()["status"] == status
    assert detail in response.json()["detail"]


@pytest.mark.parametrize(
    ("path", "status", "detail"),
    [
        ("/v1/estimate", 404, "no route"),
        ("/v1/snapshots/2000/streams/default", 405, "POST"),
        ("/v1/estimates/2001", 400, "multiple of the period"),
        ("/v1/estimates/-2000", 400, "snapshot_id"),
        ("/v1/estimates/%FF%0A", 400, "snapshot_id"),
        ("/v1/estimates/" + "9" * 30, 400, "snapshot_id"),
        ("/v1/estimates/latest?feder=1", 400, "feder"),
        ("/v1/estimates/latest?bus=1,x", 400, "bus"),
        ("/v1/estimates/latest?bus=-5", 404, "bus -5"),
        ("/v1/estimates/latest?feeder=-5", 404, "feeder -5"),
        ("/v1/estimates/latest?table=lines", 400, "buses, zones"),
        ("/v1/estimates/latest/zones/-5", 404, "zone -5"),
        ("/v1/events?values=yes", 400, "values"),
        ("/v1/topology/999", 404, "version 999"),
        ("/v1/buses/-5/history", 404, "bus -5"),
        ("/v1/buses/1/history?from=0", 400, "limit"),
    ],
)
@pytest.mark.usefixtures("estimate_path")
def test_invalid_read_names_parameter(client, path, status, detail):
    assert_problem(client.send_request("GET", path), status, detail)


def test_only_readiness_needs_no_token(client):
    headers = {"Authorization": None}
    assert client.send_request("GET", "/readyz", headers=headers).status_code == 200
    assert_problem(client.send_request("GET", "/v1/estimates/latest", headers=headers), 401, "Authorization")


@pytest.mark.parametrize(
    ("body", "detail"),
    [
        ('{"request_id": "a", "update": {', "JSON"),
        pytest.param("[" * 100_000 + "]" * 100_000, "JSON", id="deep"),
        ("[]", "expected an object"),
        ('{"update": {}}', "request_id"),
        ('{"request_id": 1, "update": {}}', "request_id"),
        ('{"request_id": "a", "request_id": "b", "update": {}}', "twice"),
        ('{"request_id": "a", "effective_time": 1, "update": {}}', "effective_time"),
        ('{"request_id": "a", "update": {"line": [{"id": LINE, "from_status": 2}]}}', "from_status"),
        ('{"request_id": "a", "update": {"line": [{"id": LINE, "to_status": 0}, {"id": -5, "to_status": 0}]}}', "-5"),
    ],
)
def test_invalid_topology_change_adds_no_version(client, inputs, body, detail):
    before = client.get_json("/v1/topology/changes")
    body = body.replace("LINE", str(inputs.elements["line"][0]["id"]))
    assert_problem(client.send_request("POST", "/v1/topology/changes", data=body), 400, detail)
    assert client.get_json("/v1/topology/changes") == before


def test_invalid_frames_leave_snapshot_without_readings(client, inputs):
    snapshot_id = client.begin_snapshot()
    sensor_id = inputs.bad_reading["id"]
    stream = next(name for name, sensor_ids in inputs.streams.items() if sensor_id in sensor_ids)
    for stream_name, rows, detail in [
        ("absent", [], "absent"),
        (stream, [inputs.bad_reading, {"id": -5, "u_measured": 1}], "-5"),
        (stream, [{"id": sensor_id, "u_measured": "high"}], "u_measured"),
    ]:
        path = f"/v1/snapshots/{snapshot_id}/streams/{stream_name}"
        assert_problem(client.send_request("POST", path, json=make_update({"sym_voltage_sensor": rows})), 400, detail)
    assert client.get_json(f"/v1/estimates/{snapshot_id}?wait_ms=30000")["status"] == "skipped"
