"""The address that `gridse up` prints."""

import os
import shutil
import subprocess

import pytest

from cluster.harness import SMALL_SCALE, ClusterClient, reserve_ports


@pytest.mark.parametrize(("open_output", "expects_token"), [(os.openpty, True), (os.pipe, False)])
def test_only_a_terminal_gets_the_token(gridse_binary, tmp_path, open_output, expects_token):
    read_descriptor, write_descriptor = open_output()
    cluster = ClusterClient(gridse_binary, tmp_path)
    with reserve_ports() as port, os.fdopen(read_descriptor) as output:
        command = [gridse_binary, "up", "--demo", *SMALL_SCALE, "--data-dir", tmp_path, "--base-port", str(port)]
        with subprocess.Popen(command, stdout=write_descriptor, stderr=subprocess.PIPE, text=True) as process:
            os.close(write_descriptor)
            try:
                line = next(line for line in output if line.startswith("Console:"))
                token = cluster.read_cluster_file()["token"]
            finally:
                process.terminate()
            assert token not in process.stderr.read()
    shutil.rmtree(tmp_path / "data")
    assert line == f"Console: http://127.0.0.1:{port}/" + (f"#token={token}\n" if expects_token else "\n")
