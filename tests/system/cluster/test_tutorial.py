"""Runs the Python blocks of docs/tutorial.md, whose assertions compare the estimates with pandapower's power flow."""

import contextlib
import os
import re
import signal
import subprocess
import sys


def test_tutorial_runs(gridse_binary, base_port, tmp_path, pytestconfig):
    tutorial = (pytestconfig.rootpath / "docs/tutorial.md").read_text()
    script = tmp_path / "tutorial.py"
    script.write_text("".join(re.findall(r"```python\n(.*?)```", tutorial, re.DOTALL)))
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
