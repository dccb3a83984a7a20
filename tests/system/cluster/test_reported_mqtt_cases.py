"""Runs the MQTT cases in reported-cases-0.3/ of the reference data. docs/testing.md describes a case."""

import datetime
import json
import re
import shutil
import socket
import zoneinfo

from .broker import write_broker_config
from .telemetry_site import run_periodically
from .test_telemetry_connections import run_dry_run


def pytest_generate_tests(metafunc):
    data_directory = metafunc.config.getoption("--reference-data")
    names = sorted(path.name for path in data_directory.glob("reported-cases-0.3/mqtt-*")) if data_directory else [None]
    metafunc.parametrize("name", names)


def list_messages(directory, connection):
    if not connection:
        messages = json.loads((directory / "messages.json").read_text())
        return [
            {"topic": message["topic"], "payload": message.get("payload") or bytes.fromhex(message["payload_hex"])}
            for message in messages
        ]
    payload = connection.get("payload", {})
    if zone := connection.get("time_zone"):
        payload = payload | {"Time": datetime.datetime.now(zoneinfo.ZoneInfo(zone)).strftime("%Y-%m-%dT%H:%M:%S")}
    return [{"topic": "meter", "payload": json.dumps(payload)}]


def test_dry_run_has_the_expected_result(gridse_binary, reference_data, broker, tmp_path, name):
    for path in (reference_data / "reported-cases-0.3" / name).iterdir():
        shutil.copyfile(path, tmp_path / path.name.replace("input", "network"))
    connection_file = tmp_path / "connection.json"
    connection = json.loads(connection_file.read_text()) if connection_file.exists() else {}
    addresses, error_pattern = connection.get("host_addresses", ()), connection.get("error_pattern")
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_server,
        run_periodically(100, lambda _: broker.publish_messages(list_messages(tmp_path, connection))),
    ):
        port = silent_server.getsockname()[1] if error_pattern else broker.port
        config_file = write_broker_config(tmp_path, port, *connection.get("source_lines", []))
        if addresses:
            config_file.write_text(config_file.read_text().replace("127.0.0.1", "broker.test"))
        output = run_dry_run(gridse_binary, tmp_path, addresses=addresses)
    if error_pattern:
        assert re.search(error_pattern, output.partition("last error:")[2].splitlines()[0])
    else:
        assert re.search("source meters: connected.*3 points, 0 silent.* 0 suspect", output, re.DOTALL), output
        assert "invalid_" not in output
