"""The clocks of all machines are ahead for a moment."""

import time

import pytest

from cluster.harness import wait_until

from .deployment import start_deployment


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the skips that were decided under the wrong time are final")
def test_cluster_is_ready_once_the_clocks_are_corrected(gridse_binary, workload_directory, tmp_path):
    with start_deployment(gridse_binary, workload_directory, tmp_path, has_fake_clocks=True) as deployment:

        def get_lead_s():
            return (
                deployment.send_request("GET", "/v1/status").json().get("decided_snapshot_id", 0) / 1000 - time.time()
            )

        for machine in deployment.machines:
            machine.set_clock_offset(3600)
        wait_until(lambda: get_lead_s() > 60, "a snapshot is decided under the wrong time")
        for machine in deployment.machines:
            machine.set_clock_offset(0)

        def read_verdict():
            response = deployment.send_request("GET", "/readyz")
            has_recovered = response.ok and abs(get_lead_s()) < 60
            return (has_recovered or "clocks have gone back" in response.text) and response.text

        verdict = wait_until(read_verdict, "the coordinators have the corrected time")
    if "clocks have gone back" in verdict:
        raise ValueError("the snapshots of the next hour are decided")
