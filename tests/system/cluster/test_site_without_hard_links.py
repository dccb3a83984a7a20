"""A site directory may be on a removable disk, whose file system has no hard links."""

import subprocess

import pytest

from .conftest import HOSTS
from .harness import TIMEOUT_S


def test_init_copies_the_files_that_it_cannot_link(gridse_binary, network_file, tmp_path):
    if subprocess.run(["strace", "-qq", "--trace=none", "true"], check=False).returncode != 0:
        pytest.skip("strace may not trace its child")
    site = tmp_path / "site"
    tracer = ("strace", "-f", "-qq", "--output=/dev/null", "--trace=link,linkat", "--inject=link,linkat:error=EPERM")
    arguments = ("--retention=1h", "--hosts", ",".join(HOSTS), "--network", network_file, "--output", site)

    subprocess.run([*tracer, gridse_binary, "init", *arguments], check=True, timeout=TIMEOUT_S)

    original = site / "cluster.toml"
    for host in HOSTS:
        copy = site / "machines" / host / "cluster.toml"
        assert copy.read_bytes() == original.read_bytes()
        assert (copy.stat().st_nlink, copy.stat().st_mode) == (1, original.stat().st_mode)
    assert len({path.read_bytes() for path in site.glob("machines/*/*/index")}) == 1
