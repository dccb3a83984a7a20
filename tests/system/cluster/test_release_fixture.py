"""The data of every release reads back identically."""

import json
import tarfile

import pytest

from .release_fixture import FIXTURE_DIRECTORY, compute_response_digest, run_cluster


@pytest.mark.parametrize("path", sorted(FIXTURE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def test_stored_responses_are_unchanged(path, gridse_binary, run_gridse, tmp_path):
    with tarfile.open(path) as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "responses.json").read_text())
    with run_cluster(gridse_binary, tmp_path) as cluster:
        assert [[*request, compute_response_digest(cluster, *request)] for *request, _ in expected] == expected
    run_gridse("backup", "verify", tmp_path / "backup")
