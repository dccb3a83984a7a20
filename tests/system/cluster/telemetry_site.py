"""A feeder of three nodes whose meters and breaker report through a broker, and a link to it that can fail."""

import contextlib
import itertools
import math
import select
import socket
import threading
import time

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .broker import write_broker_config
from .harness import wait_until

PERIOD_MS = 1000
GATEWAY_INDICES = (0, 1)


def get_time_ms():
    return time.time_ns() // 1_000_000


def get_next_snapshot_id(margin_ms=0):
    return ((get_time_ms() + margin_ms) // PERIOD_MS + 1) * PERIOD_MS


def sleep_until(time_ms):
    time.sleep(max(0, time_ms / 1000 - time.time()))


@contextlib.contextmanager
def run_periodically(interval_ms, callback, offset_ms=0):
    """Call callback(time_ms) in a thread, `offset_ms` after each multiple of `interval_ms`. It may raise OSError."""
    is_finished = threading.Event()

    def run_loop():
        while not is_finished.is_set():
            time_ms = ((get_time_ms() - offset_ms) // interval_ms + 1) * interval_ms
            sleep_until(time_ms + offset_ms + 1)
            with contextlib.suppress(OSError):
                callback(time_ms)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


class TcpServer:
    """Calls the subclass's serve_client in a thread for each connection."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve_client, args=(self.listener.accept()[0],), daemon=True).start()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


class Link(TcpServer):
    """A TCP proxy. It holds the bytes back while `is_passing` is clear, and drops its connections unless `is_up`.

    `bytes_per_s` limits the rate from the server to the client. If `chunks` is a list, it gets (is_from_server, bytes).
    It removes the first occurrence of `packet_to_drop`.
    """

    def __init__(self, server_port):
        self.server_port = server_port
        self.is_up = True
        self.bytes_per_s = math.inf
        self.chunks = None
        self.packet_to_drop = None
        self.is_passing = threading.Event()
        self.is_passing.set()
        super().__init__()

    def serve_client(self, client):
        with contextlib.suppress(OSError), client, socket.socket() as server:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            server.connect(("127.0.0.1", self.server_port))
            poller = select.poll()
            for connection in (client, server):
                poller.register(connection, select.POLLIN)
            while self.is_up:
                for descriptor, _ in poller.poll(50):
                    sender, receiver = (client, server) if descriptor == client.fileno() else (server, client)
                    self.is_passing.wait()
                    if not self.is_up or not (data := sender.recv(1 << 14)):
                        return
                    if self.chunks is not None:
                        self.chunks.append((sender is server, data))
                    if self.packet_to_drop and self.packet_to_drop in data:
                        data, self.packet_to_drop = data.replace(self.packet_to_drop, b"", 1), None
                    receiver.sendall(data)
                    if sender is server and math.isfinite(self.bytes_per_s):
                        time.sleep(len(data) / self.bytes_per_s)

    def close(self):
        self.is_up = False
        self.is_passing.set()
        super().close()


class TelemetrySite(Feeder):
    """Has a voltage sensor at the source, a meter at each load, and one at the head of the feeder."""

    def __init__(self, start_cluster, broker, directory):
        super().__init__(node_count=3)
        self.start_cluster, self.broker, self.directory = start_cluster, broker, directory
        self.voltage_sensor = self.add_voltage_sensor(self.nodes[0])
        self.meters = [self.add_power_sensor(load) for load in self.loads.values()]
        self.head_meter = self.add_power_sensor(self.lines[0])
        self.breaker = self.lines[1]
        self.exit_stack = contextlib.ExitStack()
        self.request_numbers = itertools.count()

    def start_gateways(self, rows, *settings, last_column="pseudo"):
        """Start the cluster. `rows` have the columns of `header`. The source's voltage is reported every period."""
        header = f"address,sensor,unit,hold_s,on_change,{last_column}"
        voltage_row = f"meters/source#u,{self.voltage_sensor},V,3600"
        (self.directory / "points.csv").write_text("\n".join([header, voltage_row, *rows]))
        write_dataset(self.directory / "network.json", self.dataset)
        config_file = write_broker_config(self.directory, self.broker.port, *settings)
        arguments = ("--telemetry", config_file, "--period-ms", PERIOD_MS, "--workers", 2)
        self.cluster = self.start_cluster(*arguments, network=self.directory / "network.json")

        def publish_voltage(time_ms):
            self.broker.publish_json("source", {"time_ms": time_ms, "u": 20e3})

        self.exit_stack.enter_context(run_periodically(PERIOD_MS, publish_voltage))
        self.wait_until_connected()

    def insert_link(self, gateway_index):
        """Restart a gateway, so that it alone reaches the broker through the returned Link."""
        link = self.exit_stack.enter_context(contextlib.closing(Link(self.broker.port)))
        config_file = next(self.cluster.directory.rglob("telemetry.toml"))
        text = config_file.read_text()
        config_file.write_text(text.replace(f":{self.broker.port}", f":{link.port}"))
        self.restart_gateway(gateway_index)
        config_file.write_text(text)
        return link

    def restart_gateway(self, gateway_index):
        self.cluster.kill_node(f"gateway-{gateway_index}")
        self.cluster.wait_until_ready()
        self.wait_until_connected()

    def cause_gap(self, link):
        """Stall `link` while a large message waits."""
        link.is_passing.clear()
        self.broker.publish_messages([{"topic": "source", "payload": "{}".ljust(100_000)}])
        time.sleep(1)
        link.is_passing.set()

    def check_burst(self, link):
        """Check that a burst that takes 1.5 s on gateway 1's `link` is no gap."""

        # An overloaded machine can pause the gateway during an attempt, which is a gap.
        def is_burst_complete():
            self.read_next_readings()
            gap_count = self.count_gaps(1)
            self.broker.publish_messages([{"topic": "source", "payload": "{}".ljust(1000)}] * 300)
            time.sleep(2.5)
            return self.count_gaps(1) == gap_count

        link.bytes_per_s = 200_000
        wait_until(is_burst_complete, "a burst causes no gap")
        link.bytes_per_s = math.inf

    def count_gaps(self, gateway_index):
        return self.read_source(gateway_index)["counters"].get("delivery_gaps", 0)

    def read_source(self, gateway_index, name="meters"):
        sources = self.cluster.send_request("GET", "/v1/telemetry", gateway_index).json()["sources"]
        return next((source for source in sources if source["name"] == name), {})

    def wait_until_connected(self):
        wait_until(lambda: all(self.read_source(index).get("connected") for index in GATEWAY_INDICES), "both connect")

    def wait_for_state(self, address, *, is_known, gateway_indices=GATEWAY_INDICES):
        def has_state():
            return all(
                (address not in self.read_source(index)["missing_points"]) == is_known for index in gateway_indices
            )

        wait_until(has_state, f"{address} is {'known' if is_known else 'unknown'}")

    def read_logged_statuses(self):
        document = self.cluster.exchange_json("GET", "/v1/topology/changes")
        updates = [change.get("update") or {} for change in document["changes"]]
        return [line["from_status"] for update in updates for line in update.get("line", [])]

    def wait_for_statuses(self, expected):
        wait_until(lambda: self.read_logged_statuses() == expected, f"the log has the statuses {expected}")

    def enter_status(self, status):
        update = {"line": [{"id": self.breaker, "from_status": status}]}
        self.cluster.exchange_json(
            "POST", "/v1/topology/changes", json={"request_id": f"entry-{next(self.request_numbers)}", "update": update}
        )

    def activate_model(self, dataset):
        write_dataset(self.directory / "revision.json", dataset)
        path = f"/v1/models?request_id=model-{next(self.request_numbers)}"
        return self.cluster.exchange_json("POST", path, data=(self.directory / "revision.json").read_bytes())

    def read_readings(self, snapshot_id):
        """Return each sensor's first reading as a dictionary by sensor ID, or None if the snapshot is not published."""
        document = self.cluster.send_request("GET", f"/v1/estimates/{snapshot_id}/inputs?wait_ms=10000").json()
        if document.get("status") != "published":
            return None
        table = document["readings"]
        rows = [dict(zip(table, cells, strict=True)) for cells in zip(*table.values(), strict=True)]
        return {row["id"]: row for row in reversed(rows)}

    def read_next_readings(self):
        """Return the readings of the next snapshot that is published with the source's voltage."""

        def find_readings():
            readings = self.read_readings(get_next_snapshot_id()) or {}
            return self.voltage_sensor in readings and readings

        return wait_until(find_readings, "a snapshot is published")

    def wait_for_power(self, sensor_id, expected_kw, count=1):
        """Wait for `count` consecutive estimates with this active power, or without one if it is None."""

        def has_power():
            reading = self.read_next_readings().get(sensor_id)
            return (reading and round(reading["value"] * 1000)) == expected_kw

        wait_until(lambda: all(has_power() for _ in range(count)), f"sensor {sensor_id} has {expected_kw} kW")
