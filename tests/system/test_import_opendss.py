"""gridse-import and `gridse power-flow` against OpenDSS."""

import json
import shutil

import opendssdirect as dss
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
from opendss_circuits import (
    ASYMMETRIC_REACTOR,
    CONNECTIONS,
    FLOATING_STARS,
    FOUR_WIRES,
    OTHER_BASE_FREQUENCY,
    OTHER_KINDS,
    PUBLIC_MASTERS,
    SWITCHES,
    THREE_WIRE_DELTA,
    UNCONNECTED_NEUTRAL,
)

MAX_ERROR_PU = 1e-5

HUNTING_CAPACITOR = """
new capacitor.hunting bus1=head kv=12.47 kvar=6000
new capcontrol.hunting element=line.trunk capacitor=hunting type=voltage ptratio=60
~ onsetting=121 offsetting=122 deadtime=0
"""


@pytest.fixture
def import_circuit(gridse_binary, tmp_path):
    return lambda text: import_model(gridse_binary, write_circuit(tmp_path, text), tmp_path)


@pytest.mark.parametrize(
    "addition",
    ["", THREE_WIRE_DELTA, CONNECTIONS, FOUR_WIRES, FLOATING_STARS, OTHER_KINDS, SWITCHES],
    ids=["feeder", "three_wire_delta", "connections", "four_wires", "floating_stars", "other_kinds", "switches"],
)
def test_power_flow_equals_that_of_opendss(import_circuit, tmp_path, addition):
    model = import_circuit(FEEDER + addition + BASES)
    assert compute_largest_error(model, solve_circuit(tmp_path / "master.dss")) < MAX_ERROR_PU
    assert "The power flow differs from the source's by at most" in model.stdout


@pytest.mark.parametrize(
    "addition",
    [OTHER_BASE_FREQUENCY, ASYMMETRIC_REACTOR, UNCONNECTED_NEUTRAL],
    ids=["other_base_frequency", "asymmetric_reactor", "unconnected_neutral"],
)
def test_rare_element_equals_that_of_opendss(import_circuit, tmp_path, addition):
    model = import_circuit(FEEDER + addition + BASES)
    assert compute_largest_error(model, solve_circuit(tmp_path / "master.dss")) < MAX_ERROR_PU


def test_names_ratings_taps_and_states_are_kept(import_circuit, tmp_path):
    (tmp_path / "xy.csv").write_text("head,1.5,2\nfork,3,-4\n")
    model = import_circuit(FEEDER + SWITCHES + BASES + "buscoords xy.csv\n")
    extension = model.network["gridse"]
    assert extension["three_phase"] and extension["frequency_hz"] == 60
    assert extension["names"][str(model.get_id("fork"))] == "fork"
    assert extension["coordinates"] == {str(model.get_id("head")): [1.5, 2], str(model.get_id("fork")): [3, -4]}
    assert model.get_element("Line.trunk")["i_n"] == 530
    for name, statuses in {"tie": (1, 0), "disabled": (0, 0), "isolator": (0, 1), "fused": (1, 1)}.items():
        line = model.get_element(f"Line.{name}")
        assert (line["from_status"], line["to_status"]) == statuses
    assert extension["wiring"][str(model.get_id("Line.fused"))]["open"] == [[2], []]
    assert [model.get_element(f"Capacitor.{name}")["status"] for name in ("bank", "single")] == [0, 1]
    assert model.get_element("Load.bc")["p_specified"] == [None, pytest.approx(300e3), None]
    assert model.get_element("Load.s2")["q_specified"] == [10e3] * 3
    assert not model.get_element("s2", model.output)["energized"]
    assert (
        "Dropped RegControl: 3" in model.stdout and "no enabled element has its bus: 1 (Line.outside)" in model.stdout
    )

    solve_circuit(tmp_path / "master.dss")
    for name in ("reg_a", "reg_b", "reg_c"):
        dss.RegControls.Name(name)
        regulator = model.get_element(f"Transformer.{name}")
        assert (regulator["tap_min"], regulator["tap_pos"], regulator["tap_max"]) == (
            -16,
            dss.RegControls.TapNumber(),
            16,
        )
    dss.Circuit.SetActiveElement("Line.lateral")
    flow = model.get_element("Line.lateral", model.output)
    assert flow["p_from"] == [
        None,
        *(pytest.approx(1e3 * dss.CktElement.Powers()[index], rel=1e-5) for index in (2, 0)),
    ]


def test_changed_taps_and_switches_act_as_in_opendss(import_circuit, run_gridse, tmp_path):
    """The import must hold beyond the state at which it was made."""
    wide_range = "batchedit load..* vminpu=0.6 vmaxpu=1.5\nset controlmode=off\n"
    model = import_circuit(FEEDER + SWITCHES.split("new line.fused")[0] + wide_range + BASES)
    model.get_element("Transformer.reg_b")["tap_pos"] = 4
    model.get_element("Line.tie")["to_status"] = 1
    model.get_element("Capacitor.bank")["status"] = 0
    model.path.write_text(json.dumps(model.network))
    run_gridse("power-flow", model.path, "--output", tmp_path / "changed.json")
    model.output = json.loads((tmp_path / "changed.json").read_text())
    changes = ("transformer.reg_b.taps=[1 1.025]", "close line.tie 2", "open capacitor.bank 1")
    assert compute_largest_error(model, solve_circuit(tmp_path / "master.dss", *changes)) < MAX_ERROR_PU


def test_ids_survive_an_edit(import_circuit):
    before = import_circuit(FEEDER + BASES).network["gridse"]["external_ids"]
    addition = "new line.added bus1=head bus2=added length=0.1\nnew line.trunk"
    edited = FEEDER.replace("new line.trunk", addition).replace("new load.a ", "! ")
    after = import_circuit(edited + BASES).network["gridse"]["external_ids"]
    assert {name for _, name in before.items() ^ after.items()} == {"Line.added", "added", "Load.a"}


def test_master_file_as_people_save_it_gives_the_same_network(import_circuit, gridse_binary, tmp_path):
    expected = import_circuit(FEEDER + BASES).network
    directory = tmp_path / "my feeder (v2)"
    directory.mkdir()
    (directory / "Body.DSS").write_text(FEEDER)
    comment = "/* old\nnew circuit.old\n*/\n! caf\xe9\n"
    for text in (FEEDER.upper(), comment + FEEDER, "redirect Body.DSS\n"):
        path = directory / "MASTER.DSS"
        path.write_bytes((text + BASES + "! caf\xe9").replace("\n", "\r\n").encode("cp1252"))
        assert import_model(gridse_binary, path, tmp_path).network == expected


def test_ungrounded_bus_has_the_base_of_its_line_to_line_voltage(import_circuit):
    model = import_circuit(FEEDER + THREE_WIRE_DELTA + BASES)
    assert [model.get_element(bus)["u_rated"] for bus in ("d1", "d4", "d5")] == pytest.approx([4800, 4800, 480])


@pytest.mark.parametrize(
    ("before_bases", "after_bases"),
    [("open transformer.reg_b 1\ndisable regcontrol.reg_b", ""), ("open line.main 1", "close line.main 1")],
    ids=["open_phase", "switch_closed_later"],
)
def test_rated_voltages_do_not_depend_on_the_switch_states(import_circuit, before_bases, after_bases):
    expected = import_circuit(FEEDER + BASES).network["data"]["node"]
    assert import_circuit(FEEDER + before_bases + BASES + after_bases).network["data"]["node"] == expected


@pytest.mark.parametrize(
    "addition",
    [
        "new line.earth bus1=plant bus2=plant.0.0.0 switch=yes\nopen line.earth 1",
        "new line.tie phases=1 bus1=fork.1 bus2=pole.2 switch=yes enabled=no",
        "new vsource.standby bus1=plant basekv=12.47 angle=120 mvasc3=100 mvasc1=100 enabled=no",
    ],
    ids=["earthing_switch", "tie_between_phases", "standby_source"],
)
def test_open_element_that_would_short_the_feeder_changes_no_voltage_base(import_circuit, addition):
    expected = import_circuit(FEEDER + BASES).network["data"]["node"]
    assert import_circuit(FEEDER + addition + BASES).network["data"]["node"] == expected


FOUR_WIRE_SERVICE = """
new linecode.cable nphases=4 units=km normamps=100 rmatrix=[0.26|0.05 0.26|0.05 0.05 0.26|0.05 0.05 0.05 0.26]
~ xmatrix=[0.78|0.70 0.78|0.68 0.70 0.78|0.70 0.68 0.70 0.78] cmatrix=[0|0 0|0 0 0|0 0 0 0]
new reactor.rod phases=1 bus1=barn.4 r=20 x=0
new transformer.farm buses=[fork panel] conns=[delta wye] kvs=[12.47 0.48] kvas=[300 300] xhl=4
new line.street phases=4 bus1=panel.1.2.3.0 bus2=barn.1.2.3.4 linecode=cable length=0.15 units=km
new load.barn phases=1 bus1=barn.1.4 kv=0.277 kw=15 kvar=3
"""


def test_neutral_decides_neither_a_voltage_base_nor_a_line_type(import_circuit, tmp_path):
    model = import_circuit(FEEDER + FOUR_WIRE_SERVICE + BASES)
    assert model.get_element("barn")["u_rated"] == pytest.approx(480)
    assert model.get_element("Line.street")["i_n"] == 100
    assert compute_largest_error(model, solve_circuit(tmp_path / "master.dss")) < 1e-6


def test_bus_that_no_voltage_base_fits_is_refused(gridse_binary, tmp_path):
    master = write_circuit(tmp_path, FEEDER + "set voltagebases=[69 12.47]\ncalcvoltagebases\n")
    process = run_importer(gridse_binary, master, tmp_path / "network.json")
    assert process.returncode == 2 and "bus drop: no voltage base fits" in process.stderr


def test_deenergized_appliances_have_their_multipliers(import_circuit):
    model = import_circuit(FEEDER + "pvsystem.roof.irradiance=0.2\nset loadmult=0.5\n" + BASES + "open line.spur 1\n")
    assert model.get_element("Load.lights")["p_specified"][0] == 2000
    assert model.get_element("PVSystem.roof")["p_specified"][1] == 10000


def test_explicit_voltage_base_is_kept(import_circuit):
    addition = "new transformer.unlisted buses=[plant low] kvs=[12.47 2.4] kvas=[900 900]"
    model = import_circuit(FEEDER + addition + BASES + "setkvbase bus=low kvll=2.4")
    assert model.get_element("low")["u_rated"] == pytest.approx(2400)


def test_controls_that_do_not_settle_are_reported(import_circuit):
    model = import_circuit(FEEDER + HUNTING_CAPACITOR + BASES)
    assert "The controls did not settle" in model.stdout and "The power flow differs" in model.stdout


def test_circuit_without_voltage_bases_gets_those_of_its_nameplates(import_circuit):
    model = import_circuit(FEEDER)
    rated_voltages = [model.get_element(bus)["u_rated"] for bus in ("sourcebus", "pole", "house")]
    assert rated_voltages == pytest.approx([69e3, 12470, 208], rel=1e-3)


@pytest.mark.parametrize(
    ("addition", "message"),
    [
        ("new line.broken bus1=fork bus2=x linecode=unknown", "broken"),
        ("new line.spur bus1=fork bus2=x", "spur"),
        ("redirect absent.dss", "absent.dss"),
        ("new vsource.between bus1=fork bus2=plant basekv=0.001", "Vsource.between: a source or converter between two"),
        (
            "new transformer.four windings=4 buses=[fork w1 w2 w3] kvs=[12.47 0.48 0.48 0.48] xscarray=[5 5 5 5 5 5]",
            "Transformer.four: only a transformer with three windings",
        ),
        ("new load.neutral bus1=fork.4.0 phases=1 kv=7.2 kw=1", "Load.neutral: the leg 4-0 needs a phase"),
        ("new line.far phases=1 bus1=fork.1 bus2=x.40", "Line.far"),
        ("open load.plant 1 2", "Load.plant: only some of its conductors are open"),
        ("new vsource.harmonic bus1=plant basekv=12.47 frequency=180", "Vsource.harmonic: its frequency is 180 Hz"),
        ("new transformer.unrated buses=[plant x] kvs=[12.47 0.48] kvas=[0 0]", "Transformer.unrated: its admittance"),
        (
            "new pvsystem.plant bus1=plant kv=12.47 kva=300 pmpp=250\n"
            "new xycurve.curve npts=2 xarray=[0.9 1.1] yarray=[1 -1]\nnew invcontrol.mixed vvc_curve1=curve",
            "InvControl.mixed: it adds the unconnected node pole.3",
        ),
    ],
)
def test_error_names_the_element_and_keeps_the_output(gridse_binary, tmp_path, addition, message):
    output = tmp_path / "network.json"
    output.write_text("earlier")
    process = run_importer(gridse_binary, write_circuit(tmp_path, FEEDER + addition + BASES), output)
    assert process.returncode == 2 and message in process.stderr and "Traceback" not in process.stderr
    assert output.read_text() == "earlier"


def test_imported_network_is_refused_as_a_balanced_one(import_circuit, run_gridse, tmp_path):
    model, path = import_circuit(FEEDER + BASES), tmp_path / "balanced.json"
    path.write_text(json.dumps(model.network | {"gridse": model.network["gridse"] | {"three_phase": False}}))
    for arguments in (
        ("calibrate", path, "--updates", path, "--output", tmp_path / "calibration.json"),
        ("up", "--network", path, "--data-dir", tmp_path / "cluster"),
    ):
        process = run_gridse(*arguments, check=False)
        assert process.returncode == 2 and "three_phase: expected true" in process.stderr
    assert "is valid" in run_gridse("validate", model.path).stdout


@pytest.mark.parametrize("master", PUBLIC_MASTERS)
def test_public_feeder_equals_opendss(gridse_binary, reference_data, tmp_path, master):
    data_set = master.partition("/")[0]
    shutil.copytree(reference_data / data_set, tmp_path / data_set)  # some scripts write beside themselves
    model = import_model(gridse_binary, tmp_path / master, tmp_path)
    assert compute_largest_error(model, solve_circuit(tmp_path / master)) < MAX_ERROR_PU
