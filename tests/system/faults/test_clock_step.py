"""The clocks of all machines are ahead for a moment."""

from cluster.harness import wait_until

from .deployment import start_deployment


def test_publication_resumes_once_the_clocks_are_corrected(gridse_binary, workload_directory, tmp_path):
    with start_deployment(gridse_binary, workload_directory, tmp_path, has_fake_clocks=True) as deployment:

        def is_clock_conflict_reported():
            return "check the clocks" in str(deployment.read_document("/v1/status").get("problems"))

        with deployment.start_replay():
            deployment.wait_for_complete_estimate()
            for machine in deployment.machines:
                machine.set_clock_offset(3600)
            wait_until(is_clock_conflict_reported, "the cluster time is an hour ahead")
            for machine, name in deployment.find_nodes("coordinator"):
                machine.kill_node(name)
            reply = deployment.exchange_json("POST", "/v1/calibration/freeze", params={"request_id": "gap"})
            for machine in deployment.machines:
                machine.set_clock_offset(0)
            deployment.wait_for_complete_estimate()
        assert deployment.read_document("/v1/estimates/latest")["topology_version"] >= reply["topology_version"]
