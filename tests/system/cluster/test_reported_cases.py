"""Runs reported-cases/ of the reference data. docs/testing.md describes a case."""

import json
import shutil
import subprocess
import time

import pytest

from .broker import write_broker_config


def pytest_generate_tests(metafunc):
    """Give the cases with messages to the test with a broker, and the others to the other test."""
    names = [None]
    if data_directory := metafunc.config.getoption("--reference-data"):
        directories = sorted(path.parent for path in data_directory.glob("reported-cases/*/expected.json"))
        has_broker = "broker" in metafunc.fixturenames
        names = [directory.name for directory in directories if (directory / "messages.json").exists() == has_broker]
    metafunc.parametrize("name", names)


@pytest.fixture
def expected(reference_data, name, tmp_path, monkeypatch):
    """The case's expected.json. The working directory is a copy of the case."""
    for path in (reference_data / "reported-cases" / name).iterdir():
        shutil.copyfile(path, tmp_path / path.name)
    monkeypatch.chdir(tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


def test_estimate_has_the_expected_voltages(run_gridse, expected, tmp_path):
    arguments = expected.get("arguments", [])
    if "--updates" not in arguments and (tmp_path / "updates.json").exists():
        arguments += ["--updates", "updates.json"]
    run_gridse("estimate", expected.get("input_file", "input.json"), "--output", "output.json", *arguments)
    output = json.loads((tmp_path / "output.json").read_text())
    nodes = {node["id"]: node for node in (output["data"][-1] if output["is_batch"] else output["data"])["node"]}
    for expected_node in expected["node"]:
        node = {key: nodes[expected_node["id"]][key] for key in expected_node}
        assert node == pytest.approx(expected_node, abs=expected["tolerance_pu"])
    for snapshot in output["gridse"]["snapshots"]:
        if (limit := expected.get("max_suspect_zones")) is not None:
            assert sum(zone["suspect"] for zone in snapshot["zones"]) <= limit
        if (limit := expected.get("max_rejected")) is not None:
            assert len(snapshot["rejected_sensors"]) <= limit


def test_dry_run_accepts_the_messages(gridse_binary, expected, broker, tmp_path):
    messages = json.loads((tmp_path / "messages.json").read_text())
    options = ["--telemetry", write_broker_config(tmp_path, broker.port), "--period-ms", "500", *expected["arguments"]]
    with subprocess.Popen([gridse_binary, "points", "check", "input.json", *options]) as process:
        while process.poll() is None:
            broker.publish_messages(messages)
            time.sleep(0.05)
    assert process.returncode == 0
