"""Options and fixtures that all system tests share."""

import subprocess
from pathlib import Path

import pytest

from gridse_check.case import EXACT_MODEL, Case

pytest.register_assert_rewrite("imported_models", "small_networks", "wireshark")

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
WALL_CLOCK_PATHS = [
    Path(__file__).resolve().parent / name for name in ("cluster", "console", "faults", "test_replay.py")
]


def pytest_addoption(parser):
    parser.addoption(
        "--gridse",
        type=Path,
        default=REPOSITORY_DIRECTORY / "build/release/gridse",
        help="the executable under test",
    )
    parser.addoption(
        "--reference-data",
        type=Path,
        help="directory of third-party data sets (see docs/testing.md); tests that read it are skipped without it",
    )


def pytest_itemcollected(item):
    if any(item.path.resolve().is_relative_to(path) for path in WALL_CLOCK_PATHS):
        item.add_marker(pytest.mark.wall_clock)


@pytest.fixture(scope="session")
def gridse_binary(pytestconfig):
    """Absolute path of the executable under test."""
    path = pytestconfig.getoption("--gridse").resolve()
    if not path.is_file():
        pytest.fail(f"{path} does not exist; run scripts/build.sh or pass --gridse", pytrace=False)
    return path


@pytest.fixture(scope="session")
def run_gridse(gridse_binary):
    """A function that runs gridse to completion and returns the CompletedProcess, with text output."""

    def run_command(*arguments, check=True):
        process = subprocess.run([gridse_binary, *map(str, arguments)], capture_output=True, text=True)
        assert not check or process.returncode == 0, process.stderr
        return process

    return run_command


@pytest.fixture(scope="session")
def reference_data(pytestconfig):
    """Absolute path of the third-party data sets. Skips the test without --reference-data."""
    path = pytestconfig.getoption("--reference-data")
    if path is None:
        pytest.skip("--reference-data is not set")
    return path.resolve(strict=True)


@pytest.fixture
def case(gridse_binary, tmp_path):
    """An empty directory in which to run `gridse estimate` and `gridse generate`."""
    return Case(gridse_binary, tmp_path)


@pytest.fixture(params=[{}, EXACT_MODEL], ids=["default_tolerances", "exact_model"])
def declared_tolerances(request, case):
    """Runs a test with the default settings, and with the network of `case` declared to be exact."""
    case.tolerances = request.param


@pytest.fixture(params=[1, 4, 1000], ids="zone_size_{}".format)
def zone_option(request):
    """Runs a test on a small network with the smallest zones, with a few zones and with one."""
    return f"--zone-size={request.param}"
