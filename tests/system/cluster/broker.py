"""Runs a real mosquitto on loopback, and publishes to it with an independent client."""

import contextlib
import json
import socket
import subprocess

from paho.mqtt import publish

from .harness import TIMEOUT_S, wait_until

# From a test's base port. The cluster's ports are below it.
BROKER_PORT_OFFSET = 35


class Broker:
    def __init__(self, executable, directory, port, host="127.0.0.1"):
        self.executable, self.host = executable, host
        self.config_file = directory / "mosquitto.conf"
        self.port = port
        self.start_process()

    def start_process(self, *settings):
        # Only a mosquitto that starts as root applies `user`. Another user could not read the test's directory.
        lines = [
            "user root",
            "allow_anonymous true",
            "set_tcp_nodelay true",
            f"listener {self.port} {self.host}",
            *settings,
        ]
        self.config_file.write_text("\n".join(lines) + "\n")
        self.process = subprocess.Popen([self.executable, "-c", self.config_file])
        wait_until(lambda: connect_to_port(self.port, self.host), "the broker listens").close()

    def stop_process(self):
        self.process.kill()
        self.process.wait()

    def publish_json(self, topic, payload, **options):
        publish.single(topic, json.dumps(payload), qos=1, hostname=self.host, port=self.port, **options)

    def publish_messages(self, messages):
        publish.multiple([message | {"qos": 1} for message in messages], hostname=self.host, port=self.port)


def write_broker_config(directory, port, *settings):
    """Write a telemetry configuration with points.csv and the source `meters`, and return its path."""
    lines = ["format_version = 1", 'points = "points.csv"', "[sources.meters]", 'protocol = "mqtt"']
    path = directory / "telemetry.toml"
    path.write_text("\n".join([*lines, f'address = "127.0.0.1:{port}"', *settings]))
    return path


def connect_to_port(port, host="127.0.0.1"):
    """Return a socket, or None if nothing listens on the port."""
    with contextlib.suppress(ConnectionRefusedError):
        return socket.create_connection((host, port), TIMEOUT_S)
    return None
