"""Partitions, and power losses that discard unsynced writes, on machines in network namespaces."""

import subprocess
import sys
from pathlib import Path

import pytest

from .deployment import CHECKER_PROCESS_COUNT
from .fault_injector import MACHINE_FAULTS
from .local_machines import can_create_machines


def test_each_fault_of_a_machine_and_of_the_network(gridse_binary, tmp_path):
    if not can_create_machines():
        pytest.skip("requires root, network namespaces, nftables and loop devices")
    options = f"--gridse={gridse_binary}", f"--rounds={len(MACHINE_FAULTS)}", f"--jobs={CHECKER_PROCESS_COUNT}"
    command = [sys.executable, "-m", "faults.fault_run", tmp_path, *options, "--skip-contradicted"]
    subprocess.run(command, cwd=Path(__file__).parents[1], check=True)
