"""Combines outages, overloads, sags, wrong states and failing streams on small grids, with a power flow as the truth.

A value is misleading if it is over 6 sigma and 0.005 pu off outside a suspect zone. None may be, where a working
sensor could show the error (gridse_check/events.py).
"""

from collections import Counter

from harness import (
    Metric,
    Options,
    create_case,
    create_parser,
    map_seeds,
    report_and_exit,
    report_failure,
    sum_counters,
)

from gridse_check.events import EventScenario


def check_scenario(options: Options, seed: int) -> Counter[str]:
    scenario = EventScenario.draw(seed)
    with create_case(options) as case:
        outcome = scenario.estimate_and_compare(case)
        if outcome.misleading:
            report_failure(options, case, f"seed-{seed}", f"{scenario}: {outcome}")
    return Counter(
        scenarios=1,
        failures=bool(outcome.misleading),
        checked=outcome.checked_count,
        normal_suspects=outcome.is_normal_state_suspect,
    )


def main() -> None:
    totals = sum_counters(map_seeds(check_scenario, create_parser(__doc__, seed_count=1000).parse_args()))
    report_and_exit(
        [
            Metric("scenarios", totals["scenarios"]),
            Metric("checked values per scenario", totals["checked"] / totals["scenarios"], minimum=20),
            Metric("scenarios with a misleading value", totals["failures"], maximum=0),
            Metric(
                "share with a suspect zone before the events",
                totals["normal_suspects"] / totals["scenarios"],
                maximum=0.02,
            ),
        ]
    )


if __name__ == "__main__":
    main()
