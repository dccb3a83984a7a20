"""The voltage ranges of a report, from a TOML file."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

from gridse.errors import GridseError

PRESET_DIRECTORY = Path(__file__).with_name("limits")


@dataclass(frozen=True)
class VoltageRange:
    name: str
    min_u_rated: float
    low_pu: float
    high_pu: float
    share: float


@dataclass(frozen=True)
class VoltageLimits:
    title: str
    ranges: list[VoltageRange]


def load_limits(name_or_path: str) -> VoltageLimits:
    """Read the preset of that name, or else that file."""
    presets = {path.stem: path for path in PRESET_DIRECTORY.glob("*.toml")}
    path = presets.get(name_or_path.lower(), Path(name_or_path))
    if not path.is_file():
        raise GridseError(f"limits: expected a file or one of {', '.join(sorted(presets))}, got {name_or_path!r}")
    try:
        document = tomllib.loads(path.read_text("utf-8-sig"))
        limits = VoltageLimits(document["title"], [VoltageRange(**members) for members in document["range"]])
        if not limits.ranges:
            raise ValueError("range: expected at least one")
        for item in limits.ranges:
            for key in ("min_u_rated", "low_pu", "high_pu", "share"):
                if type(value := getattr(item, key)) not in (int, float):
                    raise ValueError(f"range {item.name!r}: {key}: expected a number without quotes, got {value!r}")
            if not (0 <= item.low_pu < item.high_pu <= 2 and 0 <= item.share <= 1 and item.min_u_rated >= 0):
                raise ValueError(
                    f"range {item.name!r}: expected 0 <= low_pu < high_pu <= 2, 0 <= share <= 1 and min_u_rated >= 0"
                )
        if len({(item.name, item.min_u_rated) for item in limits.ranges}) < len(limits.ranges):
            raise ValueError("two ranges have the same name and min_u_rated")
    except KeyError as error:
        raise GridseError(f"{path}: the key {error} is required") from error
    except (TypeError, ValueError) as error:
        raise GridseError(f"{path}: {error}") from error
    return limits
