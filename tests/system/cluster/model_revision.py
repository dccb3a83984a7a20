"""Derives a new model from a generated network, such that the replayer's frames still determine every bus."""

import json

from gridse_check.reference.dataset import iterate_elements, parse_scenarios, remove_elements

ADDED_BUS_ID = 2_000_000_000
ADDED_BUS_NAME = "Rebuilt pole"
NODE_ATTRIBUTES = ("id", "node", "from_node", "to_node", "measured_object")


def write_revision(network_file, output_file):
    """Replace the last bus, remove the last voltage sensor and change every line. Return the removed bus's ID."""
    document = json.loads(network_file.read_text())
    (dataset,) = parse_scenarios(document)
    extension = document["gridse"]
    bus_id, sensor_id = dataset["node"][-1]["id"], dataset["sym_voltage_sensor"][-1]["id"]

    dataset = remove_elements(dataset, [sensor_id])
    extension["streams"] = {name: sorted(set(ids) - {sensor_id}) for name, ids in extension["streams"].items()}
    for element in iterate_elements(dataset, *dataset):
        element.update({name: ADDED_BUS_ID for name in NODE_ATTRIBUTES if element.get(name) == bus_id})
    for line in dataset["line"]:
        line["r1"] *= 1.0001
    extension["coordinates"][ADDED_BUS_ID] = extension["coordinates"].pop(str(bus_id))
    names = {key: name for key, name in extension["names"].items() if int(key) not in (bus_id, sensor_id)}
    extension["names"] = names | {ADDED_BUS_ID: ADDED_BUS_NAME}
    output_file.write_text(json.dumps(document | {"attributes": {}, "data": dataset}))
    return bus_id
