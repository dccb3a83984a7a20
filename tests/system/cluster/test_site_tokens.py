"""The site's tokens reach the machines, and a rotation does not bring back a secret that was replaced on them."""

import re
import shlex
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

from .harness import wait_until

SECRET = "0123456789abcdef0123"
TOKEN_TABLE = f'\n[[access_token]]\nname = "desk"\nrole = "viewer"\nsecret = "{SECRET}"\n'


def replace_file(path, text):
    """Write the file as `sed -i` does, which ends its hard links."""
    new_path = path.with_suffix(".new")
    new_path.write_text(text)
    new_path.replace(path)


def copy_site(site):
    """Run the manual's function, with the machines' directories beside `site` as its targets."""
    manual = (Path(__file__).parents[3] / "docs/rotation.md").read_text()
    function = re.search(r"(?ms)^copy_site\(\) \{$.*?^\}$", manual)[0]
    function = function.replace(" --chown=gridse:gridse", "").replace(":/var/lib/gridse/", "/").replace("root@", "")
    script = f"{function.replace('site/', shlex.quote(site.name) + '/')}\ncopy_site"
    subprocess.run(["bash", "-ec", script], cwd=site.parent, check=True)


def wait_for_status_code(client, secret, expected_code):
    def list_codes():
        headers = {"Authorization": f"Bearer {secret}"}
        return {client.send_request("GET", "/v1/session", index, headers).status_code for index in range(2)}

    wait_until(lambda: list_codes() == {expected_code}, f"the token gets {expected_code}")


def add_desk_token(client):
    path = client.directory / "cluster.toml"
    with path.open("a") as file:
        file.write(TOKEN_TABLE)
    copy_site(client.directory)
    wait_for_status_code(client, SECRET, 200)


def assert_rotation_is_refused(run_gridse, client):
    result = run_gridse("rotate", "certificates", client.directory, check=False)
    assert result.returncode != 0
    assert "other access tokens" in result.stderr


def test_token_that_an_editor_removes_from_the_site_is_revoked(deployment, run_gridse):
    client, _ = deployment
    add_desk_token(client)
    path = client.directory / "cluster.toml"
    replace_file(path, path.read_text().replace(TOKEN_TABLE, ""))

    def is_reported():
        output = run_gridse("status", "--cluster", client.directory / "cluster.json", check=False).stdout
        return "gateway-1 has other access tokens than" in output

    wait_until(is_reported, "the status says that the revocation has not been copied")
    copy_site(client.directory)
    wait_for_status_code(client, SECRET, 401)
    assert not is_reported()


@pytest.mark.parametrize("name", ["desk", "admin"])
def test_rotation_does_not_revive_a_secret_that_was_replaced_on_the_machines(deployment, run_gridse, name):
    client, machines = deployment
    add_desk_token(client)
    text = (client.directory / "cluster.toml").read_text()
    old_secret = SECRET if name == "desk" else tomllib.loads(text)["token"]
    for machine in machines:
        replace_file(machine.directory / "cluster.toml", text.replace(old_secret, "r" * 20))
    wait_for_status_code(client, old_secret, 401)
    assert_rotation_is_refused(run_gridse, client)


def test_rotation_does_not_revive_an_old_secret_that_was_revoked_on_the_machines(deployment, run_gridse):
    client, machines = deployment
    add_desk_token(client)
    new_secret = run_gridse("rotate", "token", client.directory, "--name", "desk").stdout.strip()
    copy_site(client.directory)
    wait_for_status_code(client, new_secret, 200)
    for machine in machines:
        run_gridse("rotate", "token", machine.directory, "--name", "desk", "--revoke-old")
    wait_for_status_code(client, SECRET, 401)
    assert_rotation_is_refused(run_gridse, client)


def test_status_does_not_advise_to_copy_an_outdated_site_file(deployment, run_gridse):
    client, machines = deployment
    add_desk_token(client)
    for machine in machines:
        path = machine.directory / "cluster.toml"
        replace_file(path, path.read_text().replace(TOKEN_TABLE, ""))
    wait_for_status_code(client, SECRET, 401)
    output = run_gridse("status", "--cluster", client.directory / "cluster.json", check=False).stdout
    assert "make that file current, and then copy it" in output


def test_rotation_notices_a_second_secret_that_was_added_on_the_machines(deployment, run_gridse):
    client, machines = deployment
    add_desk_token(client)
    for machine in machines:
        path = machine.directory / "cluster.toml"
        replace_file(path, path.read_text() + TOKEN_TABLE.replace(SECRET, "a" * 20))
    wait_for_status_code(client, "a" * 20, 200)
    assert_rotation_is_refused(run_gridse, client)


def test_rotations_can_share_one_copy(deployment, run_gridse):
    client, _ = deployment
    add_desk_token(client)
    secrets = [run_gridse("rotate", "token", client.directory, "--name", name).stdout for name in ("admin", "desk")]
    assert "warning" not in run_gridse("rotate", "certificates", client.directory).stderr
    copy_site(client.directory)
    for secret in secrets:
        wait_for_status_code(client, secret.strip(), 200)
    for name in ("admin", "desk"):
        run_gridse("rotate", "token", client.directory, "--name", name, "--revoke-old")
    copy_site(client.directory)
    wait_for_status_code(client, SECRET, 401)


def test_both_steps_of_several_rotations_can_share_one_copy(deployment, run_gridse):
    client, _ = deployment
    add_desk_token(client)
    for options in ((), ("--revoke-old",)) * 2:
        run_gridse("rotate", "token", client.directory, "--name", "desk", *options)
    copy_site(client.directory)
    wait_for_status_code(client, SECRET, 401)


def test_rotation_notices_a_revoked_secret_that_was_added_again(deployment, run_gridse):
    client, machines = deployment
    add_desk_token(client)
    for options in ((), ("--revoke-old",)):
        run_gridse("rotate", "token", client.directory, "--name", "desk", *options)
    copy_site(client.directory)
    wait_for_status_code(client, SECRET, 401)
    for machine in machines:
        path = machine.directory / "cluster.toml"
        replace_file(path, path.read_text() + TOKEN_TABLE)
    wait_for_status_code(client, SECRET, 200)
    assert_rotation_is_refused(run_gridse, client)


def test_replaced_machine_gets_no_new_token(run_gridse, network_file, base_port, tmp_path):
    site = tmp_path / "site"
    arguments = ("--hosts=127.0.0.2,127.0.0.3,127.0.0.4", "--network", network_file, "--base-port", base_port)
    run_gridse("init", "--retention=1d", *arguments, "--output", site)
    old_directory = shutil.copytree(site / "machines/127.0.0.4", tmp_path / "old")
    run_gridse("reconfigure", site, "--offline", "--replace", "127.0.0.4=127.0.0.9")
    assert not (site / "machines/127.0.0.4").exists()
    old_directory.rename(site / "machines/127.0.0.4")  # As release 0.4.0 has left it.
    assert "Deleted" in run_gridse("rotate", "token", site, "--offline").stderr
    copy_site(site)
    assert sorted(path.name for path in tmp_path.glob("127.*")) == ["127.0.0.2", "127.0.0.3", "127.0.0.9"]


def test_node_data_in_the_directory_of_a_replaced_machine_is_kept(run_gridse, network_file, base_port, tmp_path):
    site = tmp_path / "site"
    arguments = ("--hosts=127.0.0.2,127.0.0.3,127.0.0.4", "--network", network_file, "--base-port", base_port)
    run_gridse("init", "--retention=1d", *arguments, "--output", site)
    node_directory = site / "machines/127.0.0.4/data/store-2"
    node_directory.mkdir(parents=True)
    run_gridse("reconfigure", site, "--offline", "--replace", "127.0.0.4=127.0.0.9")
    assert node_directory.exists()
    run_gridse("rotate", "token", site, "--offline")
    assert node_directory.exists()
