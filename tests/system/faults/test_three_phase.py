"""The promises hold for each phase while nodes fail, and the checker notices a wrong phase."""

import json
import shutil
import time

from cluster.harness import SMALL_PRESET
from gridse_check.promises.checks.findings import Check
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.record import Kind, open_record

from .deployment import CHECKER_PROCESS_COUNT, pause_processes, start_deployment


def test_promises_hold_per_phase_while_nodes_fail(gridse_binary, run_gridse, tmp_path):
    workload, options = tmp_path / "workload", ("--conditions=field", "--snapshots=12", "--switch-every=2")
    run_gridse("generate", *SMALL_PRESET, "--three-phase", *options, "--output", workload)
    with start_deployment(gridse_binary, workload, tmp_path / "deployment") as deployment:
        deployment.has_stream_outages = True
        with deployment.expect_promises_kept("estimates with a stale zone", is_learning=True):
            deployment.wait_for_recovery()
            for role in ("worker", "coordinator", "gateway"):
                machine, name = deployment.find_nodes(role)[0]
                machine.kill_node(name)
                time.sleep(1)
            with pause_processes(deployment.get_group_ids("worker")[:2]):
                time.sleep(2)

    path = shutil.copy(deployment.record_path, tmp_path / "edited.sqlite")
    with open_record(path) as record:
        for digest in {read.response_digest for read in record.read_operations(Kind.ESTIMATE) if read.is_ok}:
            if "phases" in (body := record.read_document(digest)):
                magnitudes = body["phases"]["u_pu"]
                magnitudes[-1] = magnitudes[-1] and magnitudes[-1] + 1e-3
                edited = record.add_body(json.dumps(body).encode())
                record.execute_sql(
                    "UPDATE operations SET response_digest = ? WHERE response_digest = ?", edited, digest
                )
    findings = check_record(path, CHECKER_PROCESS_COUNT, solve_interval=1000, executable=gridse_binary).findings
    assert findings.violated_checks >= {Check.VOLTAGES, Check.BORDERS}
