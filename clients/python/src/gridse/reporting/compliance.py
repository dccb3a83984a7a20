"""How long the mean voltage of each bus was outside each range."""

from collections.abc import Iterable

import numpy as np
import pandas as pd

from gridse.reporting.voltage_limits import VoltageLimits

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


def _summarize_part(rows: pd.DataFrame, bus_limits: dict[str, pd.DataFrame]) -> pd.DataFrame:
    # The mean of an interval with an interruption says nothing about the supply.
    mean = rows["u_mean_pu"].where(rows["u_min_pu"] > 0)
    duration_ms = rows["duration_ms"].astype("int64")
    columns = {
        "bus_id": rows["bus_id"],
        "phase": rows.get("phase", 0),
        "evaluated_ms": mean.notna() * duration_ms,
        "interrupted_ms": mean.isna() * duration_ms,
        "suspect_ms": ((rows["suspect_count"] > 0) & mean.notna()) * duration_ms,
        "lowest_pu": mean,
        "highest_pu": mean,
    }
    for index, limit in enumerate(bus_limits.values()):
        low, high = limit[["low_pu", "high_pu"]].reindex(rows["bus_id"]).to_numpy().T
        columns[f"outside_{index}"] = ((mean < low) | (mean > high)) * duration_ms
    return _combine_rows(pd.DataFrame(columns).groupby(["bus_id", "phase"]), len(bus_limits))


def _combine_rows(groups: "pd.api.typing.DataFrameGroupBy", range_count: int) -> pd.DataFrame:  # type: ignore[type-arg]
    sums = [*_SUMS, *(f"outside_{index}" for index in range(range_count))]
    return groups.agg(dict.fromkeys(sums, "sum") | {"lowest_pu": "min", "highest_pu": "max"})


def compute_compliance(parts: Iterable[pd.DataFrame], buses: pd.DataFrame, limits: VoltageLimits) -> pd.DataFrame:
    """Return one row per bus and phase, the worst first. `outside_N` is the time outside the Nth range in ms."""
    bus_limits = find_level_limits(limits, buses["u_rated"])
    summaries = pd.concat(_summarize_part(part, bus_limits) for part in parts)
    result = _combine_rows(summaries.groupby(["bus_id", "phase"]), len(bus_limits)).reset_index()
    result = result.join(buses, on="bus_id").assign(is_violated=False, outside_ms=0)
    for index, limit in enumerate(bus_limits.values()):
        inside_share = 1 - result[f"outside_{index}"] / result["evaluated_ms"]
        result["is_violated"] |= inside_share.round(9) < limit["share"].reindex(result["bus_id"]).to_numpy()
        result["outside_ms"] += result[f"outside_{index}"]
    result["deviation_pu"] = np.maximum(1 - result["lowest_pu"], result["highest_pu"] - 1)
    return result.sort_values(["is_violated", "outside_ms", "deviation_pu"], ascending=False, ignore_index=True)
