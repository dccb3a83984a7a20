"""What the calibration learns about a feeder that is switched often."""

import copy

import pytest

from gridse_check.simulation import PowerFlow
from small_networks import find_element
from test_calibration import Village, calibrate_network, change_voltages, list_findings


def simulate_switching(village, statuses):
    """Returns one snapshot for each status of the capacitor."""
    power_flows = [PowerFlow(village.change_element(village.capacitor, status=status)) for status in (0, 1)]
    return [
        power_flows[status].simulate_readings(village.rng) | {"shunt": [{"id": village.capacitor, "status": status}]}
        for status in statuses
    ]


def finds_faulty_meter(case, village, history):
    findings = list_findings(calibrate_network(case, village, history))
    assert set(findings) <= {(village.meters[4], "faulty_sensor")}
    return bool(findings)


@pytest.mark.parametrize("samples_per_state", [24, 7, 6, 5, 3, 1])
def test_faulty_meter_is_found_while_a_capacitor_is_switched(case, samples_per_state):
    village = Village()
    history = simulate_switching(village, [index // samples_per_state % 2 for index in range(48)])
    change_voltages(history, village.meters[4], lambda voltage: 1.08 * voltage)

    assert finds_faulty_meter(case, village, history)


@pytest.mark.parametrize("samples_per_state", [5, 3, 1])
def test_repair_ends_the_finding_while_a_capacitor_is_switched(case, samples_per_state):
    village = Village()
    history = simulate_switching(village, [index // samples_per_state % 2 for index in range(72)])
    change_voltages(history[:36], village.meters[4], lambda voltage: 1.08 * voltage)

    assert finds_faulty_meter(case, village, history[:36])
    assert not finds_faulty_meter(case, village, history)


def test_topology_that_returns_does_not_restore_a_repaired_fault(case):
    village = Village()
    history = simulate_switching(village, [0] * 17 + [1] * 24 + [0] * 13)
    change_voltages(history[:17], village.meters[4], lambda voltage: 1.08 * voltage)

    assert finds_faulty_meter(case, village, history[:17])
    for count in range(41, len(history) + 1):
        assert not finds_faulty_meter(case, village, history[:count]), count


def simulate_new_topologies(village, samples_per_state):
    """Returns the snapshots of three cycles through 16 topologies."""
    load_ids = list(village.loads.values())[:4]
    history = []
    for index in range(48):
        changes = [{"id": load_id, "status": index >> bit & 1} for bit, load_id in enumerate(load_ids)]
        network = copy.deepcopy(village.dataset)
        for change in changes:
            find_element(network, change["id"]).update(change)
        history += [update | {"sym_load": changes} for update in village.simulate_history(samples_per_state, network)]
    return history


@pytest.mark.parametrize("samples_per_state", [1, 4])
def test_faulty_meter_is_found_while_no_topology_recurs(case, samples_per_state):
    village = Village()
    history = simulate_new_topologies(village, samples_per_state)
    change_voltages(history, village.meters[4], lambda voltage: 1.08 * voltage)

    assert finds_faulty_meter(case, village, history)
    assert not finds_faulty_meter(case, village, history + simulate_new_topologies(village, samples_per_state))


def test_spike_is_no_finding_while_no_topology_recurs(case):
    village = Village()
    correct_history = simulate_new_topologies(village, 1)
    for first_index in range(7, 17):
        history = copy.deepcopy(correct_history[: first_index + 10])
        change_voltages(history[first_index : first_index + 2], village.meters[4], lambda voltage: 1.08 * voltage)
        assert not finds_faulty_meter(case, village, history), first_index


def test_two_separate_spikes_are_no_finding_while_no_topology_recurs(case):
    village = Village()
    history = simulate_new_topologies(village, 4)[:72]
    change_voltages([history[32], history[64]], village.meters[4], lambda voltage: 1.08 * voltage)

    assert not finds_faulty_meter(case, village, history)


def test_frozen_meter_stays_listed_while_no_topology_recurs(case):
    village = Village()
    history = village.simulate_history(48) + simulate_new_topologies(village, 4)[:60] * 2
    frozen_reading = history[0]["sym_power_sensor"][-2]
    for update in history:
        find_element(update, frozen_reading["id"]).update(frozen_reading)
    finding = (frozen_reading["id"], "frozen_sensor")
    assert finding in list_findings(calibrate_network(case, village, history[:48]))

    assert finding in list_findings(calibrate_network(case, village, history))
