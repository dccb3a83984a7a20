"""IEC 104 and DNP3 against other implementations. outstation_test.cpp has the exact timing."""

import contextlib
import csv
import json
import re
import signal
import subprocess

import pytest

from gridse_check.outstation import Outstation, Settings, Value
from gridse_check.reference.dataset import write_dataset
from wireshark import run_tshark

from .broker import BROKER_PORT_OFFSET
from .harness import wait_until
from .release_fixture import SINGLE_ETCD_NODE_COUNTS, run_cluster
from .telemetry_site import GATEWAY_INDICES, PERIOD_MS, Link, TelemetrySite, get_next_snapshot_id, sleep_until

VOLTAGE = Value("analog", 0, 20_400)
POWER = Value("untimed_analog", 1, 300)
BREAKER = Value("double", 5, 1)
TAP = Value("tap", 6, 0)
VALUES = [
    VOLTAGE,
    POWER,
    Value("untimed_analog", 2, 100),
    Value("analog", 3, 310),
    Value("analog", 4, -90),
    BREAKER,
    TAP,
    Value("single", 7, 1),
]


class OutstationSite(TelemetrySite):
    """The feeder has a transformer too. Both gateways reach its outstation through `link`."""

    def __init__(self, start_cluster, settings, directory):
        super().__init__(start_cluster, None, directory)
        self.transformer = self.add_transformer(self.nodes[1], self.add_node(400), 4e5)
        self.outstation = self.exit_stack.enter_context(contextlib.closing(Outstation(settings, VALUES)))
        self.link = self.exit_stack.enter_context(contextlib.closing(Link(settings.port)))
        self.second_link = None  # replaces `link` for gateway-1
        targets = [
            (self.voltage_sensor, "V"),
            *((meter, unit) for meter in self.meters for unit in ("kW", "kvar")),
            (self.breaker, "from_status"),
            (self.transformer, "tap"),
            (self.loads[self.nodes[1]], "status"),
        ]
        self.rows = [
            f"{self.format_address(value)},{element},{unit}"
            for value, (element, unit) in zip(VALUES, targets, strict=True)
        ]
        self.network_file = directory / "input.json"
        write_dataset(self.network_file, self.dataset)

    def format_address(self, value):
        return f"meters/{self.outstation.format_address(value)}"

    def write_files(self, rows, *settings):
        (self.directory / "points.csv").write_text("\n".join(["address,sensor,unit", *rows]))
        source = self.outstation.format_source("meters", self.link.port)
        if self.second_link:
            addresses = [f"127.0.0.1:{link.port}" for link in (self.link, self.second_link)]
            source = source.replace(json.dumps(addresses[0]), json.dumps(addresses))
        config_file = self.directory / "telemetry.toml"
        config_file.write_text("\n".join(['format_version = 1\npoints = "points.csv"', source, *settings]))
        return config_file

    def start_gateways(self, *settings):
        self.outstation.start_process()
        arguments = ("--telemetry", self.write_files(self.rows, *settings), "--period-ms", PERIOD_MS, "--workers", 2)
        self.cluster = self.start_cluster(*arguments, network=self.network_file)
        self.wait_for_power(self.meters[0], POWER.number)

    def start_gateways_with_single_etcd(self, gridse_binary, *settings):
        """As start_gateways, but with one etcd member, so that no election can skip a snapshot."""
        self.outstation.start_process()
        config_file = self.write_files(self.rows, *settings)
        (self.directory / "settings.toml").write_text(f'telemetry = "{config_file.name}"\n')
        options = {"timing": f"period_ms = {PERIOD_MS}\n", "node_counts": SINGLE_ETCD_NODE_COUNTS}
        self.cluster = self.exit_stack.enter_context(run_cluster(gridse_binary, self.directory, **options))
        self.wait_for_power(self.meters[0], POWER.number)

    def wait_for_master(self):
        """Return the index of the connected gateway, once the other stands by."""

        def find_master():
            states = [(source.get("connected"), source.get("standby")) for source in map(self.read_source, (0, 1))]
            return sorted(states, key=str) == [(False, True), (True, False)] and [states.index((True, False))]

        return wait_until(find_master, "one gateway is connected, and the other stands by")[0]

    def send_before_snapshot(self, values, lead_ms, **options):
        snapshot_id = get_next_snapshot_id(lead_ms + 50)
        sleep_until(snapshot_id - lead_ms)
        self.outstation.set_values(values, **options)
        return snapshot_id

    def read_power(self, snapshot_id):
        """Return the first meter's power in kW and its origin."""
        reading = (self.read_readings(snapshot_id) or {}).get(self.meters[0])
        return reading and (round(reading["value"] * 1000), reading["origin"])

    def read_changes(self):
        changes = self.cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
        return [change for change in changes if change["author"] == "meters"]

    def list_unknown_switches(self):
        (source,) = self.cluster.exchange_json("GET", "/v1/status")["telemetry"]
        return {switch["id"] for switch in source["unknown_switches"]}


@pytest.fixture(params=["iec104", "dnp3"])
def protocol(request):
    return request.param


@pytest.fixture
def site(protocol, start_cluster, base_port, tmp_path):
    site = OutstationSite(start_cluster, Settings(protocol, base_port + BROKER_PORT_OFFSET), tmp_path)
    with site.exit_stack:
        yield site


def write_capture(chunks, protocol, capture_file):
    dump = "".join(f"{'I' if is_from_server else 'O'} 0000 {data.hex(' ')}\n" for is_from_server, data in chunks)
    ports = f"{2404 if protocol == 'iec104' else 20000},50000"
    subprocess.run(["text2pcap", "-q", "-D", "-T", ports, "-", capture_file], input=dump.encode(), check=True)
    assert run_tshark(capture_file, "-Y", "_ws.malformed || _ws.expert.severity == error") == ""


def read_fields(capture_file, condition, field):
    return re.findall(r"[^,\s]+", run_tshark(capture_file, "-Y", condition, "-T", "fields", "-e", field))


def test_switchings_reach_the_next_snapshot_whatever_the_clock(site, protocol, tmp_path):
    site.link.chunks = []
    site.start_gateways("poll_interval_s = 86400")
    site.wait_for_master()
    assert site.read_power(get_next_snapshot_id(PERIOD_MS)) == (300, "held")
    wait_until(lambda: site.cluster.exchange_json("GET", "/v1/status")["healthy"], "the cluster is healthy")

    for index, clock_error_ms in enumerate((0, 3_600_000, -3_600_000, 500), start=1):
        status = 1 - index % 2
        values = [BREAKER._replace(number=status), TAP._replace(number=index % 3), POWER._replace(number=300 + index)]
        snapshot_id = site.send_before_snapshot(values, 500, clock_error_ms=clock_error_ms)
        assert site.read_power(snapshot_id) == (300 + index, "held")
        estimate = site.cluster.read_estimate(snapshot_id).json()
        statuses = dict(zip(estimate["buses"]["id"], estimate["buses"]["status"], strict=True))
        assert (statuses[site.nodes[2]] == "deenergized") == (status == 0)
        updates = [change["update"] for change in site.read_changes()]
        assert [update["transformer"] for update in updates if "transformer" in update][-1][0]["tap_pos"] == index % 3
        assert site.read_changes()[-1]["topology_version"] <= estimate["topology_version"]

    # The link releases a value at a snapshot's time, a period after it was sent.
    snapshot_id = get_next_snapshot_id(PERIOD_MS + 500)
    sleep_until(snapshot_id - PERIOD_MS - 300)
    site.link.is_passing.clear()
    site.outstation.set_values([POWER._replace(number=320)])
    sleep_until(snapshot_id - 10)
    site.link.is_passing.set()
    assert site.read_power(snapshot_id - PERIOD_MS) == (304, "held")
    assert site.read_power(snapshot_id)[1] == "held"

    # Only the poll after the switching can find this value.
    site.outstation.set_values([POWER._replace(number=250)], has_events=False)
    site.outstation.set_values([BREAKER._replace(number=0)])
    site.wait_for_power(site.meters[0], 250)
    site.outstation.set_values([POWER._replace(is_valid=False), BREAKER._replace(is_valid=False)])
    wait_until(lambda: site.list_unknown_switches() == {site.breaker}, "the breaker is unknown")
    assert site.read_next_readings()[site.meters[0]]["quantity"] == "q_pu"

    capture_file = tmp_path / "capture.pcap"
    write_capture(list(site.link.chunks), protocol, capture_file)
    if protocol == "iec104":
        assert set(read_fields(capture_file, "tcp.dstport == 2404", "iec60870_asdu.typeid")) == {"100"}
    else:
        assert set(read_fields(capture_file, "tcp.dstport == 20000", "dnp3.al.func")) == {"0", "1", "2", "20"}
        assert set(read_fields(capture_file, "dnp3.al.func == 2", "dnp3.al.obj")) == {"0x5001"}  # the indications
        assert read_fields(capture_file, "dnp3.al.func == 130", "dnp3.al.obj")


def test_restart_and_stall_end_the_holds(site):
    site.start_gateways("poll_interval_s = 1", "timeout_ms = 2000")
    wait_until(lambda: site.read_power(get_next_snapshot_id()) == (300, "measured"), "a polled value is measured")

    site.outstation.close()
    assert site.read_power(get_next_snapshot_id(300)) is None
    wait_until(lambda: site.breaker in site.list_unknown_switches(), "the breaker is unknown")
    site.outstation.set_values([BREAKER._replace(number=0), POWER._replace(number=310)])
    site.outstation.start_process()
    site.wait_for_power(site.meters[0], 310)
    site.wait_for_statuses([0])
    site.wait_for_master()
    wait_until(lambda: not site.list_unknown_switches(), "the status no longer reports the restart")

    site.link.is_passing.clear()
    site.outstation.set_values([BREAKER._replace(number=1), POWER._replace(number=330)])
    wait_until(lambda: site.breaker in site.list_unknown_switches(), "the breaker is unknown")
    assert site.read_power(get_next_snapshot_id(2500)) is None
    site.link.is_passing.set()
    site.wait_for_power(site.meters[0], 330)
    site.wait_for_statuses([0, 1])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_other_gateway_takes_over_without_a_missing_value(site, fault, gridse_binary):
    site.outstation.settings.accepts_one_master = fault == signal.SIGKILL
    # A poll at the snapshot's time would make the value "measured".
    site.start_gateways_with_single_etcd(gridse_binary, "poll_interval_s = 86400")
    master = site.wait_for_master()
    site.wait_for_power(site.meters[0], 300, count=2)
    first_id = get_next_snapshot_id(300)
    sleep_until(first_id - 200)
    site.cluster.signal_node(f"gateway-{master}", fault)
    site.outstation.set_values([BREAKER._replace(number=0)])
    sleep_until(first_id + 3 * PERIOD_MS)
    if fault == signal.SIGSTOP:
        site.cluster.signal_node(f"gateway-{master}", signal.SIGCONT)
    site.cluster.wait_until_ready()
    assert [site.read_power(first_id + index * PERIOD_MS)[0] for index in range(4)] == [300] * 4
    site.wait_for_statuses([0])
    site.wait_for_master()
    snapshot_id = site.send_before_snapshot([POWER._replace(number=340)], 500)
    assert site.read_power(snapshot_id) == (340, "held")


@pytest.mark.parametrize("protocol", ["iec104"])
def test_standby_connects_after_the_first_timeout_of_a_cut_path(site, gridse_binary):
    site.second_link = site.exit_stack.enter_context(contextlib.closing(Link(site.outstation.settings.port)))
    site.second_link.is_up = False
    site.start_gateways_with_single_etcd(gridse_binary, "timeout_ms = 2000")
    assert site.wait_for_master() == 0
    site.second_link.is_up = True

    def count_failures():
        return site.read_source(0)["counters"].get("connection_failures", 0)

    failure_count = count_failures()
    site.link.is_passing.clear()
    wait_until(lambda: site.read_source(1)["connected"], "the standby has connected")
    assert count_failures() == failure_count + 1


@pytest.mark.parametrize("protocol", ["iec104"])  # yadnp3 accepts one master.
def test_concurrent_masters_are_both_connected(site):
    site.start_gateways("concurrent_masters = true")
    site.wait_until_connected()
    site.outstation.set_values([BREAKER._replace(number=0)])
    site.wait_for_statuses([0])
    site.wait_for_state(site.format_address(BREAKER), is_known=True, gateway_indices=GATEWAY_INDICES)


def test_dry_run_lists_the_points_as_tshark_decodes_them(site, protocol, run_gridse, tmp_path):
    site.outstation.set_values([TAP._replace(number=-2)])
    site.outstation.start_process()
    site.link.chunks = []
    draft_file, capture_file = tmp_path / "draft.csv", tmp_path / "capture.pcap"
    arguments = ("points", "check", site.network_file, "--period-ms", 200, "--telemetry")
    output = run_gridse(*arguments, site.write_files([]), "--draft", draft_file).stdout
    write_capture(site.link.chunks, protocol, capture_file)
    drafts = {row["address"]: row for row in csv.DictReader(draft_file.read_text().splitlines())}
    assert all(f"unmapped: {json.dumps(address)}: {row['note']}" in output for address, row in drafts.items())
    rows = [drafts[site.format_address(value)] for value in VALUES]
    assert [row["unit"] for row in rows] == [""] * 5 + ["status", "tap" if protocol == "iec104" else "", "status"]
    numbers = [float(row["note"].split()[-1]) for row in rows]
    assert numbers == [20_400, 300, 100, 310, -90, 2, -2, 1]
    field = "iec60870_asdu.float" if protocol == "iec104" else "dnp3.al.ana.int"
    assert set(numbers[:5]) <= set(map(float, read_fields(capture_file, "tcp", field)))

    assert "exists already" in run_gridse(*arguments, site.write_files([]), "--draft", draft_file, check=False).stderr
    assert "8 points, 0 silent" in run_gridse(*arguments, site.write_files(site.rows), check=False).stdout


@pytest.mark.parametrize("protocol", ["dnp3"])
def test_lost_confirmation_is_repeated(site, run_gridse):
    site.outstation.start_process()
    # The master's second frame, which confirms the first unsolicited response. Reads wait for it for 5 s.
    site.link.packet_to_drop = bytes.fromhex("056408c40a000100fc42 c1d000a350")
    arguments = ("points", "check", site.network_file, "--period-ms", 200, "--telemetry")
    output = run_gridse(*arguments, site.write_files(site.rows, "timeout_ms = 4500"), check=False).stdout
    assert site.link.packet_to_drop is None
    assert "8 points, 0 silent" in output
    assert "connection_failures" not in output


@pytest.mark.parametrize("protocol", ["iec104"])
def test_dry_run_waits_for_a_late_first_poll(site, run_gridse):
    site.outstation.start_process()
    site.link.packet_to_drop = bytes.fromhex("680e 00000000 6401 0600 2f00 000000 14")  # the first interrogation
    arguments = ("points", "check", site.network_file, "--period-ms", 200, "--telemetry")
    output = run_gridse(*arguments, site.write_files(site.rows, "timeout_ms = 8000"), check=False).stdout
    assert "no answer to a poll" in output
    assert "8 points, 0 silent" in output


def test_tls_needs_the_authority_and_a_certificate(site, run_gridse, tmp_path):
    def create_certificate(name, *options):
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", *options]
        files = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run([*command, *files], cwd=tmp_path, check=True, capture_output=True)

    def check_source(*settings):
        arguments = ("points", "check", site.network_file, "--period-ms", 200, "--telemetry")
        return run_gridse(*arguments, site.write_files([], *settings), check=False).stdout

    for name in ("authority", "other"):
        create_certificate(name)
    for name in ("server", "master"):
        extensions = ("-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE")
        create_certificate(name, "-CA", "authority.crt", "-CAkey", "authority.key", *extensions)
    site.outstation.settings.tls_files = [
        str(tmp_path / name) for name in ("authority.crt", "server.crt", "server.key")
    ]
    site.outstation.start_process()
    identity = ('certificate = "master.crt"', 'private_key = "master.key"')
    assert site.format_address(BREAKER) in check_source('authority = "authority.crt"', *identity)
    assert "certificate verify failed" in check_source('authority = "other.crt"', *identity)
