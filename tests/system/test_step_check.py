"""The promise checker accepts a listed step only if the recorded frames have it."""

import json

import pytest

from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.steps import check_steps
from gridse_check.promises.grid import Grid
from gridse_check.promises.record import Kind, Operation, Run, create_record, open_record
from small_networks import Feeder


@pytest.mark.parametrize(
    ("powers_mw", "size_mw", "is_accepted"),
    [
        pytest.param([5, 5.01, 4, 4.01], 1.01, True, id="fall"),
        pytest.param([-5, -5.01, -4, -4.01], -1.01, True, id="fall_of_an_export"),
        pytest.param([5, 4, 4.5, 3.5], 2, True, id="two_falls"),
        pytest.param([5, 4.985, 4.97, 4.955], 0.045, True, id="missed_frames"),
        pytest.param([5, 5.01, 4, 4.01], 1.1, False, id="smaller_fall"),
        pytest.param([4, 4.01, 5, 5.01], 1, False, id="rise"),
        pytest.param([5.01, 5, 5.01, 5], 0.02, False, id="noise"),
        pytest.param([5, 5, 5, 5, 4], 1, False, id="later_fall"),
    ],
)
def test_step_needs_a_fall_in_the_frames(tmp_path, powers_mw, size_mw, is_accepted):
    feeder = Feeder(node_count=2)
    sensor_id = feeder.add_power_sensor(feeder.lines[0], 5e3)
    grid = Grid({"version": "1.0", "type": "input", "is_batch": False, "data": feeder.dataset})
    inputs, findings = {"snapshot_id": 4, "steps": {"id": [sensor_id], "size": [size_mw]}}, Findings()
    create_record(tmp_path / "record.sqlite")

    with open_record(tmp_path / "record.sqlite") as record:
        record.add_run(Run(period_ms=1, first_snapshot_id=1, last_snapshot_id=len(powers_mw)))
        for snapshot_id, power in enumerate(powers_mw, start=1):
            frame = {"data": {"sym_power_sensor": [{"id": sensor_id, "p_measured": 1e6 * power}]}}
            path, digest = f"/v1/snapshots/{snapshot_id}/streams/default", record.add_body(json.dumps(frame).encode())
            record.add_operation(Operation("writer", Kind.FRAME, 0, path, 0, 0, 202, snapshot_id, digest, ""))
        check_steps(record, grid, inputs, findings)

    assert findings.evidence[Check.INPUTS] == 1
    assert findings.violated_checks == (set() if is_accepted else {Check.INPUTS})
