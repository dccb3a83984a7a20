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

MAX_ERROR_PU = 1e-5

THREE_WIRE_DELTA = """
new transformer.delta phases=3 buses=[fork d1] conns=[delta delta] kvs=[12.47 4.8] kvas=[2500 2500] xhl=6 %loadloss=1
new transformer.open_ab phases=1 buses=[d1.1.2 d2.1.2] conns=[delta delta] kvs=[4.8 4.8] kvas=[2000 2000] xhl=1
new transformer.open_cb phases=1 buses=[d1.3.2 d2.3.2] conns=[delta delta] kvs=[4.8 4.8] kvas=[2000 2000] xhl=1
new regcontrol.open_ab transformer=open_ab winding=2 vreg=124 band=1 ptratio=40
new regcontrol.open_cb transformer=open_cb winding=2 vreg=121 band=1 ptratio=40
new line.jumper phases=1 bus1=d1.2 bus2=d2.2 r0=1e-3 r1=1e-3 x0=0 x1=0 c0=0 c1=0
new line.cable bus1=d2 bus2=d3 linecode=three length=1 units=km
new line.two_wires phases=2 bus1=d3.1.3 bus2=d4.1.3 linecode=two length=0.4 units=km
new load.d3 bus1=d3.1.2 phases=1 conn=delta kv=4.8 kw=350 kvar=170 model=4
new load.d4 bus1=d4.3.1 phases=1 conn=delta kv=4.8 kw=140 kvar=70
new transformer.floating phases=3 buses=[d3 d5] conns=[delta delta] kvs=[4.8 0.48] kvas=[500 500] xhl=2
new transformer.pole phases=1 buses=[d4.3.1 d6.1] kvs=[4.8 0.24] kvas=[167 167]
new load.d6 bus1=d6.1 phases=1 kv=0.24 kw=60
new capacitor.delta bus1=d3 phases=3 conn=delta kv=4.8 kvar=150
new capacitor.floating bus1=d3 bus2=d3.4.4.4 phases=3 kv=4.8 kvar=150
"""
CONNECTIONS = """
new transformer.yd phases=3 buses=[fork t1] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=5
new transformer.yd_lead phases=3 buses=[fork.1.2.3.4 t2] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] leadlag=lead
new transformer.dy_lead phases=3 buses=[fork t3] conns=[delta wye] kvs=[12.47 0.48] kvas=[500 400] leadlag=lead
new transformer.step_up phases=3 buses=[t4 fork] conns=[delta wye] kvs=[0.48 12.47] kvas=[500 500] taps=[1 1.02]
new transformer.step_up_y phases=3 buses=[t5 fork] conns=[wye delta] kvs=[0.48 12.47] kvas=[500 500] taps=[0.975 1.01]
new transformer.grounded phases=3 buses=[fork t6.1.2.3.4] conns=[delta wye] kvs=[12.47 0.48] wdg=2 rneut=0.3 xneut=0.1
new transformer.tertiary phases=3 windings=3 buses=[fork t7 t8] conns=[wye wye delta] kvs=[12.47 0.48 4.8]
~ kvas=[900 600 300] xhl=6 xht=9 xlt=4 %rs=[0.3 0.4 0.7] %imag=1 %noloadloss=0.3
new transformer.lighting phases=1 windings=3 buses=[fork.1.0 t9.1.0 t9.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
~ xhl=2 xht=2 xlt=1.4
new transformer.power phases=1 buses=[fork.2.0 t9.2.3] kvs=[7.2 0.24] kvas=[25 25] xhl=2
new transformer.unreferenced phases=1 buses=[fork.1.2 t10.1.2] kvs=[12.47 0.48] kvas=[25 25]
new transformer.two_phases phases=2 buses=[fork.1.2 t11.1.2.3] conns=[wye delta] kvs=[12.47 0.48] kvas=[100 100]
new load.t1 bus1=t1.1.2 phases=1 conn=delta kv=0.48 kw=90
new load.t2 bus1=t2.2.3 phases=1 conn=delta kv=0.48 kw=90
new load.t3 bus1=t3.1 phases=1 kv=0.277 kw=70
new load.t4 bus1=t4.1.2 phases=1 conn=delta kv=0.48 kw=90
new load.t5 bus1=t5.3 phases=1 kv=0.277 kw=70
new load.t6 bus1=t6.2 phases=1 kv=0.277 kw=10
new load.t7 bus1=t7.1 phases=1 kv=0.277 kw=120
new load.t8 bus1=t8 phases=3 conn=delta kv=4.8 kw=200
new load.t9 bus1=t9 phases=3 conn=delta kv=0.24 kw=20
new load.t11 bus1=t11 phases=3 conn=delta kv=0.48 kw=30
"""
FOUR_WIRES = """
new wiredata.wire gmrac=0.007 radius=0.009 rac=0.0003 runits=m gmrunits=m radunits=m
new linegeometry.pole nconds=4 nphases=4 units=m cond=1 wire=wire x=0 h=8 cond=2 wire=wire x=0.3 h=8
~ cond=3 wire=wire x=0.6 h=8 cond=4 wire=wire x=0.2 h=7
new transformer.lv phases=3 buses=[fork n1.1.2.3.4] conns=[delta wye] kvs=[12.47 0.416] kvas=[400 400] xhl=4
new reactor.earth phases=1 bus1=n1.4 bus2=n1.0 r=2 x=0
new line.street bus1=n1.1.2.3.4 bus2=n2.1.2.3.4 geometry=pole length=0.15 units=km
new line.earthed bus1=n2.1.2.3.4 bus2=n3.1.2.3.0 geometry=pole length=0.05 units=km
new line.crossed bus1=n3.1.2.3.0 bus2=n4.2.3.1.0 geometry=pole length=0.05 units=km
new load.n2 bus1=n2.1.4 phases=1 kv=0.24 kw=20
new load.n4 bus1=n4.3 phases=1 kv=0.24 kw=8
new load.star bus1=n4.1.2.3.4 phases=3 kv=0.416 kw=12 model=2
"""
FLOATING_STARS = """
new transformer.ungrounded phases=3 buses=[fork f1] conns=[delta delta] kvs=[12.47 0.48] kvas=[500 500] xhl=4
new line.ungrounded bus1=f1 bus2=f2 linecode=three length=0.05 units=km
new load.to_ground bus1=f2 kv=0.48 kw=150
new load.between bus1=f2.1.2 phases=1 conn=delta kv=0.48 kw=60
new transformer.inverter phases=3 buses=[fork f3] conns=[wye delta] kvs=[12.47 0.48] kvas=[500 500] xhl=4
new generator.to_ground bus1=f3 kv=0.48 kw=100 kvar=0 model=2
new load.star bus1=plant.1.2.3.4 kv=12.47 kw=150
"""
OTHER_KINDS = """
new reactor.series bus1=plant bus2=k1 r=0.1 x=0.8
new capacitor.series bus1=k1 bus2=k2 cuf=4000
new reactor.shunt bus1=k2 kv=12.47 kvar=100
new capacitor.steps bus1=k2 kv=12.47 numsteps=3 kvar=[100 200 300] states=[1 1 0]
new autotrans.auto phases=3 windings=2 buses=[k2 k3] conns=[s w] kvs=[12.47 4.8] kvas=[900 900] xhx=3
new fault.leak bus1=k3.2 phases=1 r=300
new load.zip bus1=k3 kv=4.8 kw=200 model=8 zipv=[0.3 0.3 0.4 0.5 0.2 0.3 0.7]
new load.zip_delta bus1=k3 conn=delta kv=4.8 kw=100 model=3
new load.low bus1=k3 kv=7.2 kw=100
new load.open_delta bus1=k3.1.2.3 phases=2 conn=delta kv=4.8 kw=50
new load.off bus1=k3 kv=4.8 kw=60 enabled=no
new generator.diesel bus1=k2 kv=12.47 kw=300 kvar=50
new storage.battery bus1=k2.1 phases=1 kv=7.2 kwrated=50 kwhrated=200 kwhstored=100 state=charging
new isource.current bus1=k2 amps=3 angle=-20
new vsource.second bus1=k4.2 phases=1 basekv=7.2 pu=1.01 angle=-142 r1=30 x1=90 r0=30 x0=90
new line.second phases=1 bus1=k4.2 bus2=k2.2 linecode=one length=1 units=km
set loadmult=0.9
"""
SWITCHES = """
new line.loop bus1=plant bus2=reg_out linecode=three length=6 units=km
new line.tie bus1=head bus2=plant linecode=three length=3 units=km
open line.tie 2
new line.disabled bus1=head bus2=fork linecode=three length=3 units=km enabled=no
new line.outside bus1=head bus2=neighbor linecode=three length=3 units=km enabled=no
new line.fused bus1=fork bus2=s1 linecode=three length=1 units=km
open line.fused 1 2
new load.s1 bus1=s1 conn=delta kv=12.47 kw=90
new load.s1_wye bus1=s1 kv=12.47 kw=60
new line.isolator bus1=fork bus2=s2 switch=yes
open line.isolator 1
new load.s2 bus1=s2 kv=12.47 kw=60 kvar=30
new capcontrol.bank element=line.main capacitor=bank type=voltage ptratio=60 onsetting=100 offsetting=105
"""
OTHER_BASE_FREQUENCY = """
new transformer.plain buses=[plant b1.1.2.3.4] kvs=[12.47 0.48] kvas=[900 900] xhl=5 %imag=4 basefreq=50
~ wdg=2 rneut=0.1 xneut=0.3
new transformer.constant_ratio buses=[plant b2] kvs=[12.47 0.48] kvas=[900 900] xhl=5 basefreq=50 xrconst=yes
new load.b1 bus1=b1.1 phases=1 kv=0.277 kw=20
new load.b2 bus1=b2 kv=0.48 kw=800
"""
ASYMMETRIC_REACTOR = """
new reactor.asymmetric bus1=fork bus2=r1 z1=[1 2] z2=[2 5] z0=[3 6]
new load.r1 bus1=r1.3 phases=1 kv=7.2 kw=600
"""
UNCONNECTED_NEUTRAL = "new load.unconnected bus1=plant.1.4 phases=1 kv=7.2 kw=300 rneut=10"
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


def test_balanced_commands_refuse_a_per_phase_network(import_circuit, run_gridse, tmp_path):
    path = import_circuit(FEEDER + BASES).path
    for arguments in (
        ("estimate", path, "--output", tmp_path / "estimate.json"),
        ("up", "--network", path, "--data-dir", tmp_path / "cluster"),
    ):
        process = run_gridse(*arguments, check=False)
        assert process.returncode == 2 and "gridse.three_phase" in process.stderr
    assert "is valid" in run_gridse("validate", path).stdout


@pytest.mark.parametrize(
    "master",
    [
        "opendss/123Bus/IEEE123Master.dss",
        "opendss/8500-Node/Master-unbal.dss",
        "opendss/LVTestCase/Master.dss",
        "opendss-epri/13Bus/IEEE13Nodeckt.dss",
        "opendss-epri/ckt5/Master_ckt5.dss",
        "opendss-epri/K1/Master_NoPV.dss",
        "opendss-smart-ds/P4U/Master.dss",
        "cim100/ACEP_PSIL.dss",
        "cim100/IEEE13_CDPSM.dss",
    ],
)
def test_public_feeder_equals_opendss(gridse_binary, reference_data, tmp_path, master):
    data_set = master.partition("/")[0]
    shutil.copytree(reference_data / data_set, tmp_path / data_set)  # some scripts write beside themselves
    model = import_model(gridse_binary, tmp_path / master, tmp_path)
    assert compute_largest_error(model, solve_circuit(tmp_path / master)) < MAX_ERROR_PU
