"""Runs gridse-import and `gridse power-flow`, and solves OpenDSS circuits as the reference."""

import cmath
import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import opendssdirect as dss

# Every kind of element that a feeder commonly has, on a four-wire system.
FEEDER = """
clear
set defaultbasefrequency=60
new circuit.sample basekv=69 pu=1.02 angle=10 mvasc3=900 mvasc1=700
new transformer.sub phases=3 windings=2 buses=[sourcebus head] conns=[delta wye] kvs=[69 12.47] kvas=[9000 9000]
~ xhl=7 %loadloss=0.8 %imag=0.4 %noloadloss=0.1
new linecode.three nphases=3 units=km normamps=530 rmatrix=[0.21|0.09 0.22|0.1 0.08 0.2]
~ xmatrix=[0.63|0.31 0.65|0.26 0.24 0.64] cmatrix=[9|-3 10|-2 -1 9]
new linecode.two nphases=2 units=km rmatrix=[0.8|0.1 0.82] xmatrix=[0.84|0.28 0.83] cmatrix=[7|-1 7]
new linecode.one nphases=1 units=km rmatrix=[0.83] xmatrix=[0.84] cmatrix=[120]
new linecode.triplex nphases=2 units=km rmatrix=[1.3|0.4 1.3] xmatrix=[0.55|0.4 0.55] cmatrix=[0|0 0]
new line.trunk bus1=head bus2=reg_in linecode=three length=4 units=km
new transformer.reg_a phases=1 buses=[reg_in.1 reg_out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1 %loadloss=0.01 bank=reg
new transformer.reg_b phases=1 buses=[reg_in.2 reg_out.2] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1 %loadloss=0.01 bank=reg
new transformer.reg_c phases=1 buses=[reg_in.3 reg_out.3] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1 %loadloss=0.01 bank=reg
new regcontrol.reg_a transformer=reg_a winding=2 vreg=123 band=1 ptratio=60
new regcontrol.reg_b transformer=reg_b winding=2 vreg=123 band=1 ptratio=60
new regcontrol.reg_c transformer=reg_c winding=2 vreg=123 band=1 ptratio=60
new line.main bus1=reg_out bus2=fork linecode=three length=2 units=km
new line.breaker bus1=fork bus2=plant switch=yes r1=1e-3 r0=1e-3 x1=0 x0=0 c1=0 c0=0
new line.lateral phases=2 bus1=fork.3.2 bus2=pair.3.2 linecode=two length=1.5 units=km
new line.spur phases=1 bus1=pair.2 bus2=pole.2 linecode=one length=0.8 units=km
new transformer.service phases=1 windings=3 buses=[pole.2.0 drop.1.0 drop.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
~ %rs=[0.6 1.2 1.2] xhl=2.04 xht=2.04 xlt=1.36 %imag=0.5 %noloadloss=0.2
new line.triplex phases=2 bus1=drop.1.2 bus2=house.1.2 linecode=triplex length=0.02 units=km
new load.plant bus1=plant phases=3 conn=delta kv=12.47 kw=1500 kvar=600
new load.a bus1=fork.1 phases=1 kv=7.2 kw=900 kvar=400 model=5
new load.bc bus1=pair.2.3 phases=1 conn=delta kv=12.47 kw=300 kvar=120 model=2
new load.lights bus1=house.1 phases=1 kv=0.12 kw=4 kvar=1
new load.sockets bus1=house.2 phases=1 kv=0.12 kw=9 kvar=3
new capacitor.bank bus1=plant phases=3 kv=12.47 kvar=600
new capacitor.single bus1=pair.3 phases=1 kv=7.2 kvar=100
new pvsystem.roof bus1=pole.2 phases=1 kv=7.2 kva=60 pmpp=50 irradiance=1
"""
BASES = """
set voltagebases=[69 12.47 4.8 0.48 0.416 0.208]
calcvoltagebases
"""


@dataclass
class ImportedModel:
    path: Path
    stdout: str
    network: dict
    output: dict

    def get_id(self, external_id):
        return next(int(key) for key, value in self.network["gridse"]["external_ids"].items() if value == external_id)

    def get_element(self, external_id, dataset=None):
        element_id = self.get_id(external_id)
        lists = (dataset or self.network)["data"].values()
        return next(element for elements in lists for element in elements if element["id"] == element_id)

    def get_voltages(self):
        """Returns the phasors in V by bus name and conductor."""
        names = self.network["gridse"]["names"]
        return {
            (names[str(node["id"])], phase + 1): cmath.rect(u, angle)
            for node in self.output["data"]["node"]
            for phase, (u, angle) in enumerate(zip(node["u"], node["u_angle"], strict=True))
            if u is not None
        }


def run_importer(gridse_binary, model, output):
    command = [sys.executable, "-m", "gridse.importer", model, "--output", output, "--gridse", gridse_binary]
    return subprocess.run(command, capture_output=True, text=True)


def import_model(gridse_binary, model, directory):
    path, output = directory / "network.json", directory / "power_flow.json"
    process = run_importer(gridse_binary, model, path)
    assert process.returncode == 0, process.stderr
    subprocess.run([gridse_binary, "power-flow", path, "--output", output], check=True)
    return ImportedModel(path, process.stdout, json.loads(path.read_text()), json.loads(output.read_text()))


def write_circuit(directory, text):
    path = directory / "master.dss"
    path.write_text(text)
    return path


def solve_circuit(path, *commands):
    """Returns OpenDSS's phasors in V, each with its base, by bus name and conductor."""
    dss.Basic.AllowChangeDir(False)
    for command in (
        "clear",
        "set defaultbasefrequency=60",
        f'compile "{path}"',
        *commands,
        "set maxiterations=500 maxcontroliter=200 tolerance=1e-9",
        "solve",
    ):
        dss.Text.Command(command)
    assert dss.Solution.Converged()
    voltages = {}
    for name, voltage in zip(
        dss.Circuit.AllNodeNames(), np.array(dss.Circuit.AllBusVolts()).view(complex), strict=True
    ):
        bus, conductor = name.rsplit(".", 1)
        dss.Circuit.SetActiveBus(bus)
        if int(conductor) <= 3:
            voltages[bus, int(conductor)] = voltage, 1e3 * dss.Bus.kVBase()
    return voltages


def compute_largest_error(model, reference):
    """Returns the largest phasor error in per unit. The model must have the same conductors."""
    voltages = model.get_voltages()
    assert voltages.keys() == reference.keys()
    names = model.network["gridse"]["names"]
    bases = {names[str(node["id"])]: node["u_rated"] / 3**0.5 for node in model.network["data"]["node"]}
    # OpenDSS's base can be far too large on an ungrounded island.
    return max(abs(voltages[key] - voltage) / min(base, bases[key[0]]) for key, (voltage, base) in reference.items())
