"""The copies of an outage return from their substitutes, in a cluster that does not know its two control centres."""

import shutil

from .harness import ClusterClient, wait_until

HOSTS = [f"127.0.0.{index}" for index in range(2, 8)]


def test_estimate_of_one_centres_outage_survives_the_loss_of_the_other(
    run_gridse, gridse_binary, network_file, base_port, start_supervisor, tmp_path
):
    output_directory = tmp_path / "deployment"
    arguments = ("--hosts", ",".join(HOSTS), "--stores", 6, "--network", network_file, "--base-port", base_port)
    run_gridse("init", "--retention=forever", *arguments, "--output", output_directory)
    directories = [shutil.copytree(output_directory / "machines" / host, tmp_path / host) for host in HOSTS]
    machines = [start_supervisor(directory, "start", directory) for directory in directories]
    client = ClusterClient(gridse_binary, output_directory)

    def wait_until_healthy():
        command = ("status", "--cluster", client.cluster_file)
        wait_until(lambda: run_gridse(*command, check=False).returncode == 0, "the cluster is healthy")

    def read_latest():
        return client.send_request("GET", "/v1/estimates/latest", gateway_index)

    wait_until_healthy()
    first_centre, second_centre = machines[0::2], machines[1::2]
    urls = client.read_cluster_file()["gateways"]
    gateway_index = next(index for index, url in enumerate(urls) if any(host in url for host in HOSTS[0::2]))
    for machine in second_centre:
        machine.kill_all_processes()
    with client.start_replay():
        expected = wait_until(read_latest, "an estimate is published")
    for machine in second_centre:
        machine.start_process()
    wait_until_healthy()

    for machine in machines:
        machine.stop_process()
    for machine in first_centre:
        (store_directory,) = machine.directory.glob("data/store-*")
        shutil.rmtree(store_directory)
    for machine in machines:
        machine.start_process()
    client.wait_until_ready()
    response = client.send_until_available("GET", f"/v1/estimates/{expected.json()['snapshot_id']}")
    assert response.content == expected.content
