"""The data of every release can be backed up again, and its backups restore whole."""

import json
import shutil
import tarfile

import pytest

from . import overload_fixture
from .release_fixture import FIXTURE_DIRECTORY, FIXTURE_PATHS, TIMING, check_responses, run_cluster

PATHS = sorted([*FIXTURE_PATHS, *FIXTURE_DIRECTORY.glob("overload/*.tar.xz")])


@pytest.mark.parametrize("path", PATHS, ids=lambda path: str(path.relative_to(FIXTURE_DIRECTORY)))
def test_old_continued_and_new_backups_restore_the_same_responses(path, gridse_binary, run_gridse, tmp_path):
    timing = overload_fixture.TIMING if path.parent.name == "overload" else TIMING
    with tarfile.open(path) as archive:
        archive.extractall(tmp_path)
    backups = [tmp_path / "backup", shutil.copytree(tmp_path / "backup", tmp_path / "continued"), tmp_path / "new"]
    with run_cluster(gridse_binary, tmp_path, timing=timing) as cluster:
        for backup in backups[1:]:
            run_gridse("backup", "create", backup, "--cluster", cluster.cluster_file)
    for backup in backups:
        run_gridse("backup", "verify", backup)
        directory = tmp_path / f"restored-{backup.name}"
        directory.mkdir()
        shutil.copy(backup / "network.json", directory / "input.json")
        if (settings_file := tmp_path / "settings.toml").exists():
            shutil.copy(settings_file, directory)
        with run_cluster(gridse_binary, directory, backup, timing=timing) as cluster:
            check_responses(cluster, tmp_path)
            if (alarms_file := tmp_path / "alarms.json").exists():  # The fixture of 0.1.0 has none.
                alarms = cluster.exchange_json("GET", "/v1/alarms")["alarms"]
                for alarm, expected_alarm in zip(alarms, json.loads(alarms_file.read_text()), strict=True):
                    assert {key: alarm[key] for key in expected_alarm} == expected_alarm
                assert cluster.exchange_json("GET", "/v1/alarms/log")["alarms"] == alarms
