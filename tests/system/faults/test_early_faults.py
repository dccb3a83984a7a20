"""Faults from the first snapshot on, while the cluster learns its tolerances, and faults across model activations."""

import shutil
import time

from cluster.harness import wait_until
from gridse_check.promises.checks.findings import Check
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.record import Kind, open_record

from .deployment import CHECKER_PROCESS_COUNT, pause_processes
from .test_process_faults import ROLES


def kill_and_pause_each_role(deployment):
    for role in ROLES:
        (machine, name), *_ = deployment.find_nodes(role)
        with pause_processes(deployment.get_group_ids(role)[1:2]):
            machine.kill_node(name)
            time.sleep(0.43)
        time.sleep(0.43)


def test_faults_before_the_tolerances_are_learned(deployment):
    with deployment.expect_promises_kept("estimates compared, of an inexact model", is_learning=True):
        kill_and_pause_each_role(deployment)


def test_faults_across_activations_and_an_estimate_with_the_other_model(deployment, tmp_path):
    def has_estimate_of_variant():
        """The first activation and every second one after it is that of the variant."""
        version = deployment.exchange_json("GET", "/v1/estimates/latest")["topology_version"]
        changes = deployment.exchange_json("GET", "/v1/topology/changes")["changes"]
        return sum(item["topology_version"] == item["model_version"] <= version for item in changes) % 2

    with deployment.expect_promises_kept("model activations", is_learning=True, activation_interval=6):
        deployment.wait_for_recovery()
        wait_until(has_estimate_of_variant, "an estimate has the variant of the model")
        kill_and_pause_each_role(deployment)
    with open_record(path := shutil.copy(deployment.record_path, tmp_path / "edited.sqlite")) as record:
        statement = "UPDATE operations SET request_digest = ? WHERE kind = ?"
        record.execute_sql(statement, record.read_run().network_digest, Kind.ACTIVATION)
    findings = check_record(path, CHECKER_PROCESS_COUNT).findings
    assert findings.violated_checks >= {Check.TOPOLOGY_LOG, Check.WEIGHTS}
