"""Reads of a range in which an activation has changed the meaning of an ID."""

import io
import json
import uuid

import pandas as pd
import pytest

from gridse_check.reference.dataset import write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import Feeder

from .harness import wait_until
from .test_alarm_lost_readings import PERIOD_MS, publish_readings
from .test_reports import OPTIONS, wait_for_aggregates

SPUR_BUS_ID = 100


class SpurModels:
    """A cluster whose later models add the bus SPUR_BUS_ID and its line to the first."""

    def __init__(self, start_cluster, network_file):
        self.feeder = Feeder(node_count=2)
        for node in self.feeder.nodes:
            self.feeder.add_voltage_sensor(node)
        self.network_file = network_file
        write_dataset(network_file, self.feeder.dataset)
        self.cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=network_file)

    def activate_spur(self, external_id, **line_attributes):
        """Return the version of the new model."""
        document = json.loads(self.network_file.read_text())
        nodes, lines = document["data"]["node"], document["data"]["line"]
        nodes.append(nodes[0] | {"id": SPUR_BUS_ID})
        lines.append(lines[0] | {"id": SPUR_BUS_ID + 1, "to_node": SPUR_BUS_ID} | line_attributes)
        external_ids = {node: f"Bus {node}" for node in self.feeder.nodes} | {SPUR_BUS_ID: external_id}
        document["gridse"] = {"external_ids": external_ids}
        path = f"/v1/models?request_id={uuid.uuid4()}"
        return self.cluster.exchange_json("POST", path, json=document)["topology_version"]

    def reactivate_model(self, version):
        self.cluster.exchange_json("POST", f"/v1/models/{version}/activation?request_id={uuid.uuid4()}")

    def publish_estimate(self):
        """Return the snapshot ID of an estimate of the active model."""
        first_id = self.cluster.exchange_json("GET", "/v1/models")["models"][0]["effective_snapshot_id"]

        def publish_once():
            publish_readings(self.cluster, PowerFlow(self.feeder.dataset).simulate_readings())
            snapshot_id = self.cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"]
            return snapshot_id >= first_id and snapshot_id

        return wait_until(publish_once, "the active model has an estimate")

    def has_spur_value(self, snapshot_id, **parameters):
        parameters |= {"from": snapshot_id, "to": snapshot_id}
        history = self.cluster.exchange_json("GET", f"/v1/buses/{SPUR_BUS_ID}/history", params=parameters)["history"]
        return history["status"] != ["absent"]


@pytest.fixture
def models(start_cluster, tmp_path):
    return SpurModels(start_cluster, tmp_path / "network.json")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K610: a rollback hides that an ID was reused")
def test_rollback_keeps_two_removed_buses_with_one_id_apart(models):
    models.activate_spur("First")
    snapshot_id = models.publish_estimate()
    models.reactivate_model(1)
    models.activate_spur("Second")
    if models.has_spur_value(snapshot_id):
        pytest.fail("the history of Second has a value of First before the second rollback")

    models.reactivate_model(1)

    assert not models.has_spur_value(snapshot_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K611: an earlier model's IDs miss a returned element")
def test_history_under_an_earlier_model_continues_after_a_rollback_to_it(models):
    version = models.activate_spur("First")
    models.activate_spur("Second")
    models.reactivate_model(version)
    snapshot_id = models.publish_estimate()
    if not models.has_spur_value(snapshot_id):
        pytest.fail("the history of First has no value under the newest model")

    assert models.has_spur_value(snapshot_id, model_version=version)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K614: a returned element lacks its earlier values")
def test_rollback_over_two_activations_returns_the_history_of_a_bus(models):
    version = models.activate_spur("First")
    snapshot_id = models.publish_estimate()
    models.activate_spur("First", r1=2)
    if not models.has_spur_value(snapshot_id):
        pytest.fail("the history of First has no value before its replacement")
    models.activate_spur("Second")

    models.reactivate_model(version)

    assert models.has_spur_value(snapshot_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K612: a range export filters by each snapshot's own IDs")
def test_export_of_a_bus_omits_an_earlier_bus_with_its_id(models, run_gridse):
    models.activate_spur("First")
    first_id = models.publish_estimate()
    models.activate_spur("Second")
    last_id = models.publish_estimate()

    options = "--bus", SPUR_BUS_ID, "--from", first_id, "--to", last_id, "--output", "-"
    rows = pd.read_csv(io.StringIO(run_gridse("export", "--cluster", models.cluster.cluster_file, *options).stdout))

    snapshot_ids = set(rows.dropna(subset="id").snapshot_id)
    if last_id not in snapshot_ids:
        pytest.fail(f"the export has no row of Second in snapshot {last_id}")
    assert first_id not in snapshot_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K613: a rerouted line and a new bus void all line IDs")
def test_unchanged_lines_without_labels_keep_their_loadings(start_cluster, tmp_path):
    feeder = Feeder(node_count=6)
    for node in feeder.nodes:
        feeder.add_voltage_sensor(node)
    for line in feeder.lines:
        feeder.elements[line]["i_n"] = 100
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    network_file = tmp_path / "network.json"
    write_dataset(network_file, feeder.dataset)
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, *OPTIONS, network=network_file)
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    wait_for_aggregates(cluster)

    def list_branch_ids(**parameters):
        response = cluster.exchange_json("GET", "/v1/aggregates", params={"table": "loadings", **parameters})
        return response["loadings"]["branch_id"]

    feeder.add_line(feeder.nodes[0], feeder.add_node())
    feeder.elements[feeder.lines[3]].update(from_node=feeder.nodes[1], to_node=feeder.nodes[5])
    write_dataset(network_file, feeder.dataset)
    cluster.exchange_json("POST", "/v1/models?request_id=rerouting", data=network_file.read_text())
    if feeder.lines[0] not in list_branch_ids(newest_ids="false"):
        pytest.fail(f"the line {feeder.lines[0]} has no stored loading")

    assert feeder.lines[0] in list_branch_ids()
