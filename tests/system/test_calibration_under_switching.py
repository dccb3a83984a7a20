"""What the calibration learns about a feeder that is switched often."""

import pytest

from gridse_check.simulation import PowerFlow
from test_calibration import Village, calibrate_network, change_voltages, list_findings

FREQUENT_SWITCHING = pytest.mark.xfail(strict=True, reason="Each switch in a feeder restarts its averages")


@pytest.mark.parametrize("samples_per_state", [24, pytest.param(3, marks=FREQUENT_SWITCHING)])
def test_faulty_meter_is_found_while_a_capacitor_is_switched(case, samples_per_state):
    village = Village()
    power_flows = [PowerFlow(village.change_element(village.capacitor, status=status)) for status in (0, 1)]
    statuses = [index // samples_per_state % 2 for index in range(48)]
    history = [
        power_flows[status].simulate_readings(village.rng) | {"shunt": [{"id": village.capacitor, "status": status}]}
        for status in statuses
    ]
    change_voltages(history, village.meters[4], lambda voltage: 1.08 * voltage)

    assert (village.meters[4], "faulty_sensor") in list_findings(calibrate_network(case, village, history))
