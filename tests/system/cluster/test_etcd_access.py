"""etcd serves only the cluster's own nodes, also without a [tls] table."""

import tomllib

import pytest
import requests

from .harness import TIMEOUT_S


@pytest.mark.filterwarnings("ignore:Unverified HTTPS request")
def test_etcd_of_a_local_cluster_refuses_other_clients(cluster):
    cluster.publish_snapshots(1)
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
    ports = [node[key] for node in nodes for key in ("etcd_client_port", "etcd_peer_port") if key in node]
    assert len(ports) == 6
    with requests.Session() as session:
        session.trust_env = False
        for port in ports:
            for scheme in ("http", "https"):
                with pytest.raises(requests.ConnectionError):
                    session.get(f"{scheme}://127.0.0.1:{port}/version", verify=False, timeout=TIMEOUT_S)
    assert all(url.startswith("http://") for url in cluster.read_cluster_file()["gateways"])
