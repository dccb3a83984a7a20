"""A gateway refuses requests without the role or over a limit, and keeps publishing. docs/openapi.yaml lists them."""

import contextlib
import http.client
import re
import resource
import socket
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import pytest
import yaml

from .harness import TIMEOUT_S, Supervisor, reserve_ports, wait_until

GRANTED_ROLES = {
    "viewer": {"viewer"},
    "ingest": {"ingest"},
    "operator": {"viewer", "operator"},
    "admin": {"viewer", "ingest", "operator", "admin"},
}
CONNECTION_LIMIT = 8192
CONCURRENT_READ_LIMIT = 4096


class Endpoint(NamedTuple):
    method: str
    path: str
    role: str | None
    has_body: bool
    query: str

    def __str__(self):
        return f"{self.method} {self.path}"

    def get_target(self, **parameters):
        return re.sub(r"{(\w+)}", lambda match: str(parameters.get(match[1], 2000)), self.path) + self.query


def list_endpoints():
    description = yaml.safe_load((Path(__file__).parents[3] / "docs/openapi.yaml").read_text())
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            security = operation.get("security", description["security"])
            role = security[0]["token"][0] if security else None
            examples = [
                f"{item['name']}={item['example']}" for item in operation.get("parameters", []) if "example" in item
            ]
            yield Endpoint(
                method.upper(), path, role, "requestBody" in operation, "?" + "&".join(examples) if examples else ""
            )


ENDPOINTS = list(list_endpoints())
PROTECTED_ENDPOINTS = [endpoint for endpoint in ENDPOINTS if endpoint.path != "/readyz"]


def get_secret(role):
    return f"secret-of-the-{role}-token"


@pytest.fixture(scope="module")
def cluster(gridse_binary, network_file, tmp_path_factory):
    """A cluster that has a token of each role."""
    directory = tmp_path_factory.mktemp("limits") / "cluster"
    with reserve_ports() as port:
        arguments = ("up", "--network", network_file, "--data-dir", directory, "--base-port", port)
        with contextlib.closing(Supervisor(gridse_binary, directory, arguments)) as supervisor:
            supervisor.wait_until_ready()
            with (directory / "cluster.toml").open("a") as config:
                for role in GRANTED_ROLES:
                    config.write(
                        f"\n[[access_token]]\nname = '{role}'\nrole = '{role}'\nsecret = '{get_secret(role)}'\n"
                    )
            headers = {"Authorization": f"Bearer {get_secret('admin')}"}
            wait_until(lambda: supervisor.send_request("GET", "/v1/status", headers=headers).ok, "tokens are loaded")
            yield supervisor


@pytest.fixture
def open_connection(cluster):
    """A function that sends text to a gateway on a new connection, and returns the socket."""
    with contextlib.ExitStack() as stack:
        urls = [urlsplit(url) for url in cluster.read_cluster_file()["gateways"]]

        def send_text(text, gateway_index=0):
            url = urls[gateway_index]
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port), TIMEOUT_S))
            connection.sendall(text.encode())
            return connection

        yield send_text


@pytest.fixture
def many_file_descriptors():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < 2 * CONNECTION_LIMIT + 1000:
        pytest.skip(f"RLIMIT_NOFILE is only {hard_limit}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def format_head(method, target, *headers):
    lines = (f"{method} {target} HTTP/1.1", f"Authorization: Bearer {get_secret('admin')}", *headers, "", "")
    return "\r\n".join(lines)


def read_status(connection):
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        return response.status


@pytest.mark.parametrize("endpoint", PROTECTED_ENDPOINTS, ids=str)
def test_endpoint_requires_its_role(cluster, endpoint):
    def get_status(credentials, **parameters):
        target = endpoint.get_target()
        with cluster.send_request(
            endpoint.method, target, headers={"Authorization": credentials}, params=parameters, stream=True
        ) as response:
            return response.status_code

    secret = get_secret("admin")
    for credentials in (None, "Bearer", f"Bearer {secret[:-1]}", f"Bearer {secret}2", f"Basic {secret}"):
        assert get_status(credentials) == 401, credentials
    for role, granted_roles in GRANTED_ROLES.items():
        if endpoint.role in granted_roles:
            # The query is checked after the role, and keeps the request from having an effect.
            assert get_status(f"bearer {get_secret(role)}", unknown=1) == 400, role
        else:
            assert get_status(f"bearer {get_secret(role)}") == 403, role


@pytest.mark.parametrize("endpoint", ENDPOINTS, ids=str)
def test_oversized_body_is_refused_before_it_is_sent(open_connection, endpoint):
    size = 2**31 if endpoint.has_body else 2**15
    assert (
        read_status(open_connection(format_head(endpoint.method, endpoint.get_target(), f"Content-Length: {size}")))
        == 413
    )


def test_invalid_requests_cost_no_snapshot(cluster, open_connection):
    stream = cluster.send_request("GET", "/v1/topology/latest").json()["streams"][0]
    with cluster.expect_hits(6):
        cluster.wait_for_first_estimate()
        slow_connections = [open_connection("GET /readyz HTTP/1.1\r\n", index % 2) for index in range(200)]
        assert read_status(open_connection(format_head("GET", "/" + "x" * 2**15))) == 431
        for endpoint in (endpoint for endpoint in ENDPOINTS if endpoint.has_body):
            target = endpoint.get_target(stream=stream)
            for body, detail in [('{"a":' * 200, "deep"), ('{"data": {"line": [', "invalid")]:
                prefix = f"{len(body)} {stream}\n" if endpoint.path.endswith("/streams") else ""
                response = cluster.send_request(endpoint.method, target, data=prefix + body)
                # This cluster has no telemetry. telemetry_activation_test.cpp sends these bodies to one that has.
                status, text = (404, "no telemetry") if endpoint.path == "/v1/telemetry" else (400, detail)
                if endpoint.path == "/v1/load-profiles":  # It takes CSV.
                    query = "?dry_run=true&time_zone=UTC"
                    response, text = cluster.send_request(endpoint.method, target + query, data=body), "column"
                assert (response.status_code, text in response.text) == (status, True), (endpoint, response.text)

            chunked_request = format_head(endpoint.method, target, "Transfer-Encoding: chunked") + "80000000\r\n"
            assert read_status(open_connection(chunked_request)) == 413, endpoint

            incomplete_request = format_head(endpoint.method, target, "Content-Length: 100") + "{"
            slow_connections.append(open_connection(incomplete_request))
            truncated_connection = open_connection(incomplete_request)
            truncated_connection.shutdown(socket.SHUT_WR)
            assert truncated_connection.recv(1) == b"", endpoint
        assert set(map(read_status, slow_connections)) == {408}


@pytest.mark.usefixtures("many_file_descriptors")
def test_readers_at_every_limit_do_not_starve_ingest(cluster, open_connection):
    subscriptions = []
    for gateway_index in range(2):
        request = format_head("GET", "/v1/events")
        subscriptions += [open_connection(request, gateway_index) for _ in range(CONNECTION_LIMIT - 100)]
    statuses = list(map(read_status, subscriptions))
    assert set(statuses) == {200, 429}
    assert statuses.count(200) == 2 * CONCURRENT_READ_LIMIT
    for index in range(400):
        open_connection("", index % 2)

    # The replayer subscribes too.
    for connection in [connection for connection, status in zip(subscriptions, statuses, strict=True) if status == 200][
        ::32
    ]:
        connection.close()
    cluster.publish_snapshots(3)
