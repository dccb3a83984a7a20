"""`cmake --install` and the Debian package, each in a temporary directory."""

import json
import subprocess

import pytest

from .harness import SMALL_SCALE


def run_command(*arguments, **options):
    process = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert process.returncode == 0, process.stdout + process.stderr
    return process


@pytest.fixture
def run_demo(base_port, tmp_path):
    def run_installed_demo(executable, data_directory):
        summary_file = tmp_path / "summary.json"
        options = ("--snapshots", 2, "--summary", summary_file, "--data-dir", data_directory, "--base-port", base_port)
        run_command(executable, "up", "--demo", *SMALL_SCALE, *options, cwd=tmp_path, env={})
        assert json.loads(summary_file.read_text())["hit_count"] == 2

    return run_installed_demo


def test_installed_tree_runs_the_demo_after_a_move(gridse_binary, run_demo, tmp_path):
    run_command("cmake", "--install", gridse_binary.parent, "--prefix", tmp_path / "prefix")
    prefix = (tmp_path / "prefix").rename(tmp_path / "moved")
    run_demo(prefix / "bin/gridse", tmp_path / "demo")


def test_package_runs_the_demo_and_a_purge_keeps_the_data(gridse_binary, run_demo, tmp_path):
    run_command("cpack", "--config", gridse_binary.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout
    assert "libssl3" in dependencies
    assert "etcd" not in dependencies

    root = tmp_path / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    # The root holds no other package, so the scripts and the executable use the programs and libraries of the host.
    dpkg = (
        "dpkg",
        f"--root={root}",
        f"--log={tmp_path}/dpkg.log",
        "--force-depends,not-root,script-chrootless,bad-path",
    )
    run_command(*dpkg, "--install", package)
    assert "gridse:" in (root / "etc/passwd").read_text()
    executable = root / "usr/bin/gridse"
    assert run_command(executable, "--version").stdout.split()[0] == package.name.split("_")[1].partition("+")[0]
    for name in ("gridse.service", "gridse-standalone.service"):
        options = (f"--root={root}", "--recursive-errors=no")
        assert not run_command("systemd-analyze", "verify", *options, name).stderr

    data_directory = root / "var/lib/gridse"
    run_demo(executable, data_directory)
    expected_paths = set(data_directory.rglob("*"))
    run_command(*dpkg, "--purge", "gridse")
    assert not executable.exists()
    assert set(data_directory.rglob("*")) == expected_paths
