"""The tolerances of a new cluster's first estimate."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cluster learns only from published snapshots")
def test_first_estimate_of_an_exact_model_has_no_tolerances(start_cluster):
    cluster = start_cluster()
    cluster.publish_snapshots(1)

    version = cluster.read_estimate("latest").json()["topology_version"]

    assert cluster.send_request("GET", f"/v1/topology/{version}").json()["tolerances"]["impedance"] == 0
