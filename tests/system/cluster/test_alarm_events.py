"""Seeded events on a cluster: which alarms they raise, and when those clear. `pytest -s` prints the figures."""

from collections import Counter

import pytest

from gridse_check.reference.dataset import write_dataset

from .alarm_islands import OVERLOADS, SENSOR_FAULTS, VIOLATIONS, Islands
from .test_alarm_lost_readings import PERIOD_MS, publish_readings

# A cause is withdrawn after its alarm's next examination, and the following topology version lacks it.
RECOVERY_SNAPSHOT_LIMIT = 30


class IslandCluster:
    def __init__(self, start_cluster, network_file, islands):
        write_dataset(network_file, islands.dataset)
        self.islands = islands
        self.cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=network_file)
        self.cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
        self.publish_snapshots(3, has_events=False)

    def publish_snapshots(self, count, **conditions):
        """Returns the alarms after the last snapshot, by ID."""
        for _ in range(count):
            readings, pseudo_ids = self.islands.simulate_snapshot(**conditions)
            alarms = publish_readings(self.cluster, readings, ("fresh", "unobservable"), pseudo=pseudo_ids)
        return {alarm["id"]: alarm for alarm in alarms}

    def describe_alarms(self, alarms):
        islands = (self.islands.find_island(alarm["element_id"]) for alarm in alarms)
        return [(island.event, island.metering, alarm) for island, alarm in zip(islands, alarms, strict=True)]

    def count_islands(self, alarms):
        """Returns the number of islands with one of `alarms`, by event and metering."""
        islands = {id(island): island for island in map(self.islands.find_island, (a["element_id"] for a in alarms))}
        return Counter((island.event, island.metering) for island in islands.values())


@pytest.fixture
def start_islands(start_cluster, tmp_path):
    return lambda *arguments: IslandCluster(start_cluster, tmp_path / "network.json", Islands(*arguments))


def select_active(alarms):
    return [alarm for alarm in alarms.values() if alarm["state"] == "active"]


def choose_losses(islands):
    """Each island loses all of its sensors, or a random share. In half of them, pseudo values replace the meters."""
    lost_ids, pseudo_ids = [], []
    for island in islands.islands:
        share = islands.rng.choice([0.3, 0.6, 0.9, 1])
        own_ids = [key for key in island.sensor_ids if islands.rng.random() < share]
        lost_ids += own_ids
        pseudo_ids += [key for key in own_ids if key in island.meter_ids] if islands.rng.random() < 0.5 else []
    return {"lost_ids": lost_ids, "pseudo_ids": pseudo_ids}


@pytest.mark.parametrize("seed", [1])
def test_alarms_last_as_long_as_their_violations_whichever_sensors_stop(start_islands, seed):
    site = start_islands(seed, VIOLATIONS, 2)
    raised = select_active(site.publish_snapshots(3, has_events=True))
    print(f"raised: {dict(site.count_islands(raised))}")
    assert sum(site.count_islands(raised).values()) > 0.9 * len(site.islands.islands)

    for _ in range(3):
        alarms = site.publish_snapshots(5, has_events=True, **choose_losses(site.islands))
    wrong_clears = [alarms[alarm["id"]] for alarm in raised if alarms[alarm["id"]]["state"] != "active"]
    # The last meter of an island is the only sensor that can show the recovery of its customer's transformer.
    meter_ids = [key for island in site.islands.islands for key in island.meter_ids[:-1]]
    meter_ids = [key for key in meter_ids if site.islands.rng.random() < 0.1]
    snapshot_count = 0
    while select_active(alarms) and snapshot_count < RECOVERY_SNAPSHOT_LIMIT:
        alarms = site.publish_snapshots(1, has_events=False, lost_ids=meter_ids)
        snapshot_count += 1

    held = select_active(alarms)
    print(f"{len(raised)} alarms, {len(wrong_clears)} wrong clears, {len(held)} held after {snapshot_count} snapshots")
    assert (site.describe_alarms(wrong_clears), site.describe_alarms(held)) == ([], [])


@pytest.mark.parametrize("seed", [2])
def test_true_overloads_raise_alarms_and_one_faulty_sensor_confirms_none(start_islands, seed):
    site = start_islands(seed, (*OVERLOADS, *SENSOR_FAULTS), 6)

    alarms = select_active(site.publish_snapshots(6, has_events=True))

    raised_counts = site.count_islands(alarms)
    overload_counts = site.count_islands(alarm for alarm in alarms if alarm["kind"] == "overload")
    confirmed_counts = site.count_islands(alarm for alarm in alarms if not alarm.get("unconfirmed"))
    print(f"raised: {dict(raised_counts)}\nconfirmed: {dict(confirmed_counts)}")
    assert all(overload_counts[island.event, island.metering] == 6 for island in site.islands.islands[:36])
    assert confirmed_counts["load_rise", "dense"] == 6
    assert [key for key in confirmed_counts if key[0] in SENSOR_FAULTS] == []
    named = [(site.islands.find_island(a["element_id"]).gains, a["probable_cause"]) for a in alarms]
    is_right = [cause["element_id"] in gains for gains, cause in named if gains and cause]
    assert len(is_right) > 20
    assert all(is_right)


@pytest.mark.parametrize("seed", [3])
def test_opening_raises_an_alarm_and_changes_of_loads_do_not(start_islands, seed):
    site = start_islands(seed, ("opening", "load_rise", "load_drop", "load_stop", "flow_zero"), 6)

    alarms = select_active(site.publish_snapshots(2, has_events=True))

    openings = [alarm for alarm in alarms if alarm["kind"] == "unreported_opening"]
    counts = site.count_islands(openings)
    print(f"islands with an opening alarm: {dict(counts)}")
    assert counts["opening", "dense"] == 6
    for alarm in openings:
        assert alarm["element_id"] in site.islands.find_island(alarm["element_id"]).opened_ids, alarm
    later_alarms = site.publish_snapshots(2, has_events=False)
    assert {later_alarms[alarm["id"]]["state"] for alarm in openings} == {"cleared"}
