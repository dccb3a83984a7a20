"""How long the mean voltage of each bus was outside each range."""

from collections.abc import Iterable

import numpy as np
import pandas as pd

from gridse.reporting.voltage_limits import VoltageLimits

WEEK_MS = 7 * 86_400_000
_SERIES_KEYS = ["bus_id", "phase"]
_SUMS = ["evaluated_ms", "interrupted_ms", "suspect_ms"]


def find_level_limits(limits: VoltageLimits, u_rated: pd.Series) -> dict[str, pd.DataFrame]:
    """Return, by the name of a range, its low_pu, high_pu and share for each bus. They are NaN where it has none."""
    ranges = pd.DataFrame(limits.ranges)
    levels = np.sort(ranges["min_u_rated"].unique())
    level = pd.Series(np.append(levels, np.nan)[np.searchsorted(levels, u_rated, side="right") - 1], u_rated.index)
    return {
        str(name): group.set_index("min_u_rated")[["low_pu", "high_pu", "share"]].reindex(level).set_axis(level.index)
        for name, group in ranges.groupby("name", sort=False)
    }


def _summarize_part(rows: pd.DataFrame, bus_limits: dict[str, pd.DataFrame], last_ms: int | None) -> pd.DataFrame:
    # The mean of an interval with an interruption says nothing about the supply.
    mean = rows["u_mean_pu"].where(rows["u_min_pu"] > 0)
    duration_ms = rows["duration_ms"].astype("int64")
    columns = {
        "bus_id": rows["bus_id"],
        "phase": rows.get("phase", 0),
        "week": 0 if last_ms is None else (last_ms - rows["start_time_ms"]) // WEEK_MS,
        "evaluated_ms": mean.notna() * duration_ms,
        "interrupted_ms": mean.isna() * duration_ms,
        "suspect_ms": ((rows["suspect_count"] > 0) & mean.notna()) * duration_ms,
        "lowest_pu": mean,
        "highest_pu": mean,
    }
    for index, limit in enumerate(bus_limits.values()):
        low, high = limit[["low_pu", "high_pu"]].reindex(rows["bus_id"]).to_numpy().T
        columns[f"outside_{index}"] = ((mean < low) | (mean > high)) * duration_ms
    return _combine_rows(pd.DataFrame(columns).groupby([*_SERIES_KEYS, "week"]), len(bus_limits))


def _combine_rows(groups: "pd.api.typing.DataFrameGroupBy", range_count: int) -> pd.DataFrame:  # type: ignore[type-arg]
    sums = [*_SUMS, *(f"outside_{index}" for index in range(range_count))]
    return groups.agg(dict.fromkeys(sums, "sum") | {"lowest_pu": "min", "highest_pu": "max"})


def _compute_reference_durations(weeks: pd.DataFrame) -> pd.Series:
    """Return the time that a share refers to. The earliest week may be a fragment, so it counts like the longest."""
    series = weeks.groupby(_SERIES_KEYS)
    is_earliest = weeks["week"] == series["week"].transform("max")
    return weeks["evaluated_ms"].mask(is_earliest, series["evaluated_ms"].transform("max"))


def compute_compliance(
    parts: Iterable[pd.DataFrame], buses: pd.DataFrame, limits: VoltageLimits, last_ms: int | None = None
) -> pd.DataFrame:
    """Return one row per bus and phase, the worst first. `outside_N` is the time outside the Nth range in ms.

    Each week before `last_ms` must meet the shares by itself. Without it, all rows are one week.
    """
    bus_limits = find_level_limits(limits, buses["u_rated"])
    summaries = pd.concat(_summarize_part(part, bus_limits, last_ms) for part in parts)
    weeks = _combine_rows(summaries.groupby([*_SERIES_KEYS, "week"]), len(bus_limits)).reset_index()
    reference_ms = _compute_reference_durations(weeks)
    weeks = weeks.assign(is_violated=False, has_limit=False, outside_ms=0)
    for index, limit in enumerate(bus_limits.values()):
        share = limit["share"].reindex(weeks["bus_id"]).to_numpy()
        weeks["is_violated"] |= (1 - weeks[f"outside_{index}"] / reference_ms).round(9) < share
        weeks["has_limit"] |= ~np.isnan(share)
        weeks["outside_ms"] += weeks[f"outside_{index}"]
    series = weeks.groupby(_SERIES_KEYS)
    verdicts = series.agg({"is_violated": "any", "has_limit": "any", "outside_ms": "sum"})
    result = _combine_rows(series, len(bus_limits)).join(verdicts).reset_index().join(buses, on="bus_id")
    result["deviation_pu"] = np.maximum(1 - result["lowest_pu"], result["highest_pu"] - 1)
    return result.sort_values(["is_violated", "outside_ms", "deviation_pu"], ascending=False, ignore_index=True)
