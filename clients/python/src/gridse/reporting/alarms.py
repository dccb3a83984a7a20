"""The alarms of a time range as a table, and its summary for a report."""

from dataclasses import fields
from typing import Any

import pandas as pd

from gridse.reporting.source import AggregateSource
from gridse.results import Alarm

_LISTED_ROW_COUNT = 20
_NULLABLE_COLUMNS = ("cleared_snapshot_id", "acknowledged_time_ms", "phase")


def read_alarms(source: AggregateSource, from_ms: int, to_ms: int) -> pd.DataFrame:
    """Return the alarms that were active in the inclusive range, newest first, each with its element's `name`."""
    alarms = source.client.get_alarm_log(from_ms, to_ms)
    frame = pd.DataFrame(map(vars, alarms), columns=[member.name for member in fields(Alarm)])
    frame = frame.astype(dict.fromkeys(_NULLABLE_COLUMNS, "Int64"))
    # A cleared alarm has the IDs of the model in which it cleared.
    names = [source.find_name(alarm.element_id, alarm.cleared_snapshot_id) for alarm in alarms]
    return frame.assign(name=pd.array(names, dtype="string"))


def summarize_alarms(alarms: pd.DataFrame, from_ms: int, end_ms: int) -> dict[str, Any]:
    """Return the counts by kind, and the longest alarms. Only the time from `from_ms` to `end_ms` counts."""
    start_ms = alarms["raised_snapshot_id"].clip(lower=from_ms)
    hours = (alarms["cleared_snapshot_id"].fillna(end_ms).clip(upper=end_ms) - start_ms) / 3_600_000
    alarms = alarms.assign(hours=hours.astype(float), unacknowledged=~alarms["acknowledged"].astype(bool))
    kinds = alarms.groupby("kind").agg(
        alarm_count=("id", "size"),
        feeder_count=("feeder_id", "nunique"),
        unconfirmed_count=("unconfirmed", "sum"),
        unacknowledged_count=("unacknowledged", "sum"),
        hours=("hours", "sum"),
    )
    longest = alarms.nlargest(_LISTED_ROW_COUNT, "hours")
    longest = longest.assign(raised_time=pd.to_datetime(longest["raised_snapshot_id"], unit="ms"))
    return {
        "alarm_count": len(alarms),
        "kinds": kinds.reset_index().to_dict("records"),
        "longest": longest.astype(object).where(longest.notna(), None).to_dict("records"),
    }
