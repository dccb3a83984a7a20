"""`gridse start` makes its own files durable, and does not wait for those of other programs."""

import re
import subprocess

import pytest

from .conftest import HOSTS
from .harness import TIMEOUT_S


def test_start_syncs_only_the_machines_directory(run_gridse, gridse_binary, network_file, base_port, tmp_path):
    if subprocess.run(["strace", "-qq", "--trace=none", "true"], check=False).returncode != 0:
        pytest.skip("strace may not trace its child")
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port)
    run_gridse("init", "--retention=1h", *arguments, "--output", tmp_path / "site")
    directory = (tmp_path / "site/machines" / HOSTS[0]).resolve()
    expected = {str(path) for path in (directory.parent, directory, *directory.rglob("*"))}
    # The supervisor is killed when it forks its first node.
    tracer = ("strace", "-y", "--trace=fsync,syncfs,sync,clone", "--inject=clone:signal=KILL")
    trace = subprocess.run(
        [*tracer, gridse_binary, "start", directory], capture_output=True, text=True, check=False, timeout=TIMEOUT_S
    ).stderr
    assert not re.search(r"(?m)^sync", trace)
    assert expected <= set(re.findall(r"fsync\(\d+<(.*)>\)", trace))
