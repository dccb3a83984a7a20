"""Hosts that are given by DNS names."""

import json
import os
import subprocess
from pathlib import Path

from .harness import TIMEOUT_S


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


def test_name_with_a_trailing_dot_is_refused_for_tls(run_gridse, network_file, tmp_path):
    def run_init(suffix):
        hosts = ",".join(f"se{index}.invalid{suffix}" for index in range(3))
        options = ("--network", network_file, "--retention=forever", "--output", tmp_path / "site")
        return run_gridse("init", "--hosts", hosts, *options, check=False)

    result = run_init(".")
    assert (result.returncode, "ends with a dot" in result.stderr) == (2, True)
    assert run_init("").returncode == 0
