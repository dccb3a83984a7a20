"""Derives a new model from a generated network, such that the replayer's frames still determine every bus."""

import json

from gridse_check.reference.dataset import iterate_elements, parse_scenarios, remove_elements

ADDED_BUS_ID = 2_000_000_000
ADDED_BUS_NAME = "Rebuilt pole"
NODE_ATTRIBUTES = ("id", "node", "from_node", "to_node", "measured_object")


def renumber_last_bus(dataset, extension):
    """Give the last bus the ID ADDED_BUS_ID, and return its former one."""
    bus_id = dataset["node"][-1]["id"]
    for element in iterate_elements(dataset, *dataset):
        element.update({name: ADDED_BUS_ID for name in NODE_ATTRIBUTES if element.get(name) == bus_id})
    for table in (extension["coordinates"], extension["names"]):
        table[str(ADDED_BUS_ID)] = table.pop(str(bus_id))
    return bus_id


def write_renumbering(network_file, output_file):
    """Write the same network, in which the last bus has another ID."""
    document = json.loads(network_file.read_text())
    (dataset,) = parse_scenarios(document)
    renumber_last_bus(dataset, document["gridse"])
    output_file.write_text(json.dumps(document | {"attributes": {}, "data": dataset}))


def write_revision(network_file, output_file):
    """Replace the last bus, remove the last voltage sensor and change every line. Return the removed bus's ID."""
    document = json.loads(network_file.read_text())
    (dataset,) = parse_scenarios(document)
    extension = document["gridse"]
    sensor_id = list(iterate_elements(dataset, "asym_voltage_sensor", "sym_voltage_sensor"))[-1]["id"]

    dataset = remove_elements(dataset, [sensor_id])
    extension["streams"] = {name: sorted(set(ids) - {sensor_id}) for name, ids in extension["streams"].items()}
    bus_id = renumber_last_bus(dataset, extension)
    for line in iterate_elements(dataset, "line"):
        line["r1"] *= 1.0001
    extension["names"].pop(str(sensor_id), None)
    extension["names"][str(ADDED_BUS_ID)] = ADDED_BUS_NAME
    output_file.write_text(json.dumps(document | {"attributes": {}, "data": dataset}))
    return bus_id
