"""Fixtures of the fault runs."""

import pytest

from cluster.harness import SMALL_PRESET

pytest.register_assert_rewrite("faults.deployment")

from .deployment import start_deployment  # noqa: E402


@pytest.fixture(scope="session")
def workload_directory(run_gridse, tmp_path_factory):
    """800 buses in 14 zones, with a switching event in every second snapshot."""
    output_directory = tmp_path_factory.mktemp("workload")
    run_gridse("generate", *SMALL_PRESET, "--snapshots=61", "--switch-every=2", "--output", output_directory)
    return output_directory


@pytest.fixture
def deployment(gridse_binary, workload_directory, tmp_path):
    with start_deployment(gridse_binary, workload_directory, tmp_path) as started:
        yield started
