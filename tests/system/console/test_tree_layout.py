"""The forest from which a network without coordinates is drawn."""

import json

from .script_runner import run_script

# Bus 0 is the busbar of the feeders 1-2 and 3-4-5-6. The closed tie 2-6 is a shortcut to bus 6.
SCRIPT = """
const { buildSupplyForest } = await import("./forest.mjs");
const { buildNetwork } = await import("./network.mjs");
const { Topology } = await import("./topology.mjs");
const ends = [[0, 1], [1, 2], [0, 3], [3, 4], [4, 5], [5, 6], [2, 6]];
const network = buildNetwork({
  attributes: {
    node: ["id"],
    source: ["id", "node"],
    line: ["id", "from_node", "to_node", "from_status", "to_status"],
  },
  data: {
    node: [0, 1, 2, 3, 4, 5, 6].map((id) => [id]),
    source: [[7, 0]],
    line: ends.map((pair, index) => [10 + index, ...pair, 1, 1]),
  },
  gridse: {},
});
const forest = buildSupplyForest(network, new Topology([]), [0, 10, 10, 12, 12, 12, 12]);
console.log(JSON.stringify(network.buses.map((_, bus) => forest.get(bus).parent?.bus)));
"""


def test_closed_tie_attaches_no_bus_to_another_feeder(tmp_path):
    output = run_script(SCRIPT, tmp_path, *(f"src/grid/{name}.ts" for name in ("forest", "network", "topology")))
    assert json.loads(output) == [None, 0, 1, 0, 3, 4, 5]
