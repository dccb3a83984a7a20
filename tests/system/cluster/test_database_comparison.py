"""What the status and the metrics report about the databases of the etcd members."""

import contextlib
import time
import tomllib

from .harness import wait_until
from .telemetry_site import Link
from .test_monitoring import find_nodes


def wait_until_healthy(cluster):
    wait_until(lambda: cluster.send_request("GET", "/v1/status").json()["healthy"], "the cluster is healthy")


def test_pause_during_a_comparison_does_not_postpone_the_next(start_cluster):
    cluster = start_cluster("--workers", 2, "--period-ms", 500)
    wait_until_healthy(cluster)
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    (port,) = (node["etcd_client_port"] for node in tomllib.loads(text)["node"] if node["name"] == "consensus-1")
    with contextlib.closing(Link(port)) as link:
        link.is_passing.clear()
        path.write_text(text.replace(f"etcd_client_port = {port}", f"etcd_client_port = {link.port}"))
        cluster.kill_node("consensus-0")
        log_path = cluster.directory / "logs/consensus-0.log"
        wait_until(lambda: log_path.read_text().count("etcd is voting") > 1, "consensus-0 votes again")
        time.sleep(1)  # Half of the timeout of its read from consensus-1.
        cluster.pause_node("consensus-0", 8)
        wait_until(
            lambda: "consensus-0 is not ready: it has yet to compare" in cluster.send_request("GET", "/v1/status").text,
            "the comparison has failed",
        )
        link.is_passing.set()
        wait_until_healthy(cluster)


def test_metric_shows_a_lost_log(start_cluster):
    cluster = start_cluster("--workers", 2)
    names = {"consensus-0", "consensus-1", "consensus-2"}
    wait_until(lambda: find_nodes(cluster, "gridse_etcd_ready", 1) == names, "every member is ready")
    (cluster.directory / "data/consensus-1/etcd.lost-1-1").mkdir()
    wait_until(lambda: find_nodes(cluster, "gridse_etcd_ready", 0) == {"consensus-1"}, "the loss is reported")
