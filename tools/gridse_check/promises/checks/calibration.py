"""Reads the calibration of an estimate's topology version from the record."""

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.zones import get_feeder_ids
from gridse_check.promises.grid import Grid, get_element_nodes
from gridse_check.promises.record import Kind, Record
from gridse_check.promises.workload.requests import build_calibration_paths
from gridse_check.reference.calibration import ENTRY_LISTS, Calibration, parse_calibration


def read_calibration(record: Record, grid: Grid, topology: Document, views: list[Document]) -> Calibration | None:
    """`views` are the estimate and its neighbors. Returns None if a part was never readable.

    After a transfer, two feeders may have an entry for one element. That of its present feeder counts.
    """
    paths = build_calibration_paths(grid, topology, views)
    digests = {read.path: read.response_digest for read in record.read_operations(Kind.CALIBRATION) if read.is_ok}
    if not digests.keys() >= set(paths.values()):
        return None
    documents = {feeder_id: record.read_document(digests[path]) for feeder_id, path in paths.items()}
    feeder_by_node = {node_id: feeder_id for view in views for node_id, feeder_id in get_feeder_ids(view).items()}

    def is_in_feeder(item: tuple[int | None, Document]) -> bool:
        feeder_id, entry = item
        element = grid.elements.get(entry.get("measured_object", entry["id"]))
        return element is not None and feeder_id in map(feeder_by_node.get, get_element_nodes(element))

    def list_entries(name: str) -> list[Document]:
        items = ((feeder_id, entry) for feeder_id, document in documents.items() for entry in document.get(name, []))
        return [entry for _, entry in sorted(items, key=is_in_feeder)]

    return parse_calibration({name: list_entries(name) for name in ENTRY_LISTS})
