"""Checks the libraries against the source map, the manual's links and operation IDs, and the index of the journal."""

import re
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[2]


def read_layers():
    rows = re.findall(r"^\| (`.*?) \|", (ROOT / "docs/source-map.md").read_text(), re.MULTILINE)
    return {name: index for index, row in enumerate(rows) for name in re.findall(r"`(\w+)`", row)}


def list_link_targets(page):
    text = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
    return [target for target in re.findall(r"\]\(([^)\s]+)\)", text) if "://" not in target]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_libraries_include_only_lower_layers():
    layers = read_layers()
    upward_includes = []
    for path in (ROOT / "src").glob("*/**/*.*"):
        library = path.relative_to(ROOT / "src").parts[0]
        for included in re.findall(r'^(?:#include|import) "(\w+)/', path.read_text(), re.MULTILINE):
            if included != library and layers.get(included, -1) >= layers[library]:
                upward_includes.append((path, included))
    assert upward_includes == []


def test_source_map_lists_every_library():
    assert {path.name for path in (ROOT / "src").iterdir()} == set(read_layers())


def test_links_of_the_manual_resolve():
    broken_links = []
    pages = [page for name in ("docs", "benchmarks", "tests", "tools") for page in (ROOT / name).rglob("*.md")]
    for page in [*ROOT.glob("*.md"), *pages]:
        for target in list_link_targets(page):
            name, _, anchor = target.partition("#")
            path = page.parent / name if name else page
            if not path.exists() or (anchor and anchor not in list_anchors(path)):
                broken_links.append((page.name, target))
    assert broken_links == []


def test_journal_index_lists_every_design_entry():
    index = ROOT / "journal/README.md"
    assert {path.name for path in index.parent.glob("*.md")} - {index.name} == {
        target for target in list_link_targets(index) if target.endswith(".md")
    }


def test_operation_ids_of_the_api_description_are_unique():
    operation_ids = re.findall(r"operationId: (\w+)", (ROOT / "docs/openapi.yaml").read_text())
    assert [operation_id for operation_id, count in Counter(operation_ids).items() if count > 1] == []
