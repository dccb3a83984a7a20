"""Hosts that are given by DNS names."""

import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from .harness import TIMEOUT_S, Supervisor, wait_until


def build_command_prefix(directory, addresses_by_host):
    """The command that follows the prefix has its own /etc/hosts."""
    hosts_file = directory / "hosts"
    hosts_file.write_text("".join(f"{address} {host}\n" for host, address in addresses_by_host.items()))
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, hosts_file]
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    return prefix


def test_lookup_that_never_ends_delays_no_other_host(start_cluster, gridse_binary, tmp_path):
    cluster = start_cluster("--workers", 2)
    library, cluster_file = tmp_path / "stalled_lookup.so", tmp_path / "cluster.json"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stalled_lookup.c")], check=True)
    description = cluster.read_cluster_file()
    urls = [url.replace("127.0.0.1", "localhost") for url in description["gateways"]]
    cluster_file.write_text(json.dumps(description | {"gateways": ["http://stalled.invalid:1", *urls]}))
    command = [gridse_binary, "watch", "--cluster", cluster_file, "--snapshots=1"]
    assert "SKIPPED" in subprocess.check_output(
        command, env=os.environ | {"LD_PRELOAD": str(library)}, text=True, timeout=TIMEOUT_S
    )


@pytest.mark.parametrize("tls_option", ["--tls", "--no-tls"])
def test_cluster_runs_on_names_with_a_trailing_dot(gridse_binary, network_file, base_port, tmp_path, tls_option):
    hosts, site = [f"se{index}.invalid." for index in range(3)], tmp_path / "site"
    prefix = build_command_prefix(tmp_path, {host: f"127.0.0.{index + 2}" for index, host in enumerate(hosts)})
    options = ["--network", network_file, "--retention=forever", "--base-port", str(base_port), "--output", site]
    subprocess.run([*prefix, gridse_binary, "init", "--hosts", ",".join(hosts), tls_option, *options], check=True)
    # For a host name, etcd listens on all addresses, so its members need different ports on one machine.
    ports, config = itertools.count(base_port + 10), site / "cluster.toml"
    config.write_text(re.sub(r"(?m)^(etcd_\w+_port) = .*", lambda key: f"{key[1]} = {next(ports)}", config.read_text()))
    with contextlib.ExitStack() as stack:
        for directory in (site / "machines").iterdir():
            machine = Supervisor(prefix[0], directory, [*prefix[1:], gridse_binary, "start", directory])
            stack.enter_context(contextlib.closing(machine))
        command = [*prefix, gridse_binary, "watch", "--cluster", site / "cluster.json", "--snapshots=1"]
        assert "SKIPPED" in subprocess.check_output(command, text=True, timeout=TIMEOUT_S)


def test_host_name_with_debians_default_entry_is_reachable(gridse_binary, network_file, base_port, tmp_path):
    options = ["--network", network_file, "--retention=forever", "--base-port", str(base_port), "--output", tmp_path]
    subprocess.run([gridse_binary, "init", "--hosts=a.invalid,b.invalid,c.invalid", *options], check=True)
    gateway = urlsplit(json.loads((tmp_path / "cluster.json").read_text())["gateways"][0])
    prefix = build_command_prefix(tmp_path, {gateway.hostname: "127.0.1.1"})
    directory = tmp_path / "machines" / gateway.hostname

    def can_connect(address):
        with socket.socket() as connection:
            return connection.connect_ex((address, gateway.port)) == 0

    with contextlib.closing(Supervisor(prefix[0], directory, [*prefix[1:], gridse_binary, "start", directory])):
        wait_until(lambda: can_connect("127.0.1.1"), "the gateway listens")
        wait_until(lambda: can_connect("127.0.0.2"), "the gateway listens on the machine's other addresses")
