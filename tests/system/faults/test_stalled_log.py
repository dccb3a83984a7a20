"""An etcd member whose log does not complete its writes still answers status calls."""

import contextlib
import subprocess

from cluster.harness import find_live_processes, wait_until

from .injection import requires_ptrace


@requires_ptrace
def test_member_whose_log_hangs_does_not_count_as_voting(deployment):
    machine = deployment.machines[2]
    (name,) = machine.get_node_names("consensus")
    node_id = machine.get_pids()[name]
    (etcd_id,) = set(find_live_processes([node_id])) - {node_id}
    command = ["strace", "-f", "-qq", "--output=/dev/null", "--trace=fsync,fdatasync", f"--attach={etcd_id}"]
    command += ["--inject=fsync,fdatasync:delay_enter=300s"]
    command += [f"--trace-path={path}" for path in (machine.data_directory / name).rglob("*.wal")]
    with subprocess.Popen(command) as tracer, contextlib.ExitStack() as stack:
        stack.callback(tracer.kill)
        wait_until(
            lambda: f"{name} is not ready" in deployment.machines[0].send_request("GET", "/v1/status").text,
            "the status names the member",
        )
    wait_until(lambda: deployment.send_request("GET", "/v1/status").json()["healthy"], "the cluster is healthy")
