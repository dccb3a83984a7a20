"""The clocks of all machines are ahead for a moment."""

import time

from cluster.harness import wait_until

from .deployment import start_deployment


def test_publication_resumes_once_the_clocks_are_corrected(gridse_binary, workload_directory, tmp_path):
    with start_deployment(gridse_binary, workload_directory, tmp_path, has_fake_clocks=True) as deployment:

        def is_frame_refused_for_the_clocks():
            path = f"/v1/snapshots/{int(time.time() + 2) * 1000}/streams/unknown"
            return "check the clocks" in deployment.send_request("POST", path, json={}).text

        with deployment.start_replay():
            deployment.wait_for_complete_estimate()
            for machine in deployment.machines:
                machine.set_clock_offset(3600)
            wait_until(is_frame_refused_for_the_clocks, "the cluster time is an hour ahead")
            for machine, name in deployment.find_nodes("coordinator"):
                machine.kill_node(name)
            deployment.wait_until_ready()
            reply = deployment.exchange_json("POST", "/v1/calibration/freeze", params={"request_id": "gap"})
            for machine in deployment.machines:
                machine.set_clock_offset(0)
            deployment.wait_for_complete_estimate()
        assert deployment.read_document("/v1/estimates/latest")["topology_version"] >= reply["topology_version"]
