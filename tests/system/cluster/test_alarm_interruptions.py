"""Alarms across a restart of the cluster and a model activation, and stopped flows that are no opening."""

import copy
from functools import partial
from itertools import pairwise

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import remove_elements, write_dataset
from gridse_check.simulation import PowerFlow

from .alarm_islands import VIOLATIONS, Islands
from .harness import wait_until
from .test_alarm_events import RECOVERY_SNAPSHOT_LIMIT, IslandCluster, choose_losses, select_active
from .test_alarm_lost_readings import PERIOD_MS, publish_readings

ZONE_STATUSES = "fresh", "unobservable", "deenergized"


@pytest.mark.parametrize(("seed", "is_loss_first"), [(11, True), (12, False)])
def test_alarms_outlast_their_sensors_across_a_restart_and_an_activation(
    start_cluster, run_gridse, tmp_path, seed, is_loss_first
):
    islands = Islands(seed, VIOLATIONS, 1)
    site = IslandCluster(partial(start_cluster, "--area-size", 200), tmp_path / "network.json", islands)
    raised = select_active(site.publish_snapshots(3, has_events=True))
    assert len(raised) > 10
    losses = choose_losses(islands)

    def assert_alarms_are_active(step):
        alarms = site.publish_snapshots(4, has_events=True, **losses)
        cleared = [alarms[alarm["id"]] for alarm in raised if alarms[alarm["id"]]["state"] != "active"]
        assert site.describe_alarms(cleared) == [], step
        return alarms

    if is_loss_first:
        assert_alarms_are_active("loss")
    site.cluster.kill_all_processes()
    site.cluster.start_process()
    site.cluster.wait_until_ready()
    if is_loss_first:
        assert_alarms_are_active("restart")
    model = copy.deepcopy(islands.dataset)
    for load in model["sym_load"][::2]:
        load.update(p_specified=0.8 * load["p_specified"], q_specified=0.8 * load["q_specified"])
    write_dataset(tmp_path / "changed.json", model)
    run_gridse("model", "activate", "--cluster", site.cluster.cluster_file, tmp_path / "changed.json")
    alarms = assert_alarms_are_active("activation")
    estimate = site.cluster.exchange_json("GET", "/v1/estimates/latest")
    assert site.cluster.exchange_json("GET", f"/v1/topology/{estimate['topology_version']}")["has_kept_causes"]
    assert "confirmed" in run_gridse("audit", "--cluster", site.cluster.cluster_file, estimate["snapshot_id"]).stdout

    for _ in range(RECOVERY_SNAPSHOT_LIMIT):
        if select_active(alarms):
            alarms = site.publish_snapshots(1, has_events=False)
    assert site.describe_alarms(select_active(alarms)) == []


def test_alarm_outlasts_a_loss_that_is_longer_than_the_retention(start_cluster, tmp_path):
    builder = NetworkBuilder()
    node = builder.add_node()
    builder.add_source(node, u_ref=1)
    voltmeter = builder.add_voltage_sensor(node)
    builder.add_line(node, node := builder.add_node(), i_n=100)
    meter = builder.add_power_sensor(load := builder.add_load(node, 1e6 + 3e5j), 2e4)
    write_dataset(tmp_path / "network.json", builder.dataset)
    options = "--workers", 2, "--period-ms", PERIOD_MS, "--retention", "2s"
    cluster = start_cluster(*options, network=tmp_path / "network.json")
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
    usual_readings = PowerFlow(builder.dataset).simulate_readings()
    builder.elements[load].update(p_specified=4.5e6, q_specified=1.35e6)
    (alarm,) = publish_readings(cluster, PowerFlow(builder.dataset).simulate_readings())

    def has_violation_expired():
        publish_readings(cluster, remove_elements(usual_readings, {meter, voltmeter}), ZONE_STATUSES)
        return cluster.send_request("GET", f"/v1/estimates/{alarm['observed_snapshot_id']}").status_code == 410

    wait_until(has_violation_expired, "the snapshot of the violation has expired")
    for _ in range(4):
        (alarm,) = publish_readings(cluster, usual_readings, pseudo=[meter])

    assert alarm["state"] == "active"


@pytest.mark.parametrize("has_restart", [False, True])
def test_overload_outlasts_a_partial_return_of_readings_after_the_retention(start_cluster, tmp_path, has_restart):
    islands = Islands(37, VIOLATIONS, 1)
    site = IslandCluster(partial(start_cluster, "--retention", "3s"), tmp_path / "network.json", islands)
    raised = select_active(site.publish_snapshots(3, has_events=True))
    losses = choose_losses(islands)
    other_ids = set().union(*(island.element_ids for island in islands.islands[1:]))

    def has_violation_expired():
        readings = remove_elements(islands.simulate_snapshot(has_events=True)[0], other_ids)
        publish_readings(site.cluster, readings, ZONE_STATUSES)
        return site.cluster.send_request("GET", f"/v1/estimates/{raised[0]['observed_snapshot_id']}").status_code == 410

    wait_until(has_violation_expired, "the snapshot of the violation has expired")
    if has_restart:
        site.cluster.kill_all_processes()
        site.cluster.start_process()
        site.cluster.wait_until_ready()
    alarms = site.publish_snapshots(4, has_events=True, **losses)

    cleared = [alarms[alarm["id"]] for alarm in raised if alarms[alarm["id"]]["state"] != "active"]
    assert site.describe_alarms(cleared) == []
    for _ in range(RECOVERY_SNAPSHOT_LIMIT):
        if select_active(alarms):
            alarms = site.publish_snapshots(1, has_events=False)
    assert site.describe_alarms(select_active(alarms)) == []


class Spur(NetworkBuilder):
    """Two lines with flow sensors, and beyond them a third line to `load_count` metered loads."""

    def __init__(self, load_count):
        super().__init__()
        nodes = [self.add_node() for _ in range(5)]
        self.add_source(nodes[0], u_ref=1)
        self.add_voltage_sensor(nodes[0])
        self.lines = [self.add_line(first, second, 0.3, c1=3e-9) for first, second in pairwise(nodes)]
        self.add_power_sensor(self.add_load(nodes[1], 5e5 + 1e5j), 5e3)
        for line in self.lines[1:3]:
            self.add_power_sensor(line, 5e3)
        self.loads = [self.add_load(nodes[-1], 4e5 + 1e5j) for _ in range(load_count)]
        for load in self.loads:
            self.add_power_sensor(load, 5e3)
        self.rng = np.random.default_rng(1)

    def publish_snapshots(self, cluster, count):
        for _ in range(count):
            alarms = publish_readings(cluster, PowerFlow(self.dataset).simulate_readings(self.rng), ZONE_STATUSES)
        return alarms


@pytest.fixture
def start_spur(start_cluster, tmp_path):
    def start_with_loads(load_count):
        spur = Spur(load_count)
        write_dataset(tmp_path / "network.json", spur.dataset)
        cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=tmp_path / "network.json")
        cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
        assert spur.publish_snapshots(cluster, 2) == []
        return spur, cluster

    return start_with_loads


def test_one_appliance_that_stops_under_several_sensors_is_no_opening(start_spur):
    spur, cluster = start_spur(1)
    spur.elements[spur.loads[0]].update(p_specified=0, q_specified=0)
    assert spur.publish_snapshots(cluster, 3) == []


@pytest.mark.parametrize("component", ["line", "sym_load"])
def test_reported_opening_raises_no_alarm(start_spur, component):
    spur, cluster = start_spur(3)
    changes = {
        "line": [{"id": spur.lines[-1], "from_status": 0}],
        "sym_load": [{"id": key, "status": 0} for key in spur.loads],
    }[component]
    for change in changes:
        spur.elements[change["id"]].update(change)
    cluster.exchange_json(
        "POST", "/v1/topology/changes", json={"request_id": "opening", "update": {component: changes}}
    )
    assert spur.publish_snapshots(cluster, 3) == []


@pytest.mark.parametrize("interruption", ["none", "restart", "no_readings"])
def test_unreported_opening_raises_an_alarm(start_spur, interruption):
    spur, cluster = start_spur(3)
    spur.elements[spur.lines[1]]["from_status"] = 0
    if interruption == "restart":
        cluster.kill_all_processes()
        cluster.start_process()
        cluster.wait_until_ready()
    if interruption == "no_readings":
        publish_readings(
            cluster,
            {"sym_voltage_sensor": PowerFlow(spur.dataset).simulate_readings(spur.rng)["sym_voltage_sensor"]},
            ZONE_STATUSES,
        )
    alarms = spur.publish_snapshots(cluster, 3)
    assert [(alarm["kind"], alarm["state"]) for alarm in alarms] == [("unreported_opening", "active")]


def test_alarm_of_a_lone_voltmeter_clears_after_a_transfer(start_cluster, tmp_path):
    builder = NetworkBuilder()
    source_node, busbar, middle, end, neighbor = (builder.add_node() for _ in range(5))
    source = builder.add_source(source_node, u_ref=1)
    builder.add_line(source_node, busbar, 0.1)
    node_pairs = (busbar, middle), (neighbor, middle), (middle, end), (busbar, neighbor)
    head, tie, *_ = (builder.add_line(*nodes, r1=2, x1=2, c1=0) for nodes in node_pairs)
    builder.elements[tie]["from_status"] = 0
    for node, power in ((neighbor, 2e5 + 5e4j), (middle, 5e4 + 1e4j), (end, 1e6 + 3e5j)):
        builder.add_load(node, power)
    builder.add_voltage_sensor(end, 0.002)
    write_dataset(tmp_path / "network.json", builder.dataset)
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=tmp_path / "network.json")
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})

    def publish_snapshots(u_ref, count):
        builder.elements[source]["u_ref"] = u_ref
        for _ in range(count):
            alarms = publish_readings(cluster, PowerFlow(builder.dataset).simulate_readings(), ZONE_STATUSES)
        return alarms

    publish_snapshots(0.863, 2)
    changes = [{"id": tie, "from_status": 1}, {"id": head, "from_status": 0}]
    for change in changes:
        builder.elements[change["id"]].update(change)
    cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "transfer", "update": {"line": changes}})
    assert [alarm["state"] for alarm in publish_snapshots(0.863, 2)] == ["active"]

    (alarm,) = publish_snapshots(1, RECOVERY_SNAPSHOT_LIMIT)

    assert (alarm["state"], alarm["uncertain_recovery"]) == ("cleared", True)
