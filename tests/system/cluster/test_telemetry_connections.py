"""The sockets of the connectors, in dry runs."""

import contextlib
import os
import re
import socket
import ssl
import struct
import subprocess
import time

import pytest

from gridse_check.phasor_frames import START_COMMAND, STOP_COMMAND
from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .broker import write_broker_config
from .phasor_unit import FRAME_INTERVAL_MS, PhasorUnit
from .telemetry_site import TcpServer, get_time_ms, run_periodically
from .test_unsolicited_stream import DATA_FRAME, encode_configuration, encode_frame

CHECK_ARGUMENTS = ("points", "check", "network.json", "--telemetry", "telemetry.toml", "--period-ms", "500")


def write_phasor_files(directory, *settings):
    feeder = Feeder(node_count=2)
    write_dataset(directory / "network.json", feeder.dataset)
    (directory / "points.csv").write_text(f"address,sensor,unit\npdc/1#CB,{feeder.lines[0]},status")
    lines = ["format_version = 1", 'points = "points.csv"', "[sources.pdc]", 'protocol = "c37.118"', "stream_id = 9"]
    (directory / "telemetry.toml").write_text("\n".join([*lines, *settings]))


def send_stream(gridse_binary, directory, sender, port):
    """Send to `port` during a dry run, and return its output."""
    with subprocess.Popen([gridse_binary, *CHECK_ARGUMENTS], cwd=directory, stdout=subprocess.PIPE, text=True) as run:
        while run.poll() is None:
            for frame in (encode_configuration([1], 1), encode_frame(DATA_FRAME, bytes(8))):
                sender.sendto(frame, ("127.0.0.1", port))
            time.sleep(0.05)
        return run.stdout.read()


@pytest.mark.parametrize(
    ("setting", "is_accepted"), [("", False), ('address = "127.0.0.1:{}"', False), ('senders = ["127.0.0.2"]', True)]
)
def test_listen_address_accepts_only_the_configured_device(gridse_binary, base_port, tmp_path, setting, is_accepted):
    write_phasor_files(
        tmp_path, f'listen = ["127.0.0.1:{base_port}"]', 'transport = "udp"', setting.format(base_port + 1)
    )
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.2", 0))
        output = send_stream(gridse_binary, tmp_path, sender, base_port)
    assert ("1 points, 0 silent" in output) == is_accepted
    assert ("datagrams_of_other_senders" in output) != is_accepted


def test_listen_address_accepts_the_device_that_a_host_name_stands_for(gridse_binary, base_port, tmp_path):
    with socket.create_server(("127.0.0.1", base_port + 1)), socket.socket(type=socket.SOCK_DGRAM) as sender:
        write_phasor_files(tmp_path, f'listen = ["0.0.0.0:{base_port}"]', f'address = "localhost:{base_port + 1}"')
        assert "1 points, 0 silent" in send_stream(gridse_binary, tmp_path, sender, base_port)


def test_public_listen_address_requires_senders(run_gridse, base_port, tmp_path):
    write_phasor_files(tmp_path, f'listen = ["0.0.0.0:{base_port}"]')
    arguments = (tmp_path / "network.json", "--telemetry", tmp_path / "telemetry.toml", "--snapshots", 0)
    assert "senders is missing" in run_gridse("points", "check", *arguments, check=False).stderr


def test_ending_client_leaves_a_stream_to_listen_addresses_running(gridse_binary, base_port, tmp_path):
    address = f'address = "127.0.0.1:{base_port + 1}"'
    write_phasor_files(
        tmp_path, f'listen = ["127.0.0.1:{base_port}"]', 'transport = "udp"', address, "timeout_ms = 60000"
    )
    with socket.socket(type=socket.SOCK_DGRAM) as device:
        device.bind(("127.0.0.1", base_port + 1))
        send_stream(gridse_binary, tmp_path, device, base_port)
        device.sendto(bytes(18), device.getsockname())
        commands = list(iter(lambda: device.recv(18)[15], 0))
    assert [command for command in commands if command in (STOP_COMMAND, START_COMMAND)][-1] == START_COMMAND


@pytest.mark.parametrize(
    ("setting", "findings"),
    [
        ("configuration = 2", ["1 points, 0 silent"]),
        ("configuration = 3", ["1 points, 1 silent", "set configuration to the type that the device sends"]),
        ("", ["edit: sources: pdc: add `configuration = 2`, because the device sends CFG-2"]),
    ],
)
def test_unsolicited_stream_needs_its_configuration_type(gridse_binary, base_port, tmp_path, setting, findings):
    feeder = Feeder(node_count=2)
    sensor_id = feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    (tmp_path / "points.csv").write_text(f"address,sensor,unit\npdc/1#V,{sensor_id},V")
    (tmp_path / "telemetry.toml").write_text(
        'format_version = 1\npoints = "points.csv"\n[sources.pdc]\nprotocol = "c37.118"\nstream_id = 9\n'
        f'listen = ["127.0.0.1:{base_port}"]\n{setting}'
    )
    command = [gridse_binary, "points", "check", "network.json", "--telemetry=telemetry.toml", "--period-ms=1000"]
    with socket.socket(type=socket.SOCK_DGRAM) as sender, contextlib.closing(PhasorUnit()) as unit:

        def send_frames(time_ms):
            data_frame = encode_frame(DATA_FRAME, struct.pack(">HH6xH", 0, 20_000, 1), time_ms)
            for frame in (unit.encode_configuration(), data_frame):
                sender.sendto(frame, ("127.0.0.1", base_port))

        with run_periodically(FRAME_INTERVAL_MS, send_frames):
            process = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    assert all(finding in process.stdout for finding in findings), process.stdout
    assert (process.returncode == 0) == (setting == "configuration = 2")


def write_voltage_files(directory, broker, voltage_pu):
    feeder = Feeder(node_count=2)
    sensor = feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(directory / "network.json", feeder.dataset)
    (directory / "points.csv").write_text(f"address,sensor,unit,hold_s\nmeters/a#u,{sensor},kV,900")
    write_broker_config(directory, broker.port)
    broker.publish_json("a", {"u": 20 * voltage_pu, "time_ms": get_time_ms()}, retain=True)


def test_broker_connection_works_with_a_high_descriptor(gridse_binary, broker, tmp_path):
    write_voltage_files(tmp_path, broker, 1)
    script = 'ulimit -n 2048; for ((n = 3; n < 1100; n++)); do eval "exec $n</dev/null"; done; exec "$@"'
    command = ["bash", "-c", script, "bash", gridse_binary, *CHECK_ARGUMENTS]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "1 points, 0 silent" in process.stdout


@pytest.mark.parametrize(("voltage_pu", "suspect_count"), [(0.1, 1), (0.71, 1), (1.41, 1), (0.92, 0), (0, 0)])
def test_voltage_far_from_its_rated_value_is_suspect(gridse_binary, broker, tmp_path, voltage_pu, suspect_count):
    write_voltage_files(tmp_path, broker, voltage_pu)
    command = [gridse_binary, *CHECK_ARGUMENTS, "--snapshots", "6"]
    output = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False).stdout
    assert "1 points, 0 silent" in output
    assert output.count("far from the rated voltage") == suspect_count


def run_dry_run(gridse_binary, directory, *arguments, addresses=()):
    """Return the output. The names broker.test and other.test have `addresses`."""
    (directory / "hosts").write_text("".join(f"{address} broker.test other.test\n" for address in addresses))
    environment = os.environ | {"LD_PRELOAD": "libnss_wrapper.so", "NSS_WRAPPER_HOSTS": "hosts"} if addresses else None
    command = [gridse_binary, *CHECK_ARGUMENTS, *arguments]
    options = {"cwd": directory, "env": environment, "stdin": subprocess.DEVNULL, "stderr": subprocess.STDOUT}
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False, **options).stdout


def test_dry_run_gives_each_rows_cause_and_lists_a_state_that_differs(gridse_binary, broker, tmp_path):
    feeder = Feeder(node_count=3)
    meters = [feeder.add_power_sensor(element) for element in (*feeder.loads.values(), feeder.lines[0])]
    feeder.elements[feeder.lines[1]]["from_status"] = 0
    write_dataset(tmp_path / "network.json", feeder.dataset)
    rows = [
        f"a#m.0.v,{meters[0]},kW,900",
        f"b#p,{meters[1]},kW,900",
        f"c,{meters[2]},kW",
        f"a#s,{feeder.lines[1]},from_status",
    ]
    (tmp_path / "points.csv").write_text("\nmeters/".join(["address,sensor,unit,hold_s", *rows]))
    write_broker_config(tmp_path, broker.port, 'status_encoding = "single_point"')
    # A double-point switch sends 1 while it is open.
    broker.publish_json("a", {"s": 1, "m": [{"name": "p", "v": 1}], "time_ms": get_time_ms()}, retain=True)
    broker.publish_json("b", {"p": 1, "time_ms": get_time_ms() + 3_600_000}, retain=True)
    output = run_dry_run(gridse_binary, tmp_path)
    for pattern in (
        r"silent: row 2, .* change the key to m\[name=p\].v",
        r"silent: row 3, .* its time was 35\d\d.\d+ s after its arrival",
        r"silent: row 4, .* no value has arrived",
        r"differs: row 5, element \d+ is reported closed, but the network has it open",
        r'proposal: sources: meters: add `time = "device"`',
    ):
        assert re.search(pattern, output), output


def create_certificate(directory, *options):
    """Write a self-signed broker.crt and broker.key."""
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-keyout", "broker.key", "-out", "broker.crt"]
    subprocess.run([*command, *options], cwd=directory, check=True, capture_output=True)


class TlsServer(TcpServer):
    """Records the server name of each handshake that the client completes."""

    def __init__(self, directory):
        self.names = []
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(directory / "broker.crt", directory / "broker.key")
        self.context.sni_callback = lambda connection, name, _: setattr(connection, "requested_name", name)
        super().__init__()

    def serve_client(self, client):
        with contextlib.suppress(OSError), self.context.wrap_socket(client, server_side=True) as connection:
            if connection.recv(1):
                self.names.append(connection.requested_name)


@pytest.mark.parametrize(
    ("host", "common_name", "alternative_name", "expected_names"),
    [
        ("broker.test", "a", "DNS:broker.test", {"broker.test"}),
        ("other.test", "a", "DNS:broker.test,IP:127.0.0.1", set()),
        ("127.0.0.1", "a", "IP:127.0.0.1", {None}),
        ("127.0.0.1", "127.0.0.1", "email:a@broker.test", {None}),
        ("127.0.0.1", "a", "DNS:broker.test,IP:127.0.0.2", set()),
    ],
)
def test_second_address_is_verified_against_the_host_name(
    gridse_binary, broker, tmp_path, host, common_name, alternative_name, expected_names
):
    write_voltage_files(tmp_path, broker, 1)
    create_certificate(
        tmp_path, "-noenc", "-subj", f"/CN={common_name}", "-addext", f"subjectAltName={alternative_name}"
    )
    with contextlib.closing(TlsServer(tmp_path)) as server:
        path = write_broker_config(tmp_path, server.port, 'authority = "broker.crt"')
        path.write_text(path.read_text().replace("127.0.0.1", host))
        run_dry_run(gridse_binary, tmp_path, "--snapshots", "1", addresses=("127.0.0.2", "127.0.0.1"))
    assert set(server.names) == expected_names


def test_encrypted_key_is_refused_without_a_prompt(gridse_binary, broker, tmp_path):
    write_voltage_files(tmp_path, broker, 1)
    create_certificate(tmp_path, "-passout", "pass:secret", "-subj", "/CN=a")
    settings = ('authority = "broker.crt"', 'certificate = "broker.crt"', 'private_key = "broker.key"')
    write_broker_config(tmp_path, broker.port, *settings)
    output = run_dry_run(gridse_binary, tmp_path, "--snapshots", "1")
    assert "cannot load the TLS files" in output
    assert "Enter PEM" not in output


class MalformedTopicBroker(TcpServer):
    """Answers a subscription to # with a topic that has a control character, and any other with a voltage."""

    def serve_client(self, client):
        with contextlib.suppress(OSError), client, client.makefile("rb") as stream:
            while header := stream.read(2):
                packet_type, body = header[0] >> 4, stream.read(header[1])
                if packet_type == 1:  # CONNECT
                    client.sendall(b"\x20\x02\0\0")
                elif packet_type == 10:  # UNSUBSCRIBE
                    client.sendall(b"\xb0\x02" + body[:2])
                elif packet_type == 8:  # SUBSCRIBE
                    message = b"\0\1" + (b"\x07" if b"#" in body[2:] else b"a") + b'{"u": 20}'
                    client.sendall(b"\x90\x03" + body[:2] + b"\0" + bytes([0x30, len(message)]) + message)


def test_malformed_topic_under_a_wildcard_does_not_keep_the_source_disconnected(gridse_binary, broker, tmp_path):
    write_voltage_files(tmp_path, broker, 1)
    with contextlib.closing(MalformedTopicBroker()) as server:
        write_broker_config(tmp_path, server.port, 'topics = ["#"]')
        output = run_dry_run(gridse_binary, tmp_path)
    assert "source meters: connected" in output
    assert "only the mapped topics" in output
    assert "1 points, 0 silent" in output
