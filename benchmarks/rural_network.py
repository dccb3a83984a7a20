"""Writes a rural network for `gridse generate --network`: long radial overhead feeders with small loads and no ties."""

import argparse
import itertools
import random
from pathlib import Path

from gridse_check.reference.dataset import Dataset, write_dataset

FEEDERS_PER_SOURCE = 6
NODES_PER_FEEDER = 400
# Otherwise a node extends the line of the previous one.
LATERAL_PROBABILITY = 0.15
LOAD_PROBABILITY = 0.6


def build_network(source_count: int, seed: int) -> Dataset:
    generator = random.Random(seed)
    ids = itertools.count(1)
    network: Dataset = {"node": [], "line": [], "source": [], "sym_load": []}

    def add_node() -> int:
        node_id = next(ids)
        network["node"].append({"id": node_id, "u_rated": 20e3})
        return node_id

    def add_line_with_load(parent_id: int) -> int:
        node_id = add_node()
        length_km = generator.uniform(0.05, 0.5)
        ends = {"from_node": parent_id, "to_node": node_id, "from_status": 1, "to_status": 1}
        parameters = {"r1": 0.4 * length_km, "x1": 0.35 * length_km, "c1": 1e-8 * length_km, "tan1": 0, "i_n": 280}
        network["line"].append({"id": next(ids), **ends, **parameters})
        if generator.random() < LOAD_PROBABILITY:
            power_w = generator.uniform(2e3, 16e3)
            powers = {"p_specified": power_w, "q_specified": 0.3 * power_w}
            network["sym_load"].append({"id": next(ids), "node": node_id, "status": 1, "type": 0, **powers})
        return node_id

    for _ in range(source_count):
        busbar_id = add_node()
        network["source"].append({"id": next(ids), "node": busbar_id, "status": 1, "u_ref": 1.03})
        for _ in range(FEEDERS_PER_SOURCE):
            node_ids = [add_line_with_load(busbar_id)]
            while len(node_ids) < NODES_PER_FEEDER:
                starts_lateral = generator.random() < LATERAL_PROBABILITY
                node_ids.append(add_line_with_load(generator.choice(node_ids) if starts_lateral else node_ids[-1]))
    return network


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--sources", type=int, default=16, help="the number of sources; each supplies 2,401 buses")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    write_dataset(options.output, build_network(options.sources, options.seed))


if __name__ == "__main__":
    main()
