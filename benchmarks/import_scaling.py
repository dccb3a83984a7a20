"""Times gridse-import on OpenDSS circuits with the element mix of the IEEE 8500-node feeder, at several sizes."""

import argparse
import random
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

CUSTOMERS_PER_FEEDER = 1200
HEADER = """
clear
new circuit.large basekv=115 pu=1.05 r1=0 x1=0.001 r0=0 x0=0.001
new linecode.three nphases=3 units=km r1=0.1 x1=0.35 r0=0.4 x0=1.1
new linecode.one nphases=1 units=km rmatrix=[0.8] xmatrix=[0.8] cmatrix=[8]
new linecode.triplex nphases=2 units=km rmatrix=[1.3|0.4 1.3] xmatrix=[0.55|0.4 0.55] cmatrix=[0|0 0]
new xfmrcode.service phases=1 windings=3 kvs=[7.2 0.12 0.12] kvas=[25 25 25] %rs=[0.6 1.2 1.2] xhl=2 xht=2 xlt=1.4
"""


def generate_feeder(name: str, generator: random.Random) -> Iterator[str]:
    yield f"new transformer.{name} buses=[sourcebus {name}_0] conns=[delta wye] kvs=[115 12.47] kvas=[27500 27500]"
    yield f"new regcontrol.{name} transformer={name} winding=2 vreg=124 ptratio=60"
    for index in range(1, CUSTOMERS_PER_FEEDER + 1):
        trunk, phase = f"{name}_{index}", 1 + index % 3
        parent = f"{name}_{generator.randrange(max(0, index - 20), index)}"
        yield f"new line.{trunk} bus1={parent} bus2={trunk} linecode=three length=0.05 units=km"
        yield f"new line.{trunk}p phases=1 bus1={trunk}.{phase} bus2={trunk}p.{phase} linecode=one length=0.1 units=km"
        yield f"new transformer.{trunk} xfmrcode=service buses=[{trunk}p.{phase} {trunk}x.1.0 {trunk}x.0.2]"
        yield f"new line.{trunk}s phases=2 bus1={trunk}x.1.2 bus2={trunk}s.1.2 linecode=triplex length=0.015 units=km"
        for leg in (1, 2):
            yield f"new load.{trunk}_{leg} phases=1 bus1={trunk}s.{leg} kv=0.12 kw={generator.uniform(1, 7):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", default="build/release/gridse")
    parser.add_argument("--feeders", type=int, nargs="+", default=[1, 10])
    arguments = parser.parse_args()
    for count in arguments.feeders:
        with tempfile.TemporaryDirectory() as directory:
            master = Path(directory, "master.dss")
            lines = [line for index in range(count) for line in generate_feeder(f"f{index}", random.Random(index))]
            master.write_text("\n".join([HEADER, *lines, "set voltagebases=[115 12.47 0.208]", "calcv", ""]))
            command = [sys.executable, "-m", "gridse.importer", str(master), "--gridse", arguments.gridse]
            start, cpu_start = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            output = subprocess.check_output([*command, "--output", f"{directory}/network.json"], text=True)
            cpu_time = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_start
            bus_count = 1 + count * (1 + 4 * CUSTOMERS_PER_FEEDER)
            print(
                f"{bus_count} buses: {time.monotonic() - start:.1f} s, CPU {cpu_time:.1f} s. {output.splitlines()[-1]}"
            )


if __name__ == "__main__":
    main()
