"""Reads, updates and writes power-grid-model JSON datasets."""

import json
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

Element = dict[str, Any]
"""Attribute values by name. An attribute that is not given has no key."""

Dataset = dict[str, list[Element]]
"""Elements by component name."""

VOLTAGE_SENSORS = ("sym_voltage_sensor", "asym_voltage_sensor")
POWER_SENSORS = ("sym_power_sensor", "asym_power_sensor")
CURRENT_SENSORS = ("sym_current_sensor", "asym_current_sensor")
SENSORS = VOLTAGE_SENSORS + POWER_SENSORS + CURRENT_SENSORS


def _parse_value(value: Any, is_three_phase: bool) -> Any:
    if isinstance(value, list):
        is_absent = set(value) == {None} if is_three_phase else None in value
        return None if is_absent else [_parse_value(item, is_three_phase) for item in value]
    return float(value) if value in ("inf", "+inf", "-inf") else value


def _parse_element(row: Element | list[Any], attribute_names: list[str], is_three_phase: bool) -> Element:
    items = row.items() if isinstance(row, dict) else zip(attribute_names, row, strict=True)
    return {name: parsed for name, value in items if (parsed := _parse_value(value, is_three_phase)) is not None}


def parse_scenarios(document: dict[str, Any], is_three_phase: bool = False) -> list[Dataset]:
    """Returns the scenarios of a decoded JSON document. A document that is not a batch has one.

    An attribute that lacks a phase counts as not given, unless `is_three_phase`.
    """
    return [
        {
            component: [_parse_element(row, document["attributes"].get(component, []), is_three_phase) for row in rows]
            for component, rows in scenario.items()
        }
        for scenario in (document["data"] if document["is_batch"] else [document["data"]])
    ]


def parse_origins(document: dict[str, Any]) -> dict[int, str]:
    """Returns the label of each held or pseudo value, by sensor ID."""
    return {key: origin for origin in ("held", "pseudo") for key in document.get("gridse", {}).get(origin, [])}


def read_scenarios(path: Path) -> list[Dataset]:
    return parse_scenarios(json.loads(path.read_bytes()))


def read_dataset(path: Path) -> Dataset:
    (dataset,) = read_scenarios(path)
    return dataset


def write_dataset(path: Path, data: Dataset | list[Dataset], dataset_type: str = "input") -> None:
    """Writes one dataset, or a list of them as a batch."""
    document = {
        "version": "1.0",
        "type": dataset_type,
        "is_batch": isinstance(data, list),
        "attributes": {},
        "data": data,
    }
    path.write_text(json.dumps(document).replace("-Infinity", '"-inf"').replace("Infinity", '"inf"'))


def iterate_elements(dataset: Dataset, *components: str) -> Iterator[Element]:
    for component in components:
        yield from dataset.get(component, [])


def remove_elements(dataset: Dataset, element_ids: Collection[int]) -> Dataset:
    return {
        component: [element for element in elements if element["id"] not in element_ids]
        for component, elements in dataset.items()
    }


def clear_readings(dataset: Dataset) -> Dataset:
    """Returns a copy of `dataset` whose sensors keep their sigmas and have no values."""
    return {
        component: [
            {name: value for name, value in element.items() if not name.endswith("_measured")} for element in elements
        ]
        for component, elements in dataset.items()
    }


def apply_update(base: Dataset, update: Dataset) -> Dataset:
    """Returns a copy of `base` with the values of `update`. Elements without an ID are matched by index."""
    result = {}
    for component, elements in base.items():
        elements_by_id = {element["id"]: dict(element) for element in elements}
        for index, change in enumerate(update.get(component, [])):
            elements_by_id[change["id"] if "id" in change else elements[index]["id"]].update(change)
        result[component] = list(elements_by_id.values())
    return result


def apply_snapshot(base: Dataset, snapshot: Dataset) -> Dataset:
    """Applies an update by gridse's rule: a reading that `snapshot` does not list was not delivered."""
    return apply_update(clear_readings(base), snapshot)
