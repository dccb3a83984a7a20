"""Studies through the Python client, against an independent power flow of the true network."""

import json

import gridse
import numpy as np
import pandas as pd
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, write_dataset
from gridse_check.simulation import PowerFlow
from imported_models import BASES, FEEDER, import_model, write_circuit
from pgm_networks import make_network
from test_feeder_pairs import FeederPair

from .harness import wait_until
from .study_trials import StudyTrials
from .test_aggregates import run_report

PERIOD_MS = 1000


class StudiedPair(FeederPair):
    """Also has a spur that is switched off, whose second load has no specified power."""

    def __init__(self, substation_count):
        super().__init__(
            length_km=45, voltage_indices=(10, 39), has_load_meters=True, substation_count=substation_count
        )
        self.spur_node = self.add_node()
        self.spur = self.add_line(self.nodes[0][5], self.spur_node, 1, from_status=0, i_n=200)
        self.spur_load = self.add_load(self.spur_node, 3e5 + 1e5j)
        for line in self.dataset["line"]:
            line["c1"] /= 30
        # Unequal feeders drive a current through the tie.
        for load in self.dataset["sym_load"][:40]:
            load["p_specified"] /= 4


def convert_to_frame(readings):
    return {name: {key: [row[key] for row in rows] for key in rows[0]} for name, rows in readings.items()}


def publish_frame(client, frame):
    """Unlike that of test_python_client.py, it accepts unobservable and de-energized zones."""

    def attempt_publication():
        snapshot_id = client.wait_for_next_snapshot()
        client.send_frame(snapshot_id, frame)
        outcome = client.get_outcome(snapshot_id, wait_s=30)
        return outcome if isinstance(outcome, gridse.Estimate) and (outcome.zones.status != "stale").all() else None

    return wait_until(attempt_publication, "a frame is published")


@pytest.fixture
def start_client(start_cluster, tmp_path):
    clients = []

    def start_for_network(dataset):
        write_dataset(tmp_path / "input.json", dataset)
        cluster = start_cluster("--period-ms", PERIOD_MS, network=tmp_path / "input.json")
        clients.append(gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=60))
        return cluster, clients[-1]

    yield start_for_network
    for client in clients:
        client.close()


def assert_prediction(study, dataset, update, sigma):
    truth = abs(PowerFlow(apply_update(dataset, update)).node_voltages)
    predicted = study.buses.u_pu.loc[[node["id"] for node in dataset["node"]]].to_numpy()
    np.testing.assert_allclose(predicted, truth, rtol=0, atol=3 * sigma)


@pytest.mark.parametrize("substation_count", [1, 2])
def test_study_predicts_changes(start_client, substation_count):
    grid = StudiedPair(substation_count)
    cluster, client = start_client(grid.dataset)
    readings = PowerFlow(grid.dataset).simulate_readings(np.random.default_rng(5))
    estimate = publish_frame(client, convert_to_frame(readings))
    sigma = estimate.buses.u_sigma_pu.max()

    def run_study(update):
        study = client.run_study(update, estimate.snapshot_id)
        assert_prediction(study, grid.dataset, update, sigma)
        return study

    unchanged = run_study({})
    columns = ["u_pu", "u_angle", "u_sigma_pu"]
    np.testing.assert_allclose(unchanged.buses[columns], estimate.buses[columns], rtol=0, atol=1e-9)
    flows = client.get_outcome(estimate.snapshot_id, "flows").tables["branches"]
    np.testing.assert_allclose(unchanged.branches.loading, flows.loading, rtol=0, atol=1e-7)
    assert unchanged.violations.empty
    assert unchanged.assumptions == []

    closed = run_study({"line": [{"id": grid.tie, "to_status": 1}]})
    assert closed.branches.loading[grid.tie] > 0.05
    assert ["No phasors give the angle" in text for text in closed.assumptions] == [True] * (substation_count - 1)

    transfer = run_study(grid.build_transfer(0))
    assert transfer.assumptions == []
    assert transfer.lost_load["load_count"] == 0
    worst = transfer.violations.query("kind == 'undervoltage'").iloc[0]
    assert (worst.element_id, worst.limit) == (grid.nodes[1][0], 0.95)
    assert worst.value < 0.95 < worst.base_value

    outage = run_study({"line": [{"id": grid.lines[1][30], "from_status": 0}]})
    assert outage.lost_load == pytest.approx({"p": 5e5, "q": 1.5e5, "load_count": 10, "bus_count": 10}, rel=0.03)
    assert (outage.buses.status.loc[grid.nodes[1][30:]] == "deenergized").all()
    assert outage.violations.empty

    restoration = run_study({"line": [{"id": grid.spur, "from_status": 1}]})
    assert restoration.restored_load == pytest.approx({"p": 3e5, "q": 1e5, "load_count": 1, "bus_count": 1})
    assert restoration.buses.status[grid.spur_node] == "inferred"
    assert "specified powers" in restoration.assumptions[0]

    load_id = grid.dataset["sym_load"][0]["id"]
    growth = run_study({"sym_load": [{"id": load_id, "p_specified": 8e6}]})
    assert list(growth.violations.query("kind == 'overload'").element_id) == [grid.head]

    assert cluster.count_requested_changes(client.get_topology()["topology_version"]) == 0


def test_unanswerable_and_invalid_studies_are_refused(start_client):
    grid = StudiedPair(substation_count=2)
    readings = PowerFlow(grid.dataset).simulate_readings()
    del grid.elements[grid.spur_load]["p_specified"]
    # The second substation delivers no voltage, so it is unobservable.
    unobserved_node = grid.nodes[1][0]
    readings["sym_voltage_sensor"] = readings["sym_voltage_sensor"][:3]
    cluster, client = start_client(grid.dataset)
    estimate = publish_frame(client, convert_to_frame(readings))
    load_id = grid.dataset["sym_load"][39]["id"]

    study = client.run_study({"sym_load": [{"id": load_id, "status": 0}]}, estimate.snapshot_id)
    assert study.buses.status[unobserved_node] == "unobservable"
    assert study.unknown_bus_count == study.buses.u_pu.isna().sum() == estimate.buses.u_pu.isna().sum()
    assert np.isnan(study.branches.loading[grid.lines[1][1]])

    for body, status, detail in [
        ({"update": {"line": [{"id": grid.tie, "to_status": 1}]}}, 422, "the estimate has no voltage for its bus"),
        ({"update": {"sym_load": [{"id": load_id, "p_specified": 1e9}]}}, 422, "does not converge"),
        ({"update": {"line": [{"id": grid.spur, "from_status": 1}]}}, 422, f"sym_load {grid.spur_load} would be"),
        ({"update": {"sym_load": [{"id": grid.tie, "p_specified": 1}]}}, 400, f"has no sym_load {grid.tie}"),
        ({"update": {"sym_load": [{"id": load_id, "p_specified": "1"}]}}, 400, "p_specified: expected a number"),
        ({"update": {"line": [{"id": grid.tie, "r1": 1}]}}, 400, "r1"),
        ({"update": {"sym_power_sensor": [{"id": grid.flow_sensors[grid.head], "status": 0}]}}, 400, "no effect"),
        ({"update": {"sym_load": [{"id": load_id, "p_specified": 1}] * 2}}, 400, "twice"),
        ({"update": {"sym_load": [{"id": load_id, "p": 1}]}}, 400, "p_specified or q_specified"),
        ({"update": {"sym_load": [{"id": load_id, "p_specified": 1e300}]}}, 400, "at most 1e+15"),
        ({"updates": {}}, 400, "unknown field"),
    ]:
        response = cluster.send_until_available("POST", f"/v1/estimates/{estimate.snapshot_id}/studies", json=body)
        assert (response.status_code, detail in response.json()["detail"]) == (status, True), response.text


def test_unchanged_study_reproduces_every_component(start_client):
    dataset = make_network()
    dataset["sym_voltage_sensor"] = [
        {"id": 100 + node["id"], "measured_object": node["id"], "u_sigma": 0.002 * node["u_rated"]}
        for node in dataset["node"][:-1]
    ]
    _, client = start_client(dataset)
    voltages = [1.01 * node["u_rated"] for node in dataset["node"][:-1]]
    frame = {"sym_voltage_sensor": {"id": list(range(101, 110)), "u_measured": voltages}}
    estimate = publish_frame(client, frame)

    study = client.run_study({}, estimate.snapshot_id)

    assert estimate.buses.u_pu.notna().all()
    np.testing.assert_allclose(study.buses.u_pu, estimate.buses.u_pu, rtol=0, atol=1e-7)


def test_field_estimate_is_reproduced_by_a_study_and_by_its_export(run_gridse, start_cluster, tmp_path):
    options = ("--preset", "cuvara", "--scale", "0.02", "--conditions", "field")
    run_gridse("generate", *options, "--snapshots", 0, "--output", tmp_path / "network")
    cluster = start_cluster("--period-ms", PERIOD_MS, network=tmp_path / "network/input.json")
    with cluster.start_replay("--conditions", "field"), gridse.Client.from_cluster_file(cluster.cluster_file) as client:
        cluster.wait_for_first_estimate()
        wait_until(lambda: client.get_latest_estimate().buses.u_pu.notna().mean() > 0.9, "most buses have a value")
        study = client.run_study({})
        buses = client.get_outcome(study.snapshot_id).buses.dropna(subset="u_pu")
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot", study.snapshot_id, "--output", tmp_path)

    np.testing.assert_allclose(study.buses.u_pu[buses.index], buses.u_pu, rtol=0, atol=1e-7)
    model = PowerGridModel(json_deserialize((tmp_path / "power_flow.json").read_text()))
    nodes = model.calculate_power_flow()["node"]
    errors = abs(pd.Series(nodes["u_pu"], nodes["id"])[buses.index] - buses.u_pu)
    assert (errors <= buses.u_sigma_pu).all()


THREE_WIRE_FEEDER = """
clear
set defaultbasefrequency=60
new circuit.sample basekv=69 pu=1.02
new transformer.sub phases=3 windings=2 buses=[sourcebus head] conns=[delta delta] kvs=[69 4.8] kvas=[5000 5000] xhl=7
new linecode.three nphases=3 units=km normamps=530 rmatrix=[0.21|0.09 0.22|0.1 0.08 0.2]
~ xmatrix=[0.63|0.31 0.65|0.26 0.24 0.64] cmatrix=[90|0 90|0 0 90]
new line.trunk bus1=head bus2=fork linecode=three length=2 units=km
new line.spur bus1=fork bus2=plant linecode=three length=1 units=km
new load.plant bus1=plant phases=3 conn=delta kv=4.8 kw=600 kvar=200
new load.a bus1=fork.1.2 phases=1 conn=delta kv=4.8 kw=400 kvar=150
new capacitor.bank bus1=plant phases=3 conn=delta kv=4.8 kvar=200
"""


@pytest.mark.parametrize("circuit", [FEEDER, THREE_WIRE_FEEDER], ids=["four_wires", "three_wires"])
def test_per_phase_study_follows_the_power_flow(run_gridse, gridse_binary, start_cluster, tmp_path, circuit):
    model = import_model(gridse_binary, write_circuit(tmp_path, circuit + BASES), tmp_path)
    run_gridse("generate", "--network", model.path, "--snapshots", 1, "--output", tmp_path / "case")
    network_file = tmp_path / "case/input.json"
    cluster = start_cluster("--period-ms", PERIOD_MS, "--aggregate-interval", "1s", network=network_file)

    def solve_power_flow(update):
        document = json.loads(model.path.read_text())
        document["data"] = apply_update(document["data"], update)
        (tmp_path / "changed.json").write_text(json.dumps(document))
        run_gridse("power-flow", tmp_path / "changed.json", "--output", tmp_path / "output.json")
        nodes = json.loads((tmp_path / "output.json").read_text())["data"]["node"]
        return pd.Series({(node["id"], phase): u for node in nodes for phase, u in enumerate(node["u_pu"], 1)}).dropna()

    def get_magnitudes(result):
        return result.tables["phases"].set_index("phase", append=True).u_pu.rename_axis([None, None])

    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=60) as client:

        def replay_snapshot():
            files = network_file, "--updates", tmp_path / "case/updates.json"
            return " hit" in run_gridse("replay", "--cluster", cluster.cluster_file, *files, check=False).stdout

        wait_until(replay_snapshot, "a snapshot is a hit")
        estimate = client.get_latest_estimate()
        estimated = get_magnitudes(estimate)
        np.testing.assert_allclose(get_magnitudes(client.run_study({})), estimated, rtol=0, atol=1e-6)
        for name in ("Load.a", "Capacitor.bank", "Line.spur"):
            element_id = model.get_id(name)
            (component,) = (key for key, rows in model.network["data"].items() if model.get_element(name) in rows)
            update = {component: [{"id": element_id, "from_status" if "Line" in name else "status": 0}]}
            expected_change = (solve_power_flow(update) - solve_power_flow({})).sort_index()
            change = get_magnitudes(client.run_study(update)) - estimated
            # The generator varies the loads around their specified powers.
            is_supplied = expected_change > -0.5
            assert (change[~is_supplied] == -estimated[~is_supplied]).all()
            assert (change - expected_change)[is_supplied].abs().max() < 0.3 * expected_change[is_supplied].abs().max()

        wait_until(lambda: client.get_aggregates().attrs["complete_time_ms"] > estimate.snapshot_id, "all are saved")
        rows = client.get_aggregates(estimate.snapshot_id, estimate.snapshot_id, "phases")
        np.testing.assert_allclose(rows.u_mean_pu, estimated, rtol=0, atol=1e-7)
    assert run_report(cluster, tmp_path / "report.html").returncode == 0
    assert ", phase 3" in (tmp_path / "report.html").read_text()


class UnmeteredFeeder(NetworkBuilder):
    """Has three voltage sensors at its busbar, and a power sensor at its head."""

    def __init__(self, node_count=12):
        super().__init__()
        high_node, busbar = self.add_node(110e3), self.add_node()
        self.add_source(high_node, u_ref=1.03)
        self.transformer = self.add_transformer(high_node, busbar, 2.5e7, uk=0.1, pk=1e5)
        for _ in range(3):
            self.add_voltage_sensor(busbar)
        self.high_node, self.nodes, self.lines, self.loads = high_node, [busbar], [], []
        for _ in range(node_count):
            self.nodes.append(self.add_node())
            self.lines.append(self.add_line(*self.nodes[-2:], 3, c1=0, i_n=400))
            self.loads.append(self.add_load(self.nodes[-1]))
        self.add_power_sensor(self.lines[0], 1e4)

    def build_load_update(self, power):
        return {"sym_load": [{"id": key, "p_specified": power.real, "q_specified": power.imag} for key in self.loads]}

    def publish_truth(self, client, update):
        """Returns the estimate of the network after `update`, which is not reported."""
        return publish_frame(
            client, convert_to_frame(PowerFlow(apply_update(self.dataset, update)).simulate_readings())
        )


def test_unmetered_loads_have_their_estimated_powers(start_client):
    grid = UnmeteredFeeder()
    cluster, client = start_client(grid.dataset)
    estimate = grid.publish_truth(client, grid.build_load_update(1.5e5 + 5e4j))

    outage = client.run_study({"line": [{"id": grid.lines[0], "from_status": 0}]}, estimate.snapshot_id)
    assert outage.lost_load["p"] == pytest.approx(12 * 1.5e5, rel=0.02)

    peak = grid.build_load_update(6e5 + 2e5j)
    study = client.run_study(peak, estimate.snapshot_id)
    assert_prediction(study, grid.dataset, peak, 0.001)
    assert study.violations.query("kind == 'undervoltage'").element_id.iloc[0] == grid.nodes[-1]

    fitted = cluster.exchange_json("GET", f"/v1/estimates/{estimate.snapshot_id}/network")
    powers = json_deserialize(json.dumps(fitted))["sym_load"]["p_specified"]
    assert powers.sum() == pytest.approx(12 * 1.5e5, rel=0.02)


def test_worse_and_possible_violations_are_listed(start_client):
    grid = UnmeteredFeeder()
    _, client = start_client(grid.dataset)
    estimate = grid.publish_truth(client, grid.build_load_update(6e5 + 2e5j))
    assert estimate.buses.u_pu[grid.nodes[-1]] < 0.95

    def study_tap(position):
        return client.run_study({"transformer": [{"id": grid.transformer, "tap_pos": position}]}, estimate.snapshot_id)

    study = study_tap(1)
    worst = study.violations.iloc[0]
    assert (worst.kind, worst.element_id, worst.value) == ("undervoltage", grid.nodes[-1], study.buses.u_pu.min())
    assert worst.value < worst.base_value < 0.95
    assert study_tap(-1).violations.query("kind == 'undervoltage'").empty

    # The last load may be any part of the measured total, so the voltage after its growth is uncertain.
    estimate = grid.publish_truth(client, {})
    study = client.run_study({"sym_load": [{"id": grid.loads[-1], "p_specified": 1.5e6}]}, estimate.snapshot_id)
    reaches_limit = study.buses.eval("u_pu >= 0.95 and u_pu - 2 * u_sigma_pu < 0.95")
    assert reaches_limit.any()
    assert set(study.possible_violations.query("kind == 'undervoltage'").element_id) == set(
        study.buses.index[reaches_limit]
    )


def test_priors_separate_a_load_from_a_generator(start_client):
    grid = UnmeteredFeeder()
    generators = [grid.add_load(node, 1e5 * (1 + index % 5), "sym_gen") for index, node in enumerate(grid.nodes[1:])]
    _, client = start_client(grid.dataset)
    estimate = grid.publish_truth(client, {})

    update = {"sym_gen": [{"id": generator, "status": 0} for generator in generators]}
    study = client.run_study(update, estimate.snapshot_id)

    end = study.buses.loc[grid.nodes[-1]]
    true_magnitude = abs(PowerFlow(apply_update(grid.dataset, update)).node_voltages[-1])
    assert end.u_pu < end.base_u_pu - 0.02
    assert abs(end.u_pu - true_magnitude) < 2 * end.u_sigma_pu
    assert ["their priors divide" in text for text in study.assumptions] == [True]


def test_tap_position_of_a_study_is_absolute(start_client):
    grid = UnmeteredFeeder()
    for _ in range(3):
        grid.add_voltage_sensor(grid.high_node)
    _, client = start_client(grid.dataset)
    actual = {"transformer": [{"id": grid.transformer, "tap_pos": 2}]}
    estimate = grid.publish_truth(client, actual)

    for position in (2, 1):
        update = {"transformer": [{"id": grid.transformer, "tap_pos": position}]}
        study = client.run_study(update, estimate.snapshot_id)
        assert_prediction(study, grid.dataset, update, 0.001)
        assert "differs from the reported one by +2" in study.assumptions[0]


def test_per_phase_study_without_load_meters(run_gridse, gridse_binary, start_cluster, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + BASES), tmp_path)
    trials = StudyTrials(run_gridse, tmp_path, model.path, "substation")
    (tmp_path / "input.json").write_text(json.dumps(trials.document))
    cluster = start_cluster("--period-ms", PERIOD_MS, network=tmp_path / "input.json")
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=60) as client:
        estimate = publish_frame(client, trials.frame)
        regulator = model.get_element("Transformer.reg_a")
        unchanged, opening, tap_change = (
            client.run_study(update, estimate.snapshot_id)
            for update in (
                {},
                {"asym_line": [{"id": model.get_id("Line.breaker"), "from_status": 0, "to_status": 0}]},
                {"transformer": [{"id": regulator["id"], "tap_pos": regulator["tap_min"]}]},
            )
        )

    head = model.get_id("Line.trunk")
    decrease = unchanged.branches.p_from[head] - opening.branches.p_from[head]
    assert opening.lost_load["p"] > 1e5
    assert decrease == pytest.approx(opening.lost_load["p"], rel=0.1)
    assert model.get_id("fork") in set(tap_change.violations.query("kind == 'unbalance'").element_id)


# With the further nodes, the estimate absorbs the error without listing a cause.
@pytest.mark.parametrize("further_node_count", [0, 60])
def test_doubted_tap_position_widens_the_error_bars_of_its_change(start_client, further_node_count):
    grid = UnmeteredFeeder()
    node = grid.nodes[0]
    for _ in range(further_node_count):
        previous_node, node = node, grid.add_node()
        grid.add_line(previous_node, node, 0.1, c1=0)
        grid.add_load(node, 1e4 + 3e3j)
    # One sensor cannot separate a wrong tap from its own gain error.
    grid.add_voltage_sensor(grid.high_node)
    _, client = start_client(grid.dataset)
    actual = {"transformer": [{"id": grid.transformer, "tap_pos": 2}]}
    doubted, undisputed = (grid.publish_truth(client, update) for update in (actual, {}))
    truth = abs(PowerFlow(apply_update(grid.dataset, actual)).node_voltages[1])

    def study_busbar(estimate):
        study = client.run_study(actual, estimate.snapshot_id)
        busbar = study.buses.loc[grid.nodes[0]]
        assert abs(busbar.u_pu - truth) < 4.5 * busbar.u_sigma_pu
        return busbar.u_sigma_pu / estimate.buses.u_sigma_pu[grid.nodes[0]], study.assumptions

    assert "in doubt" in study_busbar(doubted)[1][0]
    assert study_busbar(undisputed) == (pytest.approx(1, rel=0.2), [])


def test_study_names_the_suspect_zones_that_its_change_affects(start_client):
    grid = StudiedPair(substation_count=1)
    closing = {"line": [{"id": grid.spur, "from_status": 1}]}
    grid.add_voltage_sensor(grid.spur_node)
    _, client = start_client(grid.dataset)
    estimate = publish_frame(
        client, convert_to_frame(PowerFlow(apply_update(grid.dataset, closing)).simulate_readings())
    )
    zone_id = estimate.buses.zone_id[grid.spur_node]
    assert estimate.zones.suspect[zone_id]

    assumptions = client.run_study(closing, estimate.snapshot_id).assumptions

    assert f"zone {zone_id} (switch_state" in assumptions[-1]
    assert client.run_study({}, estimate.snapshot_id).assumptions == []


def test_study_withholds_buses_whose_power_flow_has_another_solution(start_client):
    builder = NetworkBuilder()
    busbar, sagged, healthy = (builder.add_node() for _ in range(3))
    builder.add_source(busbar, u_ref=1)
    u_rated = builder.dataset["node"][0]["u_rated"]
    resistance, sag_pu = 100, 0.4
    for node in sagged, healthy:
        builder.add_line(busbar, node, r1=resistance, x1=0.1, c1=0)
    # A constant power has two voltages, whose sum is the source's.
    power = sag_pu * (1 - sag_pu) * u_rated**2 / resistance
    builder.add_power_sensor(builder.add_load(sagged, power), power / 1e3)
    for node in busbar, sagged, sagged, healthy:
        builder.add_voltage_sensor(node)
    _, client = start_client(builder.dataset)
    voltmeter_ids, (wattmeter_id,) = (
        [sensor["id"] for sensor in builder.dataset[f"sym_{name}_sensor"]] for name in ("voltage", "power")
    )
    frame = {
        "sym_voltage_sensor": {"id": voltmeter_ids, "u_measured": u_rated * np.array([1, sag_pu, sag_pu, 1])},
        "sym_power_sensor": {"id": [wattmeter_id], "p_measured": [power], "q_measured": [0]},
    }
    estimate = publish_frame(client, frame)
    assert estimate.buses.u_pu[sagged] == pytest.approx(sag_pu, abs=0.03)

    study = client.run_study({}, estimate.snapshot_id)

    assert study.buses.status[sagged] == "unobservable"
    assert study.buses.u_pu[healthy] == pytest.approx(estimate.buses.u_pu[healthy], abs=0.002)
    assert "does not reproduce their estimate" in study.assumptions[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K640")
def test_study_has_the_voltage_of_a_generator_behind_a_large_angle(start_client):
    builder = NetworkBuilder()
    busbar, plant = builder.add_node(), builder.add_node()
    builder.add_source(busbar, u_ref=1)
    u_rated = builder.dataset["node"][0]["u_rated"]
    impedance, voltage = 1 + 100j, np.exp(1j * np.radians(70))
    builder.add_line(busbar, plant, r1=impedance.real, x1=impedance.imag, c1=0)
    power = u_rated**2 * voltage * np.conj((1 - voltage) / impedance)
    wattmeter_id = builder.add_power_sensor(builder.add_load(plant, power), abs(power) / 1e3)
    voltmeter_ids = [builder.add_voltage_sensor(node) for node in (busbar, plant, plant)]
    _, client = start_client(builder.dataset)
    frame = {
        "sym_voltage_sensor": {"id": voltmeter_ids, "u_measured": [u_rated] * 3},
        "sym_power_sensor": {"id": [wattmeter_id], "p_measured": [power.real], "q_measured": [power.imag]},
    }
    estimate = publish_frame(client, frame)
    if estimate.buses.u_pu[plant] != pytest.approx(1, abs=0.01):
        pytest.fail(f"the estimate is {estimate.buses.u_pu[plant]} pu instead of 1")

    assert client.run_study({}, estimate.snapshot_id).buses.u_pu[plant] == pytest.approx(1, abs=0.01)


FUSED_FEEDER = """
clear
new circuit.sample basekv=12.47 pu=1.02
new linecode.three nphases=3 units=km normamps=200 rmatrix=[0.41|0.09 0.42|0.1 0.08 0.4]
~ xmatrix=[0.63|0.31 0.65|0.26 0.24 0.64] cmatrix=[9|0 9|0 0 9]
new line.trunk bus1=sourcebus bus2=fork linecode=three length=6 units=km
new line.a phases=1 bus1=fork.1 bus2=fuse.1 r1=0.01 x1=0.01 length=1
new line.b like=a bus1=fork.2 bus2=fuse.2
new line.c like=a bus1=fork.3 bus2=fuse.3
new line.spur bus1=fuse bus2=plant linecode=three length=5 units=km
new load.wye bus1=plant phases=3 conn=wye kv=12.47 kw=900 kvar=300
"""
DELTA_LOAD = "new load.delta bus1=plant phases=3 conn=delta kv=12.47 kw=1800 kvar=700\n"
DELTA_COILS = """
new transformer.service phases=3 windings=2 buses=[plant low] conns=[delta wye] kvs=[12.47 0.48] kvas=[2000 2000] xhl=5
new load.low bus1=low phases=3 conn=wye kv=0.48 kw=1200 kvar=400
"""


@pytest.mark.parametrize(
    ("backfeed", "ends"),
    [(DELTA_LOAD, ("from", "to")), (DELTA_COILS, ("from", "to")), (DELTA_LOAD, ("from",))],
    ids=["load", "coils", "one_open_end"],
)
def test_study_starts_from_an_estimate_with_a_backfed_phase(
    run_gridse, gridse_binary, start_cluster, tmp_path, backfeed, ends
):
    model = import_model(gridse_binary, write_circuit(tmp_path, FUSED_FEEDER + backfeed + BASES), tmp_path)
    opening, closing = (
        {"asym_line": [{"id": model.get_id("Line.a")} | {f"{end}_status": status for end in ends}]} for status in (0, 1)
    )
    document = json.loads(model.path.read_text())
    (tmp_path / "open.json").write_text(json.dumps(document | {"data": apply_update(document["data"], opening)}))
    trials = StudyTrials(run_gridse, tmp_path, tmp_path / "open.json", "substation")
    (tmp_path / "input.json").write_text(json.dumps(trials.document))
    cluster = start_cluster("--period-ms", PERIOD_MS, network=tmp_path / "input.json")
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=60) as client:
        estimate = publish_frame(client, trials.frame)
        unchanged, restoration = (client.run_study(update, estimate.snapshot_id) for update in ({}, closing))

    estimated = estimate.tables["phases"]
    assert list(estimated.status[model.get_id("plant")] == "unobservable") == [True, False, False]
    np.testing.assert_allclose(unchanged.tables["phases"].u_pu, estimated.u_pu, rtol=0, atol=1e-6)
    assert unchanged.violations.empty
    scores = trials.score_study(restoration, trials.solve_power_flow(closing)).dropna()
    assert len(scores) >= 9
    assert (scores.error.abs() < 4 * scores.sigma).all()
