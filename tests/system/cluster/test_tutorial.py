"""Runs the tutorials. The assertions of docs/tutorial.md compare the estimates with pandapower's power flow."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def code_blocks(pytestconfig):
    return re.findall(r"```python\n(.*?)```", (pytestconfig.rootpath / "docs/tutorial.md").read_text(), re.DOTALL)


def test_network_file_keeps_the_frequency_and_the_ids_of_a_revised_network(
    code_blocks, gridse_binary, tmp_path, monkeypatch
):
    monkeypatch.setenv("PATH", f"{gridse_binary.parent}:{os.environ['PATH']}")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

    def convert_network(revision):
        loading = "net = pandapower.networks.mv_oberrhein()\n"
        variables = {}
        exec("".join(code_blocks[:2]).replace(loading, loading + revision), variables)
        return json.loads((variables["directory"] / "network.json").read_text())

    original = convert_network("")
    revised = convert_network("net.f_hz = 60\npandapower.toolbox.drop_buses(net, [net.bus.index[0]])\n")
    assert revised["gridse"]["frequency_hz"] == 60
    for component, keys in {"line": ("from_node", "to_node"), "sym_power_sensor": ("measured_object",)}.items():
        before, after = (
            {(row["id"], *map(row.get, keys)) for row in dataset["data"][component]} for dataset in (original, revised)
        )
        assert after <= before
        assert len(before - after) <= 2


def test_tutorial_runs(code_blocks, gridse_binary, base_port, tmp_path):
    script = tmp_path / "tutorial.py"
    script.write_text("".join(code_blocks))
    environment = os.environ | {
        "PATH": f"{gridse_binary.parent}:{os.environ['PATH']}",
        "BASE_PORT": str(base_port),
        "TMPDIR": str(tmp_path),
    }
    command = [sys.executable, script]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            output, _ = process.communicate(timeout=180)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    print(output)
    assert process.returncode == 0
    history = re.findall(r"\+00:00 +(\d+) +(\w+)", output)
    versions, statuses = zip(*history, strict=True)
    assert (*statuses[:3], statuses[-1]) == ("estimated", "estimated", "estimated", "deenergized")
    assert int(versions[-1]) > int(versions[2]) >= int(versions[0]) == 1


def test_feeder_tutorial_shows_the_low_phases(pytestconfig, reference_data, gridse_binary, base_port, tmp_path):
    page = (pytestconfig.rootpath / "docs/tutorial-feeder.md").read_text()
    commands, program = ("".join(re.findall(rf"```{name}\n(.*?)```", page, re.DOTALL)) for name in ("sh", "python"))
    (tmp_path / "read.py").write_text(program)
    environment = os.environ | {
        "PATH": f"{gridse_binary.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "FEEDER": str(reference_data / "opendss/8500-Node"),
        "BASE_PORT": str(base_port),
        "SNAPSHOTS": "4",
    }
    command = ["bash", "-ec", f"trap 'kill %1; wait' EXIT\n{commands}python read.py"]
    process = subprocess.run(command, env=environment, cwd=tmp_path, stdout=subprocess.PIPE, text=True, timeout=180)
    shutil.rmtree(tmp_path / "data")
    print(process.stdout)
    assert process.returncode == 0
    assert "hit rate: 100.00%" in process.stdout
    rms_error, rms_sigma = map(float, re.findall(r"(?:magnitude error|published sigma): RMS (\S+) pu", process.stdout))
    assert rms_error < 2 * rms_sigma < 4e-3
    low_count, phase_count = map(int, re.search(r"(\d+) of (\d+) phases are below", process.stdout).groups())
    assert low_count > 100 and phase_count == 8531
    assert 0.89 < float(re.search(r"The lowest is at .*, at (\S+) pu", process.stdout)[1]) < 0.94
