"""Usage: independent_pmu.py PORT MAGNITUDE ANGLE

Serves one constant phasor as stream 7 and PMU 8, with the framing and the TCP server of the pypmu library.
"""

import collections.abc
import sys
import time

from synchrophasor.frame import ConfigFrame2, DataFrame
from synchrophasor.pmu import Pmu

INTEGER_POLAR_FORMAT = (True, False, False, False)
VOLTS_PER_STEP = 0.25


def serve_phasor(port, magnitude, angle):
    collections.Sequence = collections.abc.Sequence  # pypmu predates Python 3.10.
    unit = (round(VOLTS_PER_STEP * 1e5), "v")
    configuration = ConfigFrame2(
        7, 1_000_000, 1, "Busbar", 8, INTEGER_POLAR_FORMAT, 1, 0, 0, ["VA"], [unit], [], [], 50, 1, 100
    )
    pmu = Pmu(pmu_id=7, port=port, ip="127.0.0.1", set_timestamp=False)
    pmu.set_configuration(configuration)
    pmu.run()
    phasor = (round(magnitude / VOLTS_PER_STEP), round(angle * 1e4))
    while True:
        time.sleep(1 - time.time() % 1)
        # pypmu replaces a fraction of 0 with the current time.
        pmu.send(
            DataFrame(7, 0, [phasor], 0, 0, [], [], configuration, soc=round(time.time()), frasec=1).convert2bytes()
        )


if __name__ == "__main__":
    serve_phasor(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
