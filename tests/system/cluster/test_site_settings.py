"""A copy of the site's files does not silently undo a setting that was changed on the machines."""

import re
import shutil
import tomllib

import pytest

from .conftest import HOSTS
from .harness import SMALL_PRESET, ClusterClient, wait_until


class RetryingClient(ClusterClient):
    """Repeats a request after 503, which an etcd election after a restart can cause."""

    def send_request(self, *arguments, **options):
        def send_once():
            response = ClusterClient.send_request(self, *arguments, **options)
            return [response] * (response.status_code != 503)

        return wait_until(send_once, f"{arguments} is available")[0]


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def set_retention(path, retention):
    path.write_text(re.sub(r"(?m)^retention = .*$", f'retention = "{retention}"', path.read_text()))


def restart_machines(client, machines, change_files):
    for machine in machines:
        machine.stop_process()
    for machine in machines:
        change_files(machine.directory)
        machine.start_process()
    client.wait_until_ready()


def read_status(client):
    return client.send_request("GET", "/v1/status").json()


def wait_for_retention(client, retention):
    expected = {"coordinator-0": retention, "coordinator-1": retention}
    wait_until(
        lambda: read_status(client).get("retention", {}).get("coordinators") == expected, f"both have {retention}"
    )


@pytest.mark.parametrize("origin", ["rotation", "editor", "release_0_2_0", "unapplied_edit"])
def test_site_files_do_not_shorten_the_retention(
    run_gridse, network_file, base_port, start_supervisor, tmp_path, origin
):
    site = tmp_path / "site"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--period-ms", 1000)
    run_gridse("init", "--retention=1s", *arguments, "--output", site)
    site_file = site / "cluster.toml"
    if origin == "release_0_2_0":
        site_file.write_text(re.sub(r"(?m)^initial_retention = .*$", "", site_file.read_text()))
    if origin != "rotation":
        set_retention(site_file, "2s")
    directories = [shutil.copytree(site / "machines" / host, tmp_path / host) for host in HOSTS]
    for directory in directories:
        set_retention(directory / "cluster.toml", "2s" if origin == "editor" else "forever")
    machines = [start_supervisor(directory, "start", directory) for directory in directories]
    client = RetryingClient(machines[0].binary, site)

    client.wait_until_ready()
    if origin == "editor":
        wait_for_retention(client, "2s")
        restart_machines(client, machines, lambda directory: set_retention(directory / "cluster.toml", "forever"))
    wait_for_retention(client, "forever")
    with client.start_replay():
        client.wait_for_first_estimate()
        path = f"/v1/estimates/{client.read_estimate('latest').json()['snapshot_id']}"
        if origin == "rotation":
            run_gridse("rotate", "token", site)
    restart_machines(client, machines, lambda directory: shutil.copy(site_file, directory))
    with client.start_replay():
        for _ in range(4):
            client.wait_for_next_estimate()
        assert client.send_request("GET", path).status_code == 200
        status = read_status(client)
        assert status["retention"]["effective"] == "forever"
        confirmation = status["retention"]["confirmation"]
        assert re.search(
            f"coordinator-0 keeps the retention forever, because .*{confirmation}", str(status["warnings"])
        )
        assert (
            f"(confirmation {confirmation})"
            in run_gridse("status", "--cluster", client.cluster_file, check=False).stdout
        )

        def shorten_retention(directory):
            file = directory / "cluster.toml"
            set_retention(file, "2s")
            file.write_text(f'retention_confirmation = "{confirmation}"\n{file.read_text()}')

        restart_machines(client, machines, shorten_retention)
        wait_until(lambda: client.send_request("GET", path).status_code == 410, "an edit shortens the retention")


def test_first_change_of_the_retention_needs_no_confirmation(deployment):
    client, machines = deployment
    wait_until(lambda: read_status(client).get("retention", {}).get("confirmation"), "the retention is recorded")
    with client.start_replay():
        client.wait_for_first_estimate()
    path = f"/v1/estimates/{client.exchange_json('GET', '/v1/estimates/latest')['snapshot_id']}"
    restart_machines(client, machines, lambda directory: set_retention(directory / "cluster.toml", "2s"))
    wait_for_retention(client, "2s")
    with client.start_replay():
        wait_until(lambda: client.send_request("GET", path).status_code == 410, "the estimate has expired")


def test_site_files_do_not_undo_the_aggregate_settings(deployment):
    client, machines = deployment

    def edit_file(directory):
        path = directory / "cluster.toml"
        path.write_text(re.sub(r"(?m)^aggregate_interval = .*$", 'aggregate_interval = "1m"', path.read_text()))

    def read_interval():
        return read_status(client).get("aggregates", {}).get("interval")

    restart_machines(client, machines, edit_file)
    wait_until(lambda: read_interval() == "1m", "the edit applies")
    restart_machines(client, machines, lambda directory: shutil.copy(client.directory / "cluster.toml", directory))
    pattern = r'keeps aggregate_interval = "1m" .* of gateway-0, gateway-1 has .* add (aggregate_confirmation = "\w+")'
    line = wait_until(lambda: re.search(pattern, "\n".join(read_status(client)["warnings"])), "the status warns")[1]
    assert read_interval() == "1m"

    def confirm_file(directory):
        path = directory / "cluster.toml"
        path.write_text(f"{line}\n{path.read_text()}")

    restart_machines(client, machines, confirm_file)
    wait_until(lambda: read_interval() == "10m", "the confirmed value applies")
    assert "aggregate" not in str(read_status(client)["warnings"])


def test_disks_never_restored_is_not_turned_on_again_unnoticed(deployment, run_gridse):
    client, machines = deployment
    site_file = client.directory / "cluster.toml"
    site_file.write_text("disks_never_restored = true\n" + site_file.read_text())
    wait_until(lambda: read_status(client)["healthy"], "the cluster is healthy")
    assert "without the disks_never_restored" in run_gridse("rotate", "token", client.directory, check=False).stderr

    restart_machines(client, machines[2:], lambda directory: shutil.copy(site_file, directory))
    wait_until(lambda: "consensus-2 runs with disks_never" in str(read_status(client)["warnings"]), "the status warns")


@pytest.mark.xfail(strict=True, reason="K200: a gateway accepts every token of its own file")
def test_disk_replacement_revives_no_token_that_was_deleted_on_the_machines(deployment):
    client, machines = deployment
    site_file, secret = client.directory / "cluster.toml", "s" * 16
    original = site_file.read_text()
    append_text(site_file, f'\n[[access_token]]\nname = "desk"\nrole = "viewer"\nsecret = "{secret}"\n')

    def is_accepted():
        return client.send_request("GET", "/v1/status", headers={"Authorization": f"Bearer {secret}"}).ok

    for text, expected in ((site_file.read_text(), True), (original, False)):
        for machine in machines:
            (machine.directory / "cluster.toml").write_text(text)
        wait_until(lambda expected=expected: is_accepted() == expected, "the gateway has reloaded its tokens")
    host = client.read_cluster_file()["gateways"][0].split("//")[1].split(":")[0]
    restart_machines(client, [machines[HOSTS.index(host)]], lambda directory: shutil.copy(site_file, directory))
    assert not is_accepted()


def test_rotation_refuses_to_revert_tokens_and_telemetry(
    run_gridse, gridse_binary, base_port, start_supervisor, tmp_path
):
    case, site = tmp_path / "case", tmp_path / "site"
    run_gridse(
        "generate", *SMALL_PRESET, "--snapshots", 0, "--telemetry", "--telemetry-port", base_port + 30, "--output", case
    )
    arguments = ("--hosts", ",".join(HOSTS), "--network", case / "input.json", "--base-port", base_port)
    run_gridse("init", "--retention=1d", *arguments, "--telemetry", case / "telemetry.toml", "--output", site)
    directories = [shutil.copytree(site / "machines" / host, tmp_path / host) for host in HOSTS]
    token_table = f'[[access_token]]\nname = "desk"\nrole = "viewer"\nsecret = "{"s" * 16}"\n'
    for directory in directories:
        append_text(directory / "cluster.toml", token_table)
    edited_file, _ = (path for directory in directories for path in directory.glob("telemetry/telemetry.toml"))
    append_text(edited_file, "# Edited\n")
    for directory in directories:
        start_supervisor(directory, "start", directory)
    client = ClusterClient(gridse_binary, site)
    client.wait_until_ready()
    wait_until(lambda: "different telemetry files" in client.send_request("GET", "/v1/status").text, "a warning")

    error = run_gridse("rotate", "token", site, check=False).stderr
    assert "other access tokens" in error
    assert "other telemetry files" in error
    for change in (("--replace", f"{HOSTS[2]}=127.0.0.9"), ("--tolerated-failures", 1)):
        assert "other access tokens" in run_gridse("reconfigure", site, *change, check=False).stderr
    append_text(site / "cluster.toml", token_table)
    shutil.copy(edited_file, site / "machines" / edited_file.relative_to(tmp_path))
    run_gridse("rotate", "token", site)


@pytest.mark.parametrize("command", ["token", "certificates", "authority"])
def test_every_rotation_distributes_the_edited_site_file(run_gridse, network_file, base_port, tmp_path, command):
    site = tmp_path / "site"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--tls")
    run_gridse("init", "--retention=1h", *arguments, "--output", site)
    edited_file = shutil.copy(site / "cluster.toml", tmp_path)
    set_retention(tmp_path / "cluster.toml", "2h")
    shutil.move(edited_file, site / "cluster.toml")  # Like `sed -i`, this ends the hard links.
    run_gridse("rotate", command, site, "--offline")
    config = tomllib.loads((site / "machines" / HOSTS[0] / "cluster.toml").read_text())
    assert config["retention"] == "2h"
