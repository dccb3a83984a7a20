"""One token calls every route at its quota, with distinct parameters, and everything else goes on."""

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


def format_request(method, target, body=""):
    head = f"{method} {target} HTTP/1.1\r\nAuthorization: Bearer {SECRET}\r\nContent-Length: {len(body)}\r\n\r\n"
    return (head + body).encode()


def start_requests(stack, cluster, requests):
    url = urlsplit(cluster.read_cluster_file()["gateways"][0])
    connections = [stack.enter_context(socket.create_connection((url.hostname, url.port), TIMEOUT_S)) for _ in requests]
    for connection, request in zip(connections, requests, strict=True):
        connection.sendall(request)
    return connections


def add_reader_token(cluster):
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write(f"\n[[access_token]]\nname = 'noisy'\nrole = 'admin'\nsecret = '{SECRET}'\n")
    headers = {"Authorization": f"Bearer {SECRET}"}
    wait_until(lambda: cluster.send_request("GET", "/v1/session", headers=headers).ok, "the token is loaded")


def make_change(load_id, index):
    return {"request_id": str(index), "update": {"sym_load": [{"id": load_id, "status": index % 2}]}}


def switch_load(cluster, load_id, index):
    cluster.send_request("POST", "/v1/topology/changes", json=make_change(load_id, index)).raise_for_status()


def is_read(endpoint):
    return endpoint.method == "GET" and endpoint.role != "admin"


def list_other_requests(topology, load_id, snapshot_id):
    """Yield requests to the other routes, of which only the changes and the calibration actions have an effect."""
    stream = topology["streams"][0]
    member = {"role": "store", "machine": "a", "host": "127.0.0.1", "port": 1}
    for index in itertools.count(2 * VERSION_COUNT):
        arguments = {
            "POST /v1/snapshots/{snapshot_id}/streams/{stream}": ("", '{"data": {}}'),
            "POST /v1/snapshots/{snapshot_id}/streams": ("", f'12 {stream}\n{{"data": {{}}}}'),
            "POST /v1/topology/changes": ("", json.dumps(make_change(load_id, index))),
            "POST /v1/models": ("?dry_run=true", '{"data": {}}'),
            "POST /v1/models/{version}/activation": ("?dry_run=true", ""),
            "POST /v1/calibration/rollback": (f"?to={1 + index % VERSION_COUNT}", ""),
            "PUT /v1/alarms/settings": ("", json.dumps({"version": index, "delay_ms": index})),
            "PUT /v1/nodes/{name}": ("", json.dumps(member)),
        }
        for endpoint in itertools.filterfalse(is_read, ENDPOINTS):
            query, body = arguments.get(str(endpoint), ("", ""))
            target = endpoint.path.format(
                snapshot_id=snapshot_id - 2000 * index,
                stream=stream,
                version=1 + index % VERSION_COUNT,
                alarm_id=100_000 + index,
                name="store-0" if endpoint.method == "PUT" else f"unknown-{index}",
            )
            yield format_request(endpoint.method, target + query, body)


def list_reads(topology, snapshot_ids):
    bus_ids = [bus_id for zone in topology["zones"] for bus_id in zone["bus_ids"]]
    endpoints = list(filter(is_read, ENDPOINTS))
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
            yield format_request("GET", target + (f"?bus={bus_id}" if has_filter else ""))


@contextlib.contextmanager
def replay_snapshots(cluster):
    command = [cluster.binary, "replay", "--cluster", cluster.cluster_file, *PRESET]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("kind", ["reads", "others"])
def test_every_route_at_its_quota(start_cluster, run_gridse, tmp_path, kind):
    run_gridse("generate", *PRESET, "--snapshots", 0, "--output", tmp_path / "network")
    cluster = start_cluster(network=tmp_path / "network/input.json")
    gateway_pid = cluster.get_pids()["gateway-0"]
    add_reader_token(cluster)
    load_id = json.loads((tmp_path / "network/input.json").read_text())["data"]["sym_load"][0][0]
    for index in range(VERSION_COUNT):
        cluster.exchange_json("POST", "/v1/topology/changes", json=make_change(load_id, index))

    with replay_snapshots(cluster), contextlib.ExitStack() as stack:
        cluster.wait_for_next_estimate()
        snapshot_ids = [cluster.read_estimate("latest").json()["snapshot_id"], "latest"]
        topology = cluster.send_request("GET", "/v1/topology/latest").json()
        if kind == "reads":
            requests = list(itertools.islice(list_reads(topology, snapshot_ids), REQUEST_COUNT))
            # Event streams never end, so with these the requests exceed the quota however fast the gateway is.
            requests += CONCURRENT_READ_LIMIT * [format_request("GET", "/v1/events")]
        else:
            others = list_other_requests(topology, load_id, snapshot_ids[0])
            requests = list(itertools.islice(others, REQUEST_COUNT + CONCURRENT_READ_LIMIT))
        connections = start_requests(stack, cluster, requests)

        switch_load(cluster, load_id, VERSION_COUNT + 1)
        settings = {"delay_ms": 0, "voltage_levels": [{"low_pu": 1.3, "high_pu": 1.5}]}
        cluster.send_request("PUT", "/v1/alarms/settings", json=settings).raise_for_status()
        cluster.wait_for_next_estimate()
        wait_until(lambda: cluster.send_request("GET", "/v1/alarms").json().get("alarms"), "an alarm is raised")
        statuses = set(map(read_status, connections))

    assert {200, 429} <= statuses <= {200, 404, 429, 503} | (set() if kind == "reads" else {202, 400, 409})
    peak_kib = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{gateway_pid}/status").read_text())[1]
    assert int(peak_kib) < MEMORY_LIMIT_KIB
