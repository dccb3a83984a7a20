"""gridse-import on pandapower networks, against pandapower's power flow."""

import cmath
import math

import pandapower
import pandapower.toolbox
import pytest

from imported_models import import_model, run_importer


def make_network():
    net = pandapower.create_empty_network(f_hz=50)
    high = pandapower.create_bus(net, 110, name="High", geodata=(8.5, 47.25))
    buses = [pandapower.create_bus(net, 20, name=name) for name in ("Busbar", "Coupler", "Farm", "Mill", None, "Mill")]
    pandapower.create_ext_grid(net, high, vm_pu=1.02, s_sc_max_mva=500)
    pandapower.create_transformer(net, high, buses[0], "25 MVA 110/20 kV", name="Main", tap_pos=-2)
    net.trafo["vector_group"] = None  # as in SimBench
    pandapower.create_switch(net, buses[0], buses[1], "b", name="Coupling")
    for first, second in ((1, 2), (2, 3), (3, 4), (0, 4)):
        pandapower.create_line(
            net, buses[first], buses[second], 3, "NA2XS2Y 1x185 RM/25 12/20 kV", name=f"{first}-{second}"
        )
    pandapower.create_switch(net, buses[4], 3, "l", closed=False)
    pandapower.create_impedance(net, buses[4], buses[5], 0.01, 0.03, 10)
    pandapower.create_load(net, buses[2], 2, 0.6, scaling=0.8, const_z_p_percent=30, const_z_q_percent=30, name="Farm")
    pandapower.create_load(net, buses[5], 1, 0.3, type="delta")
    pandapower.create_sgen(net, buses[3], 0.7)
    pandapower.create_storage(net, buses[3], 0.2, 1)
    pandapower.create_gen(net, buses[4], 0.5, vm_pu=1.04)
    pandapower.create_shunt(net, buses[3], -0.4)
    spare = pandapower.create_bus(net, 20, in_service=False)
    pandapower.create_line(net, buses[2], spare, 1, "NA2XS2Y 1x185 RM/25 12/20 kV")
    pandapower.create_load(net, spare, 1)
    return net


@pytest.fixture
def import_network(gridse_binary, tmp_path):
    def import_saved_network(net):
        pandapower.to_json(net, tmp_path / "pandapower.json")
        return import_model(gridse_binary, tmp_path / "pandapower.json", tmp_path)

    return import_saved_network


def test_power_flow_names_and_states_are_those_of_pandapower(import_network):
    net = make_network()
    model = import_network(net)
    pandapower.runpp(net, calculate_voltage_angles=True, numba=False)
    nodes = model.output["data"]["node"]
    for node, (u_pu, degrees) in zip(nodes, net.res_bus[["vm_pu", "va_degree"]].fillna(0).values, strict=True):
        assert abs(cmath.rect(node["u_pu"], node["u_angle"]) - cmath.rect(u_pu, math.radians(degrees))) < 1e-5
    extension = model.network["gridse"]
    assert not extension["three_phase"]
    assert [extension["names"][str(node["id"])] for node in nodes[3:7]] == ["Farm", "Mill", "bus 5", "Mill"]
    assert extension["coordinates"] == {str(model.get_id("bus/High")): [8.5, 47.25]}
    assert model.get_element("trafo/Main")["tap_pos"] == -2
    assert model.get_element("line/0-4")["to_status"] == 0
    assert model.get_element("line/1-2")["i_n"] == pytest.approx(362)
    assert "Its voltage control is dropped" in model.stdout


@pytest.mark.parametrize("changes", [{"tap_min": math.nan, "tap_max": math.nan}, {"tap_changer_type": None}])
def test_tap_acts_as_in_pandapower(import_network, changes):
    net = make_network()
    net.trafo = net.trafo.assign(**changes)
    model = import_network(net)
    pandapower.runpp(net, calculate_voltage_angles=True, numba=False)
    assert model.get_element("trafo/Main")["tap_pos"] == -2
    assert model.get_element("bus/Busbar", model.output)["u_pu"] == pytest.approx(net.res_bus.vm_pu[1], abs=1e-5)


def test_ids_survive_a_renumbering(import_network):
    net = make_network()
    before = import_network(net).network["gridse"]["external_ids"]
    pandapower.toolbox.reindex_elements(net, "line", lookup={0: 70, 1: 0})
    pandapower.create_line(net, 1, pandapower.create_bus(net, 20, name="New"), 1, "NAYY 4x50 SE", name="Added")
    after = import_network(net).network["gridse"]["external_ids"]
    assert {name for _, name in before.items() ^ after.items()} == {"bus/New", "line/Added"}


def test_error_names_the_element(gridse_binary, tmp_path):
    net = make_network()
    net.trafo["shift_degree"] = 12.0
    pandapower.to_json(net, tmp_path / "pandapower.json")
    process = run_importer(gridse_binary, tmp_path / "pandapower.json", tmp_path / "network.json")
    assert process.returncode == 2 and "trafo 0 (Main): shift_degree must be a multiple of 30" in process.stderr
    (tmp_path / "other.json").write_text('{"data": {}}')
    process = run_importer(gridse_binary, tmp_path / "other.json", tmp_path / "network.json")
    assert process.returncode == 2 and "pandapower.to_json" in process.stderr


def test_derated_transformer_keeps_its_impedance(import_network):
    net = make_network()
    net.trafo["df"] = 0.6
    model = import_network(net)
    pandapower.runpp(net, numba=False, trafo_loading="power")
    loading = model.get_element("trafo/Main", model.output)["loading"]
    assert loading == pytest.approx(net.res_trafo.loading_percent[0] / 100, rel=1e-3)
    assert model.get_element("bus/Farm", model.output)["u_pu"] == pytest.approx(net.res_bus.vm_pu[3], abs=1e-5)


@pytest.mark.parametrize(
    "columns", [{"tap_step_degree": 60}, {"tap_changer_type": "Ideal"}, {"tap2_pos": 2, "tap2_neutral": 0}]
)
def test_tap_changer_that_a_network_cannot_have_is_refused(gridse_binary, tmp_path, columns):
    net = make_network()
    net.trafo = net.trafo.assign(**columns)
    pandapower.to_json(net, tmp_path / "pandapower.json")
    process = run_importer(gridse_binary, tmp_path / "pandapower.json", tmp_path / "network.json")
    assert process.returncode == 2 and "trafo 0 (Main)" in process.stderr and "_neutral" in process.stderr


def test_delta_generator_behind_a_transformer_with_the_default_shift(import_network):
    net = pandapower.create_empty_network()
    high, low, end = (pandapower.create_bus(net, kv, name=name) for kv, name in ((11, "a"), (0.4, "b"), (0.4, "end")))
    pandapower.create_ext_grid(net, high, s_sc_max_mva=1e5, rx_max=0.1, x0x_max=1, r0x0_max=0.1)
    zero_sequence = {"vk0_percent": 4, "vkr0_percent": 1, "mag0_percent": 100, "mag0_rx": 0, "si0_hv_partial": 0.9}
    pandapower.create_transformer_from_parameters(
        net, high, low, 0.4, 11, 0.4, 1, 4, 0, 0, vector_group="Dyn", **zero_sequence
    )
    pandapower.create_line_from_parameters(
        net, low, end, 0.3, 0.3, 0.08, 0, 0.2, r0_ohm_per_km=1.2, x0_ohm_per_km=0.3, c0_nf_per_km=0
    )
    pandapower.create_asymmetric_sgen(net, end, p_a_mw=0.03, type="delta")
    model = import_network(net)
    pandapower.runpp_3ph(net, numba=False)
    expected = [net.res_bus_3ph[f"vm_{phase}_pu"][end] for phase in "abc"]
    assert model.get_element("bus/end", model.output)["u_pu"] == pytest.approx(expected, abs=1e-3)
