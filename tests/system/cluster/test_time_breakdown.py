"""benchmarks/time_breakdown.py recognizes the messages that end each phase of a snapshot."""

import re
import subprocess
import sys

import pytest

from .harness import SMALL_SCALE


@pytest.mark.wall_clock
def test_every_phase_ends_before_the_reader_has_the_estimate(pytestconfig, gridse_binary, base_port, tmp_path):
    script = pytestconfig.rootpath / "benchmarks/time_breakdown.py"
    options = ("--gridse", gridse_binary, "--base-port", base_port, *SMALL_SCALE)
    command = (sys.executable, script, tmp_path / "run", *options, "--snapshots", 3, "--warm-up", 1, "--lead-s", 2)
    output = subprocess.check_output(list(map(str, command)), text=True)
    rows = re.findall(r"^\| ([a-z ]+) \| \d+ \| (\d+) \| \d+ \| \d+ \| (?!\d)", output, re.MULTILINE)
    half_marks_ms = {phase: int(mark_ms) for phase, mark_ms in rows}
    assert {"ingest", "upward pass", "root solve", "downward pass", "commit", "reader"} <= half_marks_ms.keys(), output
    assert 0 < half_marks_ms["upward pass"] <= half_marks_ms["downward pass"] <= half_marks_ms["reader"], output
    assert "computing" in output
