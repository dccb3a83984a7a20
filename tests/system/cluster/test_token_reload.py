"""Changes of the access tokens in cluster.toml take effect, and what prevents that is reported without a secret."""

import json
import os
import tomllib

import pytest

from .harness import wait_until

SECRET = "0123456789abcdef0123"
TOKEN_TABLE = f"\n[[access_token]]\nname = 'desk'\nrole = 'viewer'\nsecret = '{SECRET}'\n"
NOBODY_ID = 65534


def replace_keeping_time(path, text):
    status = path.stat()
    new_path = path.with_suffix(".new")
    new_path.write_text(text)
    os.utime(new_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    new_path.replace(path)


def wait_for_status_code(client, expected_code):
    def list_codes():
        headers = {"Authorization": f"Bearer {SECRET}"}
        return {client.send_request("GET", "/v1/session", index, headers).status_code for index in range(2)}

    wait_until(lambda: list_codes() == {expected_code}, f"the token gets {expected_code}")


def read_token_warnings(client):
    return [text for text in client.send_request("GET", "/v1/status").json()["warnings"] if "access tokens" in text]


@pytest.fixture
def site(run_gridse, network_file, tmp_path):
    arguments = ("--hosts", "127.0.0.2,127.0.0.3,127.0.0.4", "--network", network_file, "--output", tmp_path / "site")
    run_gridse("init", "--retention=forever", *arguments)
    return tmp_path / "site"


def test_revocation_applies_although_the_modification_time_is_unchanged(cluster):
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    path.write_text(text + TOKEN_TABLE)
    wait_for_status_code(cluster, 200)
    replace_keeping_time(path, text + "invalid")
    wait_until(lambda: len(read_token_warnings(cluster)) == 2, "both gateways report the invalid file")
    replace_keeping_time(path, text)
    wait_for_status_code(cluster, 401)
    assert read_token_warnings(cluster) == []


def test_command_names_the_gateway_that_refuses_its_token(cluster, run_gridse, tmp_path):
    access = cluster.read_cluster_file() | {"token": SECRET}
    (tmp_path / "access.json").write_text(json.dumps(access))
    process = run_gridse("backup", "create", tmp_path / "backup", "--cluster", tmp_path / "access.json", check=False)
    assert any(f"{url}: " in process.stderr for url in access["gateways"])
    assert "(status 401)" in process.stderr


def test_status_names_gateways_whose_tokens_differ(deployment):
    client, machines = deployment
    (path, *other_paths) = (machine.directory / "cluster.toml" for machine in machines)
    path.write_text(path.read_text() + TOKEN_TABLE)
    (warning,) = wait_until(lambda: read_token_warnings(client), "the status has a warning")
    assert "differ between [gateway-0] and [gateway-1" in warning
    for other_path in other_paths:
        other_path.write_text(path.read_text())
    wait_until(lambda: not read_token_warnings(client), "the warning ends")


@pytest.mark.parametrize(
    ("table", "secret"),
    [
        (TOKEN_TABLE.replace("[[access_token]]", "[access_token]"), SECRET),
        (TOKEN_TABLE.replace(f"'{SECRET}'", f"['{SECRET}']"), SECRET),
        (TOKEN_TABLE.replace(f"'{SECRET}'", "1234567890123456"), "1234567890123456"),
        (TOKEN_TABLE.replace(f"'{SECRET}'", "12345678901234567890123"), "1234567890123456"),
    ],
)
def test_configuration_error_has_no_secret(site, run_gridse, table, secret):
    path = site / "cluster.toml"
    path.write_text(path.read_text() + table)
    process = run_gridse("rotate", "token", site, check=False)
    assert process.returncode == 2
    assert "cluster.toml" in process.stderr
    assert secret not in process.stderr


@pytest.mark.parametrize("arguments", [(), ("--revoke-old",)])
def test_rotation_refuses_a_name_with_two_roles(site, run_gridse, arguments):
    path = site / "cluster.toml"
    text = path.read_text() + TOKEN_TABLE + TOKEN_TABLE.replace("viewer", "ingest").replace(SECRET, SECRET[::-1])
    path.write_text(text)
    process = run_gridse("rotate", "token", site, "--name", "desk", *arguments, check=False)
    assert process.returncode == 2
    assert "have the roles ingest and viewer" in process.stderr
    assert path.read_text() == text


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_rotation_by_root_keeps_the_owner(site, run_gridse):
    path = site / "cluster.toml"
    for owned_path in (site, path):
        os.chown(owned_path, NOBODY_ID, NOBODY_ID)
    secret = run_gridse("rotate", "token", site).stdout.strip()
    assert tomllib.loads(path.read_text())["token"] == secret
    assert path.stat().st_uid == NOBODY_ID
