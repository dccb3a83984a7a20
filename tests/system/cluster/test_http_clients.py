"""Requests as ordinary HTTP clients, browsers and proxies send them."""

import contextlib
import gzip
import http.client
import socket
import time
from urllib.parse import urlsplit

import pytest

from .harness import TIMEOUT_S, Supervisor, reserve_ports

DRY_RUN_PATH = "/v1/models?dry_run=true"
REQUEST_TIMEOUT_S = 5
SETTINGS = gzip.compress(b'{"delay_ms": 4000}')


@pytest.fixture(scope="module")
def cluster(gridse_binary, network_file, tmp_path_factory):
    directory = tmp_path_factory.mktemp("clients") / "cluster"
    with reserve_ports() as port:
        arguments = ("up", "--network", network_file, "--data-dir", directory, "--base-port", port, "--workers", 2)
        with contextlib.closing(Supervisor(gridse_binary, directory, arguments)) as supervisor:
            supervisor.wait_until_ready()
            yield supervisor


def send_head(cluster, method, target, *headers):
    """Return a new connection to the first gateway, on which the head of a request has been sent."""
    description = cluster.read_cluster_file()
    url = urlsplit(description["gateways"][0])
    connection = socket.create_connection((url.hostname, url.port), TIMEOUT_S)
    lines = (f"{method} {target} HTTP/1.1", f"Authorization: Bearer {description['token']}", *headers, "", "")
    connection.sendall("\r\n".join(lines).encode())
    return connection


def read_status(connection):
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        return response.status


def test_event_stream_disables_proxy_buffering(cluster):
    with cluster.send_request("GET", "/v1/events", stream=True) as response:
        assert response.headers["X-Accel-Buffering"] == "no"


@pytest.mark.parametrize("path", ["/", "/readyz", "/v1/topology/1", "/v1/topology/9", "/v1/events"])
def test_head_has_the_headers_of_get_and_no_body(cluster, path):
    with send_head(cluster, "HEAD", path, "Connection: close") as connection, connection.makefile(newline="") as file:
        head, _, body = file.read().partition("\r\n\r\n")
    assert body == ""
    with cluster.send_request("GET", path, stream=True) as expected:
        assert head.startswith(f"HTTP/1.1 {expected.status_code}")
        assert {f"{name}: {value}" for name, value in expected.headers.items()} <= set(head.splitlines())


def test_expect_header_ignores_case(cluster):
    with send_head(cluster, "PUT", "/v1/alarms/settings", "Content-Length: 2", "Expect: 100-Continue") as connection:
        assert connection.recv(1000).startswith(b"HTTP/1.1 100")
        connection.sendall(b"{}")
        assert read_status(connection) == 200


@pytest.mark.parametrize(
    ("path", "expected_status"), [("", 200), ("/v1/topology/1", 200), ("/v1/topology/1?bus=-5", 404)]
)
def test_absolute_form_target_is_routed_by_its_path_and_query(cluster, path, expected_status):
    with send_head(cluster, "GET", cluster.read_cluster_file()["gateways"][0] + path) as connection:
        assert read_status(connection) == expected_status


def test_gzip_body_gives_the_same_result_as_a_plain_one(cluster, network_file):
    network = network_file.read_bytes()
    expected = cluster.send_request("POST", DRY_RUN_PATH, data=network)
    assert expected.status_code == 200
    two_members = gzip.compress(network[:1000]) + gzip.compress(network[1000:])
    chunks = (two_members[offset : offset + 999] for offset in range(0, len(two_members), 999))
    for body in (gzip.compress(network), chunks):
        assert (
            cluster.send_request("POST", DRY_RUN_PATH, headers={"Content-Encoding": "GZIP"}, data=body).text
            == expected.text
        )


@pytest.mark.parametrize(
    ("encoding", "body", "expected_status", "expected_detail"),
    [
        pytest.param(None, SETTINGS, 400, "requires the header Content-Encoding", id="undeclared"),
        pytest.param("gzip", SETTINGS[:-1], 400, "truncated", id="truncated"),
        pytest.param("gzip", SETTINGS[:-8] + bytes(4) + SETTINGS[-4:], 400, "gzip", id="checksum"),
        pytest.param("gzip", b"{}", 400, "gzip", id="plain"),
        pytest.param("gzip", gzip.compress(b"{}" + b" " * 10**6), 413, "16384 bytes", id="oversized"),
        pytest.param("br", b"{}", 415, "expected gzip, got br", id="unsupported"),
    ],
)
def test_invalid_compression_is_named(cluster, encoding, body, expected_status, expected_detail):
    response = cluster.send_request("PUT", "/v1/alarms/settings", headers={"Content-Encoding": encoding}, data=body)
    assert response.status_code == expected_status
    assert expected_detail in response.json()["detail"]


def test_upload_with_progress_outlasts_the_request_timeout(cluster, network_file):
    def generate_chunks():
        yield network_file.read_bytes()
        for _ in range(10 * (REQUEST_TIMEOUT_S + 1)):
            time.sleep(0.1)
            yield b" " * 10_000

    assert cluster.send_request("POST", DRY_RUN_PATH, data=generate_chunks()).status_code == 200


def test_only_pages_of_gateways_may_read_across_origins(cluster):
    gateway_url = cluster.read_cluster_file()["gateways"][1]
    preflight_headers = {"Authorization": None, "Access-Control-Request-Method": "GET"}
    for method, headers, expected_status in [
        ("OPTIONS", preflight_headers, 204),
        ("GET", {}, 200),
        ("GET", {"Authorization": None}, 401),
    ]:
        for origin, expected_origin in [(gateway_url, gateway_url), ("https://example.invalid", None)]:
            response = cluster.send_request(method, "/v1/snapshots?after=0", headers=headers | {"Origin": origin})
            assert response.status_code == expected_status
            assert response.headers.get("Access-Control-Allow-Origin") == expected_origin
