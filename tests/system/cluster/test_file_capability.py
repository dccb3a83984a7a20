"""The executable may have a capability, as for a gateway on port 443."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .harness import Supervisor, wait_until

NOBODY_ID = 65534


def is_running(process_id):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setcap"), reason="needs root and setcap")
def test_cluster_runs_and_ends_with_its_supervisor(gridse_binary, network_file, base_port):
    with tempfile.TemporaryDirectory() as name:  # Another user cannot enter tmp_path.
        directory = Path(name)
        executable, network = shutil.copy(gridse_binary, directory), shutil.copy(network_file, directory)
        (directory / "libexec").mkdir()
        shutil.copy(Path(gridse_binary).parent / "libexec/etcd", directory / "libexec")
        for path in (directory, network):
            os.chown(path, NOBODY_ID, NOBODY_ID)
        user = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups", executable]
        for command in (["setcap", "cap_net_bind_service=+ep", executable], [*user, "--version"]):
            if subprocess.run(command, check=False).returncode != 0:
                pytest.skip("this machine does not run files with capabilities")
        arguments = [*user[1:], "up", "--network", network, "--data-dir", directory / "grid", "--base-port", base_port]
        with contextlib.closing(Supervisor(user[0], directory / "grid", arguments)) as cluster:
            cluster.wait_until_ready()
            process_ids = cluster.get_pids().values()
            cluster.process.kill()
            wait_until(lambda: not any(map(is_running, process_ids)), "the nodes have ended")
