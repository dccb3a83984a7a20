"""The contract of `gridse up`: processes, cluster.json, resuming and errors."""

import collections
import os
import signal
import socket
import stat
from pathlib import Path

from .harness import SMALL_PRESET, reserve_ports


def test_cluster_file_describes_running_nodes(start_cluster, base_port):
    cluster = start_cluster("--workers", 3)
    document = cluster.read_cluster_file()
    assert stat.S_IMODE(cluster.cluster_file.stat().st_mode) == 0o600
    assert document["gateways"] == [f"http://127.0.0.1:{base_port + index}" for index in range(2)]
    role_counts = collections.Counter(node["role"] for node in document["nodes"])
    assert role_counts == {"consensus": 3, "store": 3, "coordinator": 2, "gateway": 2, "worker": 3}
    for node in document["nodes"]:
        assert os.getpgid(node["pid"]) == node["pid"]
        assert Path(node["data_dir"]).is_dir()
        assert node["name"] in (cluster.directory / "logs" / f"{node['name']}.log").read_text()


def test_restarts_killed_node_of_each_role(cluster):
    for role in ("consensus", "store", "coordinator", "gateway", "worker"):
        cluster.kill_node(f"{role}-0")
    cluster.wait_until_ready()
    cluster.publish_snapshots(1)


def test_sigterm_stops_every_node_even_if_paused(cluster):
    cluster.signal_node("consensus-1", signal.SIGSTOP)
    assert cluster.stop_process() == 0
    cluster.wait_for_node_exits()


def test_resumes_with_other_ports_and_fewer_workers(start_cluster):
    cluster = start_cluster()
    cluster.publish_snapshots(1)
    expected = cluster.read_estimate("latest").content
    cluster.stop_process()
    with reserve_ports() as port:
        resumed = start_cluster("--workers", 2, port=port)
        assert resumed.read_estimate("latest").content == expected
        resumed.publish_snapshots(1)
        resumed.stop_process()


def test_refuses_options_that_conflict_with_existing_cluster(cluster, run_gridse, tmp_path):
    def get_error(*arguments):
        process = run_gridse("up", "--data-dir", cluster.directory, *arguments, check=False)
        assert process.returncode == 2
        return process.stderr

    pids = cluster.get_pids()
    assert "in use by another gridse process" in get_error()
    assert cluster.is_ready()
    cluster.stop_process()
    run_gridse("generate", *SMALL_PRESET, "--seed", 2, "--snapshots", 0, "--output", tmp_path / "other")
    assert "created with a different network" in get_error("--network", tmp_path / "other/input.json")
    assert "--period-ms is 500" in get_error("--period-ms", 500)
    assert "--area-size is 100" in get_error("--area-size", 100)
    assert cluster.get_pids() == pids


def test_busy_port_is_reported_and_creates_no_cluster(run_gridse, network_file, base_port, tmp_path):
    with socket.create_server(("127.0.0.1", base_port + 4)):
        process = run_gridse(
            "up", "--network", network_file, "--data-dir", tmp_path, "--base-port", base_port, check=False
        )
    assert process.returncode == 2
    assert f"127.0.0.1:{base_port + 4}: Address already in use" in process.stderr
    assert not list(tmp_path.iterdir())


def test_invalid_network_is_reported_and_creates_no_cluster(run_gridse, base_port, tmp_path):
    network = tmp_path / "truncated.json"
    network.write_text('{"version": "1.0", ')
    process = run_gridse("up", "--network", network, "--data-dir", tmp_path, "--base-port", base_port, check=False)
    assert process.returncode == 2
    assert "truncated.json" in process.stderr
    assert list(tmp_path.iterdir()) == [network]


def test_more_workers_than_cores_become_ready(start_cluster):
    cpu_ids = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpu_ids)[-2:])
    try:
        cluster = start_cluster("--workers", 3)
    finally:
        os.sched_setaffinity(0, cpu_ids)
    assert cluster.is_ready()


def test_estimation_yields_to_main_thread_but_keeps_a_share_of_a_busy_core(cluster):
    pid = cluster.get_pids()["worker-0"]
    main_niceness = os.getpriority(os.PRIO_PROCESS, pid)
    niceness_counts = collections.Counter(
        os.getpriority(os.PRIO_PROCESS, int(thread.name)) for thread in Path(f"/proc/{pid}/task").iterdir()
    )
    assert main_niceness == os.getpriority(os.PRIO_PROCESS, 0)
    assert niceness_counts[min(main_niceness + 6, 19)] >= 8
