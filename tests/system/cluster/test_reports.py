"""gridse-report judges what the alarms judge, for the whole of its range."""

import json
import re
import tarfile

import gridse
import pandas as pd
import pytest
from gridse.reporting.source import AggregateSource

from gridse_check.reference.dataset import parse_scenarios, write_dataset
from gridse_check.simulation import PowerFlow
from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase
from small_networks import Feeder

from .harness import TIMEOUT_S, wait_until
from .model_revision import ADDED_BUS_ID
from .release_fixture import FIXTURE_DIRECTORY, check_responses, run_cluster
from .test_aggregates import run_report
from .test_alarm_lost_readings import PERIOD_MS, publish_readings
from .test_phase_alarms import PhaseSite, compute_unbalance

# A corner-grounded delta: one phase has 0 pu to ground, and the others 1.7 pu.
DELTA_SERVICE = """
new transformer.mill phases=3 windings=2 buses=[fork mill] conns=[delta delta] kvs=[12.47 0.48] kvas=[500 500] xhl=3
new reactor.corner bus1=mill.2 phases=1 r=0.01 x=0
new load.mill bus1=mill phases=3 conn=delta kv=0.48 kw=100 kvar=30
"""
OPTIONS = ("--aggregate-interval", "1s")


def wait_for_aggregates(cluster):
    last_id = cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"]
    wait_until(
        lambda: cluster.exchange_json("GET", "/v1/aggregates?to=0")["complete_time_ms"] > last_id, "all are saved"
    )


def list_violated_bus_ids(cluster, tmp_path):
    result = run_report(cluster, tmp_path / "report.html")
    assert result.returncode == 0, result.stderr
    page = (tmp_path / "report.html").read_text()
    return set(map(int, re.findall(r'<tr class="violated">\s*<td>[^<]*<td>(\d+)', page)))


def test_delta_service_is_aggregated_and_judged_between_its_phases(start_cluster, run_gridse, gridse_binary, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + DELTA_SERVICE + BASES), tmp_path)
    site = PhaseSite(PhaseCase(run_gridse, tmp_path), model)
    site.start(lambda *arguments, **options: start_cluster(*arguments, *OPTIONS, **options))
    site.publish_snapshot()
    wait_for_aggregates(site.cluster)
    bus_id = model.get_id("mill")

    with gridse.Client.from_cluster_file(site.cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        estimate = client.get_latest_estimate()
        published = estimate.phases.loc[bus_id]
        rows = {
            table: client.get_aggregates(estimate.snapshot_id - 999, estimate.snapshot_id, table, bus=bus_id)
            for table in ("phases", "service_voltages", "unbalances")
        }
    assert list(rows["phases"].u_mean_pu) == pytest.approx(list(published.u_pu), abs=1e-4)
    assert rows["phases"].u_mean_pu.max() > 1.5
    assert list(rows["service_voltages"].u_mean_pu) == pytest.approx(list(published.u_line_pu), abs=1e-4)
    assert rows["service_voltages"].is_line_voltage.all()
    assert list(rows["unbalances"].unbalance_mean) == pytest.approx([compute_unbalance(published)], abs=1e-4)
    assert bus_id not in list_violated_bus_ids(site.cluster, tmp_path)


@pytest.mark.parametrize("change", ["removal", "per_phase"])
def test_activation_keeps_an_earlier_violation(start_cluster, tmp_path, change):
    feeder = Feeder(node_count=3)
    for node in feeder.nodes:
        feeder.add_voltage_sensor(node)
    for line in feeder.lines:
        feeder.elements[line].update(r1=1, x1=0.6, r0=3, x0=2, c0=3e-7, tan0=0)
    feeder.elements[feeder.lines[-1]]["r1"] = 200
    network_file = tmp_path / "network.json"
    write_dataset(network_file, feeder.dataset)
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, *OPTIONS, network=network_file)
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    wait_for_aggregates(cluster)
    bus_id = feeder.nodes[-1]
    assert list_violated_bus_ids(cluster, tmp_path) == {bus_id}

    document = json.loads(network_file.read_text())
    if change == "per_phase":
        document["gridse"] = {"three_phase": True}
    else:
        for elements in document["data"].values():
            keys = ("id", "node", "to_node", "measured_object")
            elements[:] = [element for element in elements if bus_id not in map(element.get, keys)]
    cluster.exchange_json("POST", "/v1/models?request_id=new", json=document)

    assert list_violated_bus_ids(cluster, tmp_path) == {bus_id}
    assert run_report(cluster, tmp_path / "rows.parquet").returncode == 0
    assert pd.read_parquet(tmp_path / "rows.parquet").u_rated.notna().all()


def test_report_names_the_buses_of_a_model_whose_ids_others_have_taken(start_cluster, tmp_path):
    def make_model(names):
        """The bus Sagged has a weak line. IDs follow from the position."""
        feeder = Feeder(node_count=len(names))
        for node in feeder.nodes:
            feeder.add_voltage_sensor(node)
        feeder.elements[feeder.lines[-1]]["r1"] = 200 if names[-1] == "Sagged" else 1
        write_dataset(tmp_path / "network.json", feeder.dataset)
        labels = dict(zip(feeder.nodes, names, strict=True))
        document = json.loads((tmp_path / "network.json").read_text())
        (tmp_path / "network.json").write_text(
            json.dumps(document | {"gridse": {"names": labels, "external_ids": labels}})
        )
        return feeder

    feeder = make_model(["Source", "Healthy", "Sagged"])
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, *OPTIONS, network=tmp_path / "network.json")
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    wait_for_aggregates(cluster)

    for names in ["Source", "Added", "Healthy", "Sagged"], ["Source", "Added", "Healthy", "Other"]:
        make_model(names)
        cluster.exchange_json(
            "POST", f"/v1/models?request_id={names[-1]}", data=(tmp_path / "network.json").read_text()
        )
        assert run_report(cluster, tmp_path / "report.html").returncode == 0
        page = (tmp_path / "report.html").read_text()
        assert re.findall(r'<tr class="violated">\s*<td>([^<]*)', page) == ["Sagged"]
        assert run_report(cluster, tmp_path / "rows.parquet").returncode == 0
        rows = pd.read_parquet(tmp_path / "rows.parquet")
        assert set(rows.name) == {"Source", "Healthy", "Sagged"}
        assert list(rows.u_mean_pu < 0.9) == list(rows.name == "Sagged")
        assert not rows.duplicated(["name", "start_time"]).any()


def test_rows_of_release_0_4_0_keep_their_length_under_another_interval(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    (tmp_path / "settings.toml").write_text('aggregate_interval = "1h"\n')
    with run_cluster(gridse_binary, tmp_path) as cluster:
        check_responses(cluster, tmp_path)
        response = cluster.exchange_json("GET", "/v1/aggregates")
    assert (response["interval_ms"], set(response["aggregates"]["duration_ms"])) == (3_600_000, {1000})


def test_reads_follow_a_renumbering_of_release_0_4_0(gridse_binary, tmp_path):
    """The fixture's models: one that replaces the last bus, one that gives it the same new ID, and two rollbacks."""
    with tarfile.open(FIXTURE_DIRECTORY / "0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:

        def read_rows(query):
            return pd.DataFrame(cluster.exchange_json("GET", f"/v1/aggregates?{query}")["aggregates"])

        replacement_row, renumbered_row = read_rows(f"bus={ADDED_BUS_ID}&newest_ids=false").itertuples()
        (dataset,) = parse_scenarios(json.loads((tmp_path / "input.json").read_text()))
        bus_id = dataset["node"][-1]["id"]
        means = read_rows(f"bus={bus_id}").set_index("start_time_ms").u_mean_pu
        assert replacement_row.start_time_ms not in means
        assert list(read_rows(f"bus={ADDED_BUS_ID}").start_time_ms) == [replacement_row.start_time_ms]
        models = cluster.exchange_json("GET", "/v1/models")["models"]
        version = models[-4]["model_version"]
        assert list(read_rows(f"bus={ADDED_BUS_ID}&model_version={version}").u_mean_pu) == list(means)

        def read_history(row):
            path = f"/v1/buses/{bus_id}/history?from={row.start_time_ms}&to={row.start_time_ms + row.duration_ms - 1}"
            return pd.DataFrame(cluster.exchange_json("GET", path)["history"]).u_pu.dropna()

        assert read_history(replacement_row).empty
        assert list(read_history(renumbered_row)) == pytest.approx([renumbered_row.u_mean_pu], abs=1e-6)
        # The stored row may have samples of two buses if an activation lies within its interval.
        assert means.get(renumbered_row.start_time_ms, renumbered_row.u_mean_pu) == renumbered_row.u_mean_pu


def test_range_from_1970_takes_no_request_per_window(start_cluster, tmp_path):
    feeder = Feeder(node_count=3)
    feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, *OPTIONS, network=tmp_path / "network.json")
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    wait_for_aggregates(cluster)
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        source = AggregateSource(client)
        (rows,) = source.read_parts("aggregates", 0, source.complete_time_ms)
    assert set(rows.bus_id) == set(feeder.nodes)
