"""Runs commands that an etcd election can make fail."""

from .harness import wait_until


def run_until_available(run_gridse, *arguments, check=True):
    """Repeat the command while it reports status 503, and return the last CompletedProcess."""

    def run_once():
        process = run_gridse(*arguments, check=False)
        return "(status 503)" not in process.stderr and process

    process = wait_until(run_once, f"the cluster is available for gridse {arguments[0]}")
    assert not check or process.returncode == 0, process.stderr
    return process
