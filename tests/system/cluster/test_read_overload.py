"""One token calls every read route at its quota, with distinct parameters, and everything else goes on."""

import contextlib
import itertools
import json
import re
import resource
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from .harness import TIMEOUT_S, wait_until
from .test_access_and_limits import CONCURRENT_READ_LIMIT, CONNECTION_LIMIT, ENDPOINTS, read_status

SECRET = "secret-of-the-noisy-reader"
PRESET = ("--preset", "cuvara", "--scale", "0.25")
VERSION_COUNT = 120
REQUEST_COUNT = 3000
MEMORY_LIMIT_KIB = 1_000_000


@pytest.fixture(autouse=True)
def many_file_descriptors():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < 2 * CONNECTION_LIMIT:
        pytest.skip(f"RLIMIT_NOFILE is only {hard_limit}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def start_requests(stack, cluster, targets):
    url = urlsplit(cluster.read_cluster_file()["gateways"][0])
    connections = [stack.enter_context(socket.create_connection((url.hostname, url.port), TIMEOUT_S)) for _ in targets]
    for connection, target in zip(connections, targets, strict=True):
        connection.sendall(f"GET {target} HTTP/1.1\r\nAuthorization: Bearer {SECRET}\r\n\r\n".encode())
    return connections


def add_reader_token(cluster):
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write(f"\n[[access_token]]\nname = 'noisy'\nrole = 'operator'\nsecret = '{SECRET}'\n")
    headers = {"Authorization": f"Bearer {SECRET}"}
    wait_until(lambda: cluster.send_request("GET", "/v1/session", headers=headers).ok, "the token is loaded")


def switch_load(cluster, load_id, index):
    change = {"request_id": str(index), "update": {"sym_load": [{"id": load_id, "status": index % 2}]}}
    cluster.send_request("POST", "/v1/topology/changes", json=change).raise_for_status()


def list_targets(topology, snapshot_ids):
    bus_ids = [bus_id for zone in topology["zones"] for bus_id in zone["bus_ids"]]
    endpoints = [endpoint for endpoint in ENDPOINTS if endpoint.method == "GET" and endpoint.role != "admin"]
    for index in itertools.count():
        bus_id = bus_ids[index % len(bus_ids)]
        for endpoint in endpoints:
            target = endpoint.path.format(
                version=1 + index % VERSION_COUNT,
                snapshot_id=snapshot_ids[index % len(snapshot_ids)],
                bus_id=bus_id,
                zone_id=topology["zones"][index % len(topology["zones"])]["id"],
            )
            has_filter = re.search(
                r"(\{version\}|estimates/\{snapshot_id\}(/(flows|inputs|sensors|states))?)$", endpoint.path
            )
            yield target + (f"?bus={bus_id}" if has_filter else "")


@contextlib.contextmanager
def replay_snapshots(cluster):
    command = [cluster.binary, "replay", "--cluster", cluster.cluster_file, *PRESET]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def test_every_read_route_at_its_quota(start_cluster, run_gridse, tmp_path):
    run_gridse("generate", *PRESET, "--snapshots", 0, "--output", tmp_path / "network")
    cluster = start_cluster(network=tmp_path / "network/input.json")
    gateway_pid = cluster.get_pids()["gateway-0"]
    add_reader_token(cluster)
    load_id = json.loads((tmp_path / "network/input.json").read_text())["data"]["sym_load"][0][0]
    for index in range(VERSION_COUNT):
        switch_load(cluster, load_id, index)

    with replay_snapshots(cluster), contextlib.ExitStack() as stack:
        cluster.wait_for_next_estimate()
        snapshot_ids = [cluster.read_estimate("latest").json()["snapshot_id"], "latest"]
        topology = cluster.send_request("GET", "/v1/topology/latest").json()
        targets = list(itertools.islice(list_targets(topology, snapshot_ids), REQUEST_COUNT))
        # Event streams never end, so with these the requests exceed the quota however fast the gateway is.
        targets += CONCURRENT_READ_LIMIT * ["/v1/events"]
        connections = start_requests(stack, cluster, targets)

        switch_load(cluster, load_id, VERSION_COUNT + 1)
        settings = {"delay_ms": 0, "voltage_levels": [{"low_pu": 1.3, "high_pu": 1.5}]}
        cluster.send_request("PUT", "/v1/alarms/settings", json=settings).raise_for_status()
        cluster.wait_for_next_estimate()
        wait_until(lambda: cluster.send_request("GET", "/v1/alarms").json().get("alarms"), "an alarm is raised")
        statuses = set(map(read_status, connections))

    assert {200, 429} <= statuses <= {200, 404, 429, 503}
    peak_kib = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{gateway_pid}/status").read_text())[1]
    assert int(peak_kib) < MEMORY_LIMIT_KIB
