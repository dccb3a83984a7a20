"""Incomplete or unwritable files on one machine do not stop its nodes."""

import shutil

from .harness import delete_boot_records, wait_until


def test_member_rejoins_while_the_others_have_a_certificate_without_its_key(deployment, run_gridse):
    client, (restarted, *others) = deployment
    run_gridse("status", "--cluster", client.cluster_file, "--wait-s", 60)
    process_ids = [machine.get_pids() for machine in others]
    run_gridse("rotate", "certificates", client.directory)
    for machine in others:
        shutil.copy(client.directory / "machines" / machine.directory.name / "machine.crt", machine.directory)
    restarted.stop_process()
    delete_boot_records(restarted.directory, *restarted.get_pids())
    restarted.start_process()
    run_gridse("status", "--cluster", client.cluster_file, "--wait-s", 60)
    assert [machine.get_pids() for machine in others] == process_ids


def test_machine_runs_although_it_cannot_write_its_client_file(deployment, run_gridse):
    client, (machine, *_) = deployment
    machine.stop_process()
    machine.cluster_file.unlink()
    machine.cluster_file.mkdir()  # Unlike a full disk, this needs no privilege.
    machine.start_process()
    status = run_gridse("status", "--cluster", client.cluster_file, "--wait-s", 60, check=False)
    machine.cluster_file.rmdir()
    assert status.returncode == 0, status.stdout
    wait_until(machine.cluster_file.exists, "cluster.json is written")
