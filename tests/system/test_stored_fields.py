"""Every field that a release has stored is still declared, with the same number and type.

When a release adds stored fields, append their lines to the fixture.
"""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
DECLARATION = re.compile(
    r"(?:message|enum|oneof|extend)\s+(?P<scope>[\w.]+)\s*\{|(?P<end>\})"
    r"|(?P<type>(?:repeated )?(?:map<[^>]*>|[\w.]+) )?\w+ = (?P<number>\d+)[^;]*;"
)


def list_fields(schema):
    """Return "MESSAGE NUMBER TYPE" for each field, and "ENUM NUMBER" for each value. Names are not stored."""
    scopes, fields = [], set()
    for match in DECLARATION.finditer(re.sub(r"//.*", "", schema)):
        if match["scope"]:
            scopes.append(match["scope"])
        elif match["end"]:
            scopes.pop()
        else:
            fields.add(f"{'.'.join(scopes)} {match['number']} {match['type'] or ''}".strip())
    return fields


def test_no_stored_field_is_removed_or_changed():
    declared = {
        f"{path.stem} {field}" for path in (ROOT / "src").rglob("*.proto") for field in list_fields(path.read_text())
    }
    stored = set((ROOT / "tests/fixtures/stored_fields.txt").read_text().splitlines())
    assert "records LoadShedding 3 uint32" in stored
    assert not stored - declared
