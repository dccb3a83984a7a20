"""A network with each of power-grid-model's three-phase components."""

import numpy as np

CLOSED = {"from_status": 1, "to_status": 1}
LINE = {"r1": 0.4, "x1": 0.3, "c1": 3e-7, "tan1": 0.01, "r0": 1.3, "x0": 1.1, "c0": 2e-7, "tan0": 0.02, "i_n": 300}
TAP = {"tap_side": 0, "tap_pos": 2, "tap_min": -4, "tap_max": 4, "tap_nom": 0, "tap_size": 250}
WYE, GROUNDED_WYE, DELTA, ZIGZAG, GROUNDED_ZIGZAG = range(5)


def make_network(winding_from=DELTA, winding_to=GROUNDED_WYE, clock=5, **transformer):
    """A mesh with links, an open end, a de-energized node, and a transformer with the given windings."""
    pattern = {"aa": 1, "bb": 1, "cc": 1, "nn": 1.2} | dict.fromkeys(("ba", "ca", "cb", "na", "nb", "nc"), 0.4)
    wires = {
        f"{part}_{pair}": value * scale for part, scale in (("r", 0.3), ("x", 1)) for pair, value in pattern.items()
    }
    nameplate = {"u1": 20e3, "u2": 10.2e3, "sn": 5e6, "uk": 0.08, "pk": 4e4, "i0": 0.004, "p0": 5e3} | TAP | CLOSED
    windings = {"winding_from": winding_from, "winding_to": winding_to, "clock": clock}
    grounding = {"r_grounding_from": 2, "x_grounding_from": 3, "r_grounding_to": 1, "x_grounding_to": 0.5}
    sides = {
        f"{key}{side}": value
        for side, node, u, sn, winding in ((1, 2, 20e3, 4e6, 1), (2, 8, 10e3, 3e6, 1), (3, 9, 400, 1e6, 2))
        for key, value in {"node_": node, "status_": 1, "u": u, "sn_": sn, "winding_": winding}.items()
    }
    pairs = {"uk_12": 0.09, "uk_13": 0.06, "uk_23": 0.05, "pk_12": 2e4, "pk_13": 8e3, "pk_23": 7e3}
    core = {"i0": 0.003, "p0": 3e3, "clock_12": 0, "clock_13": 11}

    def make_load(load_id, node, load_type, powers):
        specified = {"p_specified": powers, "q_specified": (0.3 * np.array(powers)).tolist()}
        return {"id": load_id, "node": node, "status": 1, "type": load_type} | specified

    return {
        "node": [{"id": node, "u_rated": u} for node, u in enumerate([20e3] * 5 + [10e3] * 3 + [400, 20e3], 1)],
        "line": [
            {"id": 20, "from_node": 1, "to_node": 2} | CLOSED | LINE,
            {"id": 21, "from_node": 1, "to_node": 3} | CLOSED | LINE,
            {"id": 22, "from_node": 6, "to_node": 7} | CLOSED | LINE,
            {"id": 23, "from_node": 3, "to_node": 10} | CLOSED | LINE | {"to_status": 0},
        ],
        "asym_line": [{"id": 24, "from_node": 2, "to_node": 4, "c0": 1e-8, "c1": 2e-8, "i_n": 200} | CLOSED | wires],
        "link": [
            {"id": link_id, "from_node": first, "to_node": second} | CLOSED
            for link_id, first, second in ((25, 3, 4), (26, 4, 5), (27, 5, 3))
        ],
        "transformer": [{"id": 30, "from_node": 5, "to_node": 6} | nameplate | windings | grounding | transformer],
        "three_winding_transformer": [{"id": 31} | sides | pairs | core | TAP],
        "source": [{"id": 40, "node": 1, "status": 1, "u_ref": 1.03, "u_ref_angle": 0.2, "sk": 4e8, "z01_ratio": 2}],
        "shunt": [
            {"id": shunt_id, "node": node, "status": 1, "g1": 1e-5, "b1": 2e-3, "g0": g0, "b0": 1e-3}
            for shunt_id, node, g0 in ((41, 7, 0.2), (42, 9, 1))
        ],
        "sym_load": [make_load(50, 7, 0, 9e5), make_load(51, 9, 1, 2e5), make_load(52, 10, 0, 1e5)],
        "asym_load": [
            make_load(53, 7, 2, [1e5, 2e5, 5e4]),
            make_load(54, 8, 0, [4e5, 1e5, 0]),
            make_load(55, 4, 1, [0, 3e5, 9e5]),
        ],
        "sym_gen": [make_load(56, 3, 2, 4e5) | {"status": 0}],
        "asym_gen": [make_load(57, 2, 0, [3e5, 0, 1e5])],
    }
