"""Only a token with group_roles takes the user's name and role from a proxy's headers."""

import base64
import hashlib
import json
import os
import subprocess

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, is_port_free, reserve_ports, wait_until

SECRET = "0123456789abcdef0123"
TOKEN_TABLE = f"""
[[access_token]]
name = "proxy"
role = "operator"
secret = "{SECRET}"
group_roles = {{ dispatchers = "operator", planners = "viewer" }}
"""
USER = "dispatcher-7"


def send_as_user(cluster, method, path, groups, **headers):
    headers = {"Authorization": f"Bearer {SECRET}", "X-Forwarded-User": USER, "X-Forwarded-Groups": groups} | headers
    return cluster.send_request(method, path, headers=headers)


@pytest.fixture(scope="module")
def cluster(start_cluster):
    cluster = start_cluster("--demo", *SMALL_SCALE)
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text() + TOKEN_TABLE)
    wait_until(lambda: send_as_user(cluster, "GET", "/v1/session", "planners").ok, "the token is valid")
    return cluster


def test_headers_give_the_name_and_the_highest_role(cluster):
    def get_identity(groups, **headers):
        response = send_as_user(cluster, "GET", "/v1/session", groups, **headers)
        return (response.json()["name"], response.json()["role"]) if response.ok else response.status_code

    assert get_identity("planners") == (USER, "viewer")
    assert get_identity("other, dispatchers,planners") == (USER, "operator")
    assert get_identity("other") == get_identity("") == 403
    assert get_identity("planners", **{"X-Forwarded-User": ""}) == 401
    assert get_identity("planners", **{"X-Forwarded-User": b"\xff"}) == 401
    assert get_identity("planners", **{"Sec-Fetch-Site": "cross-site"}) == 403
    assert get_identity("planners", Origin="http://other.example") == 403
    assert get_identity("planners", Origin=cluster.read_cluster_file()["gateways"][0]) == (USER, "viewer")
    for name in ("gridse", "admin"):
        assert get_identity("planners", **{"X-Forwarded-User": name}) == 403
    admin_token = cluster.read_cluster_file()["token"]
    assert get_identity("planners", Authorization=f"Bearer {admin_token}") == ("admin", "admin")
    path = "/v1/calibration/resume?request_id=by-user"
    assert send_as_user(cluster, "POST", path, "planners").status_code == 403
    assert send_as_user(cluster, "POST", path, "dispatchers").json()["author"] == USER


def test_group_above_the_token_is_refused(cluster, run_gridse, tmp_path):
    text = (cluster.directory / "cluster.toml").read_text()
    (tmp_path / "cluster.toml").write_text(text.replace('planners = "viewer"', 'planners = "admin"'))

    process = run_gridse("node", "--config", tmp_path / "cluster.toml", "--name", "gateway-0", check=False)

    assert "group_roles: planners is admin" in process.stderr


def test_console_behind_oauth2_proxy_records_the_user(cluster, browser, tmp_path):
    executable = cluster.binary.parent / "libexec/oauth2-proxy"
    if not executable.exists():
        pytest.skip("scripts/build.sh --with-tests builds oauth2-proxy only if Go 1.26 or later is on PATH")
    password = "correct password"
    (tmp_path / "users").write_text(
        f"{USER}:{{SHA}}{base64.b64encode(hashlib.sha1(password.encode()).digest()).decode()}"
    )
    with reserve_ports() as port:
        url = f"http://127.0.0.1:{port}"
        headers = {
            "Authorization": {"secretSource": {"fromEnv": "GRIDSE_AUTHORIZATION"}},
            "X-Forwarded-User": {"claimSource": {"claim": "user"}},
            "X-Forwarded-Groups": {"claimSource": {"claim": "groups"}},
        }
        # The proxy requires a provider, which a sign-in by password does not use.
        provider = {"id": "unused", "provider": "keycloak", "clientID": "unused", "clientSecret": "unused"}
        config = {
            "server": {"bindAddress": f"127.0.0.1:{port}"},
            "providers": [provider | dict.fromkeys(("loginURL", "redeemURL", "validateURL", "profileURL"), url)],
            "upstreamConfig": {
                "upstreams": [{"id": "gateway", "path": "/", "uri": cluster.read_cluster_file()["gateways"][0]}]
            },
            "injectRequestHeaders": [{"name": name, "values": [value]} for name, value in headers.items()],
        }
        (tmp_path / "proxy.yaml").write_text(json.dumps(config))
        command = [executable, "--alpha-config", tmp_path / "proxy.yaml", "--htpasswd-file", tmp_path / "users"]
        command += ["--htpasswd-user-group=dispatchers", f"--cookie-secret={'0' * 32}", "--cookie-secure=false"]
        environment = os.environ | {"GRIDSE_AUTHORIZATION": f"Bearer {SECRET}"}
        with subprocess.Popen(command, env=environment) as proxy, browser.new_context() as context:
            try:
                wait_until(lambda: not is_port_free(port) or proxy.poll() is not None, "the proxy listens")
                context.set_extra_http_headers({"X-Forwarded-User": "forged"})
                page = context.new_page()
                page.goto(url)
                page.locator("#username").fill(USER)
                page.locator("#password").fill(password)
                page.locator("#password").press("Enter")
                expect(page.locator(".account")).to_have_text(f"{USER} (operator)")
                page.get_by_role("tab", name="Switching").click()
                page.get_by_role("button", name="Set open").first.click()
                page.get_by_role("button", name="Confirm").click()
                expect(page.get_by_role("region", name="Recent changes")).to_contain_text(USER)
            finally:
                proxy.kill()
