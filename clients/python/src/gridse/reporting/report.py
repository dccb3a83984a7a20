"""A self-contained HTML page with the worst buses and the alarms of a time range."""

import base64
import io
from pathlib import Path

import jinja2
import pandas as pd
from matplotlib.axes import Axes
from matplotlib.dates import AutoDateLocator, ConciseDateFormatter
from matplotlib.figure import Figure

from gridse.errors import GridseError
from gridse.reporting.alarms import read_alarms, summarize_alarms
from gridse.reporting.compliance import compute_compliance, find_level_limits
from gridse.reporting.source import AggregateSource
from gridse.reporting.voltage_limits import VoltageLimits

_LISTED_ROW_COUNT = 50
_PLOTTED_ROW_COUNT = 5


def _create_axes() -> Axes:
    return Figure(figsize=(9, 2.6), layout="constrained").add_subplot()


def _encode_plot(axes: Axes) -> str:
    """Return a data URL."""
    image = io.BytesIO()
    axes.figure.savefig(image, format="png", dpi=120)  # type: ignore[union-attr]
    return "data:image/png;base64," + base64.b64encode(image.getvalue()).decode()


def _plot_distribution(compliance: pd.DataFrame) -> str:
    axes = _create_axes()
    for column, label in (("lowest_pu", "Lowest mean"), ("highest_pu", "Highest mean")):
        axes.hist(compliance[column].dropna(), bins=80, alpha=0.6, label=label)
    axes.set(xlabel="Voltage, pu", ylabel="Count")
    axes.legend()
    return _encode_plot(axes)


def _plot_trend(rows: pd.DataFrame, limits_pu: list[float]) -> str:
    rows = rows.drop_duplicates("start_time_ms").set_index("start_time_ms").sort_index()
    # An end at which no interval starts is a gap.
    rows = rows.reindex(rows.index.union(pd.Index(rows.index + rows["duration_ms"])[:-1]).unique())
    times = pd.to_datetime(rows.index, unit="ms")
    axes = _create_axes()
    axes.fill_between(times, rows["u_min_pu"], rows["u_max_pu"], alpha=0.3, label="Minimum to maximum")
    axes.plot(times, rows["u_mean_pu"], linewidth=1, label="Mean")
    for limit_pu in limits_pu:
        axes.axhline(limit_pu, color="firebrick", linestyle="dashed", linewidth=0.8)
    axes.xaxis.set_major_formatter(ConciseDateFormatter(AutoDateLocator()))  # type: ignore[no-untyped-call]
    axes.set(ylabel="Voltage, pu")
    axes.legend(loc="upper right", ncols=2)
    return _encode_plot(axes)


def write_report(source: AggregateSource, limits: VoltageLimits, from_ms: int, to_ms: int, path: Path) -> pd.DataFrame:
    """Cover the intervals that start in the inclusive range, and return the result of compute_compliance."""
    # Release 0.4.0 stored only their voltages to ground, to which no limit applies.
    has_legacy_rows = source.is_three_phase and from_ms < source.line_voltage_start_ms
    line_bus_ids = source.list_line_voltage_buses() if has_legacy_rows else set()
    durations_ms: set[int] = set()

    def select_rows(rows: pd.DataFrame) -> pd.DataFrame:
        durations_ms.update(rows["duration_ms"].unique())
        if not line_bus_ids:
            return rows
        is_legacy = (rows["start_time_ms"] < source.line_voltage_start_ms) & (rows["phase"] > 0)
        return rows[~(is_legacy & ~rows["is_line_voltage"] & rows["bus_id"].isin(line_bus_ids))]

    parts = map(select_rows, source.read_parts("service_voltages", from_ms, to_ms))
    compliance = compute_compliance(parts, source.buses, limits, to_ms)
    first_time, last_time = (pd.Timestamp(time_ms, unit="ms", tz="UTC") for time_ms in (from_ms, to_ms))
    if compliance.empty:
        raise GridseError(f"the cluster has no aggregate from {first_time} to {last_time}")
    bus_limits = find_level_limits(limits, source.buses["u_rated"])
    worst = compliance.head(_LISTED_ROW_COUNT)
    listed_rows = worst.astype(object).where(worst.notna(), None).to_dict("records")
    for row in listed_rows[:_PLOTTED_ROW_COUNT]:
        rows = select_rows(source.read_bus_rows("service_voltages", from_ms, to_ms, row["bus_id"]))
        ranges = pd.concat(limit.reindex([row["bus_id"]]) for limit in bus_limits.values()).dropna()
        limits_pu = [*ranges["low_pu"], *ranges["high_pu"]]
        row["plot"] = _plot_trend(rows[rows["phase"] == row["phase"]], limits_pu)
    environment = jinja2.Environment(loader=jinja2.PackageLoader(__package__, "."), autoescape=True)
    page = environment.get_template("report.html").render(
        limits=limits,
        range_names=list(bus_limits),
        first_time=first_time,
        last_time=last_time,
        interval_minutes=sorted({min(durations_ms) / 60_000, max(durations_ms) / 60_000}),
        line_bus_count=len(line_bus_ids),
        line_voltage_start_time=pd.Timestamp(source.line_voltage_start_ms, unit="ms", tz="UTC"),
        rows=listed_rows,
        former_ids=source.former_ids,
        bus_count=compliance["bus_id"].nunique(),
        violating_bus_count=compliance.loc[compliance["is_violated"], "bus_id"].nunique(),
        unknown_bus_count=len(source.newest_bus_ids.difference(compliance["bus_id"].tolist())),
        distribution=_plot_distribution(compliance),
        alarms=summarize_alarms(read_alarms(source, from_ms, to_ms), from_ms, min(to_ms + 1, source.alarm_time_ms)),
    )
    path.write_text(page, "utf-8")
    return compliance
