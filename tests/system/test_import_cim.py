"""gridse-import on CIM100 files, against the OpenDSS circuits that they describe."""

import re
import subprocess
import sys
from xml.etree import ElementTree

import pytest

from imported_models import (
    BASES,
    FEEDER,
    compute_largest_error,
    import_model,
    run_importer,
    solve_circuit,
    write_circuit,
)

ADDITION = """
new wiredata.wire gmrac=0.007 radius=0.009 rac=0.0003 runits=m gmrunits=m radunits=m normamps=300
new linegeometry.pole nconds=4 nphases=3 units=m cond=1 wire=wire x=0 h=8 cond=2 wire=wire x=0.7 h=8
~ cond=3 wire=wire x=2 h=8 cond=4 wire=wire x=1.2 h=7 reduce=yes
new line.overhead bus1=plant bus2=far geometry=pole length=1200 units=m
new line.sequence bus1=far bus2=end r1=0.2 x1=0.4 r0=0.6 x0=1.3 c1=0 c0=0 length=1
new transformer.low phases=3 buses=[end low] conns=[delta wye] kvs=[12.47 0.48] kvas=[500 500] xhl=5 %imag=1
new load.low bus1=low.1 phases=1 kv=0.27713 kw=80 kvar=20
new load.end bus1=end kv=12.47 kw=500 kvar=200 model=2
new generator.engine bus1=far kv=12.47 kw=200 kvar=30
new transformer.between phases=1 buses=[end.3.1 shed.1] kvs=[12.47 0.277] kvas=[25 25]
new load.shed bus1=shed.1 phases=1 kv=0.277 kw=10
new reactor.shunt bus1=end kv=12.47 kvar=100
new cndata.cable k=13 diastrand=0.0016 gmrstrand=0.0006 rstrand=0.009 epsr=2.3 inslayer=0.0056 diains=0.027
~ diacable=0.033 rac=0.00025 gmrac=0.005 radius=0.007 runits=m gmrunits=m radunits=m
new linegeometry.trench nconds=1 nphases=1 units=m cond=1 cncable=cable x=0 h=-1
new line.cable phases=1 bus1=end.2 bus2=vault.2 geometry=trench length=900 units=m
new load.vault bus1=vault.2 phases=1 kv=7.2 kw=200
new line.tie bus1=head bus2=end switch=yes
open line.tie 2
load.a.kv=7.199558  ! CIM has no rated voltage of a load
batchedit load..* vminpu=0.7 vmaxpu=1.3
"""


RDF, CIM = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}", "{http://iec.ch/TC57/CIM100#}"
INVERSE_ASSOCIATIONS = {
    "Terminal.ConductingEquipment": "ConductingEquipment.Terminals",
    "Terminal.ConnectivityNode": "ConnectivityNode.Terminals",
    "RatioTapChanger.TransformerEnd": "TransformerEnd.RatioTapChanger",
    "TransformerCoreAdmittance.TransformerEnd": "TransformerEnd.CoreAdmittance",
    "TransformerMeshImpedance.FromTransformerEnd": "TransformerEnd.FromMeshImpedance",
    "TransformerMeshImpedance.ToTransformerEnd": "TransformerEnd.ToMeshImpedance",
    "ShortCircuitTest.EnergisedEnd": "TransformerEndInfo.EnergisedEndShortCircuitTests",
    "ShortCircuitTest.GroundedEnds": "TransformerEndInfo.GroundedEndShortCircuitTests",
    "EnergyConsumer.LoadResponse": "LoadResponseCharacteristic.EnergyConsumer",
    "EnergyConsumerPhase.EnergyConsumer": "EnergyConsumer.EnergyConsumerPhase",
    "ACLineSegment.PerLengthImpedance": "PerLengthImpedance.ACLineSegments",
    "ConductingEquipment.BaseVoltage": "BaseVoltage.ConductingEquipment",
}


def export_circuit(directory, text):
    """Returns the paths of the circuit and of its export by OpenDSS."""
    (directory / "xy.csv").write_text("head,1.5,2\nfar,3,-4\n")
    master = write_circuit(directory, text + BASES + "buscoords xy.csv\nsolve\n")
    commands = [f'compile "{master}"', f'export cim100 file="{directory / "feeder.xml"}"']
    script = f"import opendssdirect as dss\nfor command in {commands!r}: dss.Text.Command(command)"
    subprocess.run([sys.executable, "-c", script], check=True)
    return master, directory / "feeder.xml"


@pytest.fixture(scope="module")
def exported_feeder(tmp_path_factory):
    return export_circuit(tmp_path_factory.mktemp("cim"), FEEDER + ADDITION)


def find_objects(root, kind, name_prefix=""):
    return [own for own in root.iter(CIM + kind) if own.findtext(f"{CIM}IdentifiedObject.name").startswith(name_prefix)]


def set_attribute(owner, name, text):
    for child in owner.findall(CIM + name):
        owner.remove(child)
    ElementTree.SubElement(owner, CIM + name).text = text


def write_edited_model(path, directory, edit_model):
    tree = ElementTree.parse(path)
    edit_model(tree.getroot())
    tree.write(directory / "edited.xml")
    return directory / "edited.xml"


def invert_associations(root):
    objects = {own.get(f"{RDF}about"): own for own in root}
    for name, inverse_name in INVERSE_ASSOCIATIONS.items():
        members = [(key, own, child) for key, own in objects.items() for child in own.findall(CIM + name)]
        assert members, name
        for key, own, child in members:
            own.remove(child)
            ElementTree.SubElement(objects[child.get(f"{RDF}resource")], CIM + inverse_name, {f"{RDF}resource": key})


def make_breaker_normally_open(root):
    (breaker,) = find_objects(root, "LoadBreakSwitch", "breaker")
    set_attribute(breaker, "Switch.normalOpen", "true")
    for phase in "ABC":
        pole = ElementTree.SubElement(root, f"{CIM}SwitchPhase", {f"{RDF}about": f"urn:uuid:pole{phase}"})
        ElementTree.SubElement(pole, f"{CIM}SwitchPhase.Switch", {f"{RDF}resource": breaker.get(f"{RDF}about")})
        for name, text in ("phaseSide1", phase), ("phaseSide2", phase), ("normalOpen", "true"):
            set_attribute(pole, f"SwitchPhase.{name}", text)


def switch_capacitor_phase_off(root):
    set_attribute(*find_objects(root, "LinearShuntCompensatorPhase"), "ShuntCompensatorPhase.sections", "0")


def disconnect_tertiary(root):
    set_attribute(*find_objects(root, "Terminal", "service_T3"), "ACDCTerminal.connected", "false")


def add_state(root, kind, role, owner, **values):
    state = ElementTree.SubElement(root, CIM + kind, {f"{RDF}about": f"urn:uuid:state{len(root)}"})
    ElementTree.SubElement(state, f"{CIM}{kind}.{role}", {f"{RDF}resource": owner.get(f"{RDF}about")})
    for name, value in values.items():
        set_attribute(state, f"{kind}.{name}", str(value))


def add_solved_states(root):
    add_state(root, "SvSwitch", "Switch", *find_objects(root, "LoadBreakSwitch", "tie"), open="false")
    (capacitor,) = find_objects(root, "LinearShuntCompensator", "bank")
    add_state(root, "SvStatus", "ConductingEquipment", capacitor, inService="false")


def disable_single_phase_load(root):
    (load,) = find_objects(root, "EnergyConsumer", "vault")
    add_state(root, "SvStatus", "ConductingEquipment", load, phase="B", inService="false")


@pytest.mark.parametrize(
    ("edit_model", "commands"),
    [
        (invert_associations, []),
        (make_breaker_normally_open, []),
        (add_solved_states, ["solve", "set controlmode=off", "close line.tie 2", "disable capacitor.bank"]),
        (disable_single_phase_load, ["solve", "set controlmode=off", "disable load.vault"]),
        (switch_capacitor_phase_off, ["solve", "set controlmode=off", "capacitor.single.states=[0]"]),
        (disconnect_tertiary, ["solve", "set controlmode=off", "open transformer.service 3"]),
    ],
)
def test_edited_export_has_the_power_flow_of_its_circuit(
    gridse_binary, exported_feeder, tmp_path, edit_model, commands
):
    master, xml = exported_feeder
    voltages = import_model(gridse_binary, write_edited_model(xml, tmp_path, edit_model), tmp_path).get_voltages()
    for key, (voltage, base) in solve_circuit(master, *commands).items():
        assert abs(voltages[key] - voltage) < 1e-4 * base, key


def test_appliances_between_phases_keep_their_power(gridse_binary, tmp_path):
    addition = """
new load.heater phases=1 bus1=fork.1.3 kv=12.47 kw=800 kvar=100
new load.dryer phases=1 bus1=house.1.2 kv=0.24 kw=6 kvar=1
new transformer.stepup buses=[fork mill] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=5
new generator.turbine bus1=mill conn=delta kv=0.48 kw=300 kvar=50
"""
    model = import_model(gridse_binary, export_circuit(tmp_path, FEEDER + addition)[1], tmp_path)
    extension = model.network["gridse"]
    elements = {name: model.get_element(extension["external_ids"][key]) for key, name in extension["names"].items()}
    assert elements["heater"]["p_specified"] == [None, None, pytest.approx(8e5, rel=1e-3)]
    assert elements["dryer"]["p_specified"] == [pytest.approx(6e3, rel=1e-3), None, None]
    assert elements["turbine"]["p_specified"] == pytest.approx([1e5] * 3, rel=1e-3)


@pytest.mark.parametrize("is_misread", [False, True])
def test_comparison_uses_the_solution_in_the_file(gridse_binary, exported_feeder, tmp_path, is_misread):
    master, xml = exported_feeder

    def add_solution(root):
        nodes = {own.findtext(f"{CIM}IdentifiedObject.name"): own for own in find_objects(root, "TopologicalNode")}
        for (bus, conductor), (voltage, _) in solve_circuit(master).items():
            add_state(root, "SvVoltage", "TopologicalNode", nodes[bus], phase="ABC"[conductor - 1], v=abs(voltage))
        if is_misread:
            set_attribute(*find_objects(root, "ACLineSegment", "trunk"), "Conductor.length", "5000")

    stdout = import_model(gridse_binary, write_edited_model(xml, tmp_path, add_solution), tmp_path).stdout
    assert f"{'warning: the' if is_misread else 'The'} power flow differs from the file's SvVoltage" in stdout
    assert "differs from that of its translation" in import_model(gridse_binary, xml, tmp_path).stdout


def test_unused_attribute_is_listed(gridse_binary, exported_feeder, tmp_path):
    def add_conductance(root):
        set_attribute(*find_objects(root, "ACLineSegment", "sequence"), "ACLineSegment.gch", "1e-5")

    model = import_model(gridse_binary, write_edited_model(exported_feeder[1], tmp_path, add_conductance), tmp_path)
    assert "Ignored gch of ACLineSegment: 1 (sequence)" in model.stdout


def test_export_of_a_circuit_has_its_power_flow_and_keeps_its_mrids(gridse_binary, exported_feeder, tmp_path):
    master, xml = exported_feeder
    model = import_model(gridse_binary, xml, tmp_path)
    assert compute_largest_error(model, solve_circuit(master)) < 1e-5
    extension = model.network["gridse"]
    assert set(extension["external_ids"].values()) <= set(re.findall(r"mRID>([^<]+)<", xml.read_text()))
    ids = {name: key for key, name in extension["names"].items()}
    assert extension["coordinates"][ids["head"]] == [1.5, 2]
    assert model.get_element(extension["external_ids"][ids["trunk"]])["i_n"] == 530
    assert model.get_element(extension["external_ids"][ids["tie"]])["to_status"] == 0
    assert model.get_element(extension["external_ids"][ids["reg_a"]])["tap_max"] == 16


def test_line_without_length_joins_its_nodes(gridse_binary, exported_feeder, tmp_path):
    path = tmp_path / "edited.xml"
    path.write_text(exported_feeder[1].read_text().replace("length>1200<", "length>0<"))
    voltages = import_model(gridse_binary, path, tmp_path).get_voltages()
    assert voltages["far", 1] == pytest.approx(voltages["plant", 1], rel=1e-7)


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        ("cim:SynchronousMachine([ >])", r"cim:StaticVarCompensator\1", "StaticVarCompensator engine ("),
        (r"length>1200<", "length>long<", "length: expected a number, got 'long'"),
        (r"TapChanger.step>[^<]+<", "TapChanger.step>1.05<", "not a ratio, got 1.05"),
        ("(<cim:IdentifiedObject.name>end_T1<.*)", r"\1<cim:Terminal.phases>BN</cim:Terminal.phases>", "phases is BN"),
        ("</rdf:RDF>", "", "invalid XML"),
        ("cim:EnergySource([ >])", r"cim:Junction\1", "with an EnergySource"),
    ],
)
def test_error_names_the_cause(gridse_binary, exported_feeder, tmp_path, pattern, replacement, message):
    path = tmp_path / "edited.xml"
    path.write_text(re.sub(pattern, replacement, exported_feeder[1].read_text()))
    process = run_importer(gridse_binary, path, tmp_path / "network.json")
    assert process.returncode == 2 and message in process.stderr


@pytest.mark.parametrize(
    ("name", "twin", "max_error_pu"),
    [
        ("ACEP_PSIL.xml", "cim100/ACEP_PSIL.dss", 1e-6),
        # The twins' loads are rated at 2,400 V, and CIM gives only the base of 2,401.8 V.
        ("IEEE123.xml", "opendss/123Bus/IEEE123Master.dss", 1e-4),
        # Its substation transformer and the powers of its batteries differ from the twin's.
        ("IEEE13.xml", "cim100/IEEE13_CDPSM.dss", 2e-3),
    ],
)
def test_public_model_agrees_with_its_twin(gridse_binary, reference_data, tmp_path, name, twin, max_error_pu):
    # IEEE13.xml alone has a neutral reactor.
    path = tmp_path / name
    path.write_text((reference_data / "cim100" / name).read_text().replace("xground>0.4<", "xground>0<"))
    voltages = import_model(gridse_binary, path, tmp_path).get_voltages()
    reference = solve_circuit(reference_data / twin)
    errors = [abs(voltages[key] - voltage) / base for key, (voltage, base) in reference.items() if key in voltages]
    assert len(errors) > 0.98 * len(reference) and max(errors) < max_error_pu
