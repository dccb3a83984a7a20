"""The promise checker's comparison, for estimates whose topology version lacks a switching that the readings have."""

import itertools

import pytest

from gridse_check.promises.grid import extract_switch_state
from gridse_check.reference.dataset import SENSORS, apply_snapshot, read_scenarios


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one pass can miss the optimum if the readings contradict the topology"
)
def test_estimates_that_a_change_was_too_late_for_agree_with_the_reference(case):
    for seed in range(1, 4):
        case.generate_files(
            "--scale=0.02", f"--seed={seed}", "--snapshots=21", "--switch-every=1", "--conditions=field"
        )
        network, updates = case.read_network(), read_scenarios(case.directory / "updates.json")
        late_updates = [
            {name: rows for name, rows in previous.items() if name not in SENSORS}
            | {name: rows for name, rows in update.items() if name in SENSORS}
            for previous, update in itertools.pairwise(updates)
            if extract_switch_state(previous) != extract_switch_state(update)
        ]
        case.write_files(network, late_updates)
        for estimate, update in zip(case.estimate_files("--weights"), late_updates, strict=True):
            assert estimate.find_disagreements(apply_snapshot(network, update)) == {}
