"""The command gridse-import."""

import argparse
import gc
import json
import shutil
import sys
import tempfile
from pathlib import Path

from gridse.importer.comparison import compare_power_flows
from gridse.importer.network import ModelError, Network

_LISTED_NAME_COUNT = 3


def import_model(path: Path) -> Network:
    """Converts the model at `path`, whose suffix selects the format. Each format's library is imported on demand."""
    path.open("rb").close()
    match path.suffix.lower():
        case ".dss" | ".txt":
            from gridse.importer.opendss import import_opendss

            return import_opendss(path)
        case ".xml" | ".rdf":
            from gridse.importer.cim import import_cim

            return import_cim(path)
        case ".json":
            from gridse.importer.pandapower import import_pandapower

            return import_pandapower(path)
    raise ModelError(f"expected the suffix .dss (OpenDSS), .xml (CIM100) or .json (pandapower), got {path.suffix!r}")


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="gridse-import", description="Convert a model into a gridse network file.")
    parser.add_argument("model", type=Path, help="an OpenDSS master file, a CIM100 RDF/XML file or pandapower JSON")
    parser.add_argument("--output", type=Path, required=True, help="path of the network file to write")
    parser.add_argument("--report", type=Path, help="also write the complete report to this JSON file")
    parser.add_argument(
        "--gridse", default=shutil.which("gridse"), help="the executable that checks the result (default: from PATH)"
    )
    return parser.parse_args()


def _run_import(arguments: argparse.Namespace) -> None:
    if arguments.output.resolve() == arguments.model.resolve():
        raise ModelError("--output is the model itself")
    network = import_model(arguments.model)
    with tempfile.TemporaryDirectory(dir=arguments.output.parent) as directory:
        candidate = Path(directory, "network.json")
        candidate.write_text(network.format_json(), encoding="utf-8")
        comparison = compare_power_flows(network, candidate, arguments.gridse)
        candidate.replace(arguments.output)
    counts = {component: len(elements) for component, elements in network.elements.items()}
    print(f"Wrote {arguments.output}:", ", ".join(f"{count} {component}" for component, count in counts.items()))
    for note, names in network.notes.items():
        examples = ", ".join(names[:_LISTED_NAME_COUNT]) + (", ..." if len(names) > _LISTED_NAME_COUNT else "")
        print(f"{note}: {len(names)} ({examples})")
    print(comparison.message)
    if arguments.report:
        report = {"counts": counts, "notes": network.notes, "largest_difference_pu": comparison.difference_pu}
        arguments.report.write_text(json.dumps(report, indent=1) + "\n", encoding="utf-8")


def main() -> None:
    arguments = _parse_arguments()
    gc.disable()  # Nearly every object lives until the end, and the collections would take a third of the time.
    try:
        _run_import(arguments)
    except ModelError as error:
        print(f"error: {arguments.model}: {error}", file=sys.stderr)
        sys.exit(2)
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    except ModuleNotFoundError as error:
        print(f"error: {error}; install the extra gridse[opendss] or gridse[pandapower]", file=sys.stderr)
        sys.exit(1)


if __name__ == "__main__":
    main()
