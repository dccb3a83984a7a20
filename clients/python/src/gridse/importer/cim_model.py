"""The objects of a CIM RDF/XML file."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from gridse.importer.network import Identity, ModelError

_RDF = "{http://www.w3.org/1999/02/22-rdf-syntax-ns#}"
# The role at the other end of an association has the name of the class that declares this one, except for these.
_INVERSE_ROLES = {
    "LoadResponseCharacteristic.EnergyConsumer": "LoadResponse",
    "TransformerEnd.FromMeshImpedance": "FromTransformerEnd",
    "TransformerEnd.ToMeshImpedance": "ToTransformerEnd",
    "TransformerEndInfo.EnergisedEndShortCircuitTests": "EnergisedEnd",
    "TransformerEndInfo.GroundedEndShortCircuitTests": "GroundedEnds",
}


@dataclass(eq=False)
class CimObject:
    """Its attributes and associations are named without their class: `length`, not Conductor.length."""

    kind: str
    key: str
    # Text, or the last part of an enumeration's value.
    values: dict[str, str] = field(default_factory=dict)
    references: dict[str, "CimObject"] = field(default_factory=dict)
    # The associated objects by their kind, as ordered sets. A file may write an association at either end.
    referrers: dict[str, dict["CimObject", None]] = field(default_factory=lambda: defaultdict(dict))
    # Of the `values` that the import has used.
    read_names: set[str] = field(default_factory=set)

    @property
    def identity(self) -> Identity:
        return Identity(self.values.get("mRID", self.key), self.values.get("name", self.key))

    def make_error(self, message: str) -> ModelError:
        return ModelError(f"{self.kind} {self.identity.name} ({self.identity.external_id}): {message}")

    def get_text(self, name: str, default: str = "") -> str:
        self.read_names.add(name)
        return self.values.get(name, default)

    def get_number(self, name: str, default: float | None = None) -> float:
        self.read_names.add(name)
        if name not in self.values and default is not None:
            return default
        try:
            number = float(self.values[name])
        except KeyError:
            raise self.make_error(f"{name} is missing") from None
        except ValueError:
            number = math.nan
        if not math.isfinite(number):
            raise self.make_error(f"{name}: expected a number, got {self.values[name]!r}")
        return number

    def get_positive(self, name: str) -> float:
        if (number := self.get_number(name)) <= 0:
            raise self.make_error(f"{name}: expected a positive number, got {number}")
        return number

    def get_flag(self, name: str, default: bool = False) -> bool:
        return self.get_text(name).lower() in ("true", "1") if name in self.values else default

    def get_reference(self, name: str) -> "CimObject":
        if name not in self.references:
            raise self.make_error(f"{name} is missing, or refers to an object that the file lacks")
        return self.references[name]

    def list_referrers(self, kind: str, order: str | None = None) -> list["CimObject"]:
        referrers = list(self.referrers.get(kind, ()))
        return sorted(referrers, key=lambda referrer: referrer.get_number(order, 0)) if order else referrers


def _normalize_key(text: str) -> str:
    return text.removeprefix("urn:uuid:").rpartition("#")[2].removeprefix("_")


def read_objects(path: Path) -> list[CimObject]:
    try:
        root = ElementTree.parse(path).getroot()
    except ElementTree.ParseError as error:
        raise ModelError(f"invalid XML: {error}") from None
    objects: dict[str, CimObject] = {}
    resources = []
    for element in root:
        key = _normalize_key(element.get(f"{_RDF}about") or element.get(f"{_RDF}ID") or "")
        owner = objects.setdefault(key.lower(), CimObject(element.tag.rpartition("}")[2], key))
        for child in element:
            member = child.tag.rpartition("}")[2]
            if (resource := child.get(f"{_RDF}resource")) is None:
                owner.values.setdefault(member.rpartition(".")[2], (child.text or "").strip())
            else:
                resources.append((owner, member, _normalize_key(resource)))
    for owner, member, key in resources:
        declaring_class, _, name = member.rpartition(".")
        if target := objects.get(key.lower()):
            owner.references[name] = target
            target.references.setdefault(_INVERSE_ROLES.get(member, declaring_class), owner)
            target.referrers[owner.kind][owner] = owner.referrers[target.kind][target] = None
        else:
            owner.values[name] = key.rpartition(".")[2]
    return list(objects.values())
