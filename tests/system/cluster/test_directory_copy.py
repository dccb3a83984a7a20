"""A copy of a directory of `gridse up` uses its own data."""

import re
import shlex
import shutil

import pytest

from .harness import wait_until


def write_absolute_paths(directory):
    """Do what resuming with an option did up to release 0.2.0."""
    path = directory / "cluster.toml"
    path.write_text(re.sub(r"(?m)^(data_directory|network) = '", rf"\g<0>{directory}/", path.read_text()))


def assert_start_is_refused(run_gridse, directory, owner):
    # The mismatch of --period-ms ends the command if it has accepted the data_directory.
    process = run_gridse("up", "--data-dir", directory, "--period-ms", 123, check=False)
    assert f"belongs to {owner}," in process.stderr
    assert process.returncode == 2


def adopt_after_refusal(run_gridse, directory):
    """Run the command that the refusal prints."""
    process = run_gridse("up", "--data-dir", directory, "--period-ms", 123, check=False)
    assert (process.returncode, "has no owner" in process.stderr) == (2, True), process.stderr
    run_gridse(*shlex.split(process.stderr.partition("run: gridse ")[2]))


def delete_prefix_after_refusal(run_gridse, directory, owner):
    assert_start_is_refused(run_gridse, directory, owner)
    path = directory / "cluster.toml"
    path.write_text(path.read_text().replace(f"{owner}/", ""))


def assert_runs_on_own_data(start_cluster, directory, other_directory):
    def read_other_files():
        return {path: path.stat().st_ctime_ns for path in other_directory.glob("data/**/*")}

    expected = read_other_files()
    assert expected
    assert not list(directory.glob("data/store-*/blobs-v3/[1-9]*.blobs"))
    cluster = start_cluster(name=directory.name)
    with cluster.start_replay():
        cluster.wait_for_first_estimate()
    cluster.stop_process()
    assert list(directory.glob("data/store-*/blobs-v3/[1-9]*.blobs"))
    assert read_other_files() == expected


@pytest.mark.parametrize("has_absolute_paths", [False, True])
def test_copy_does_not_expire_the_original(start_cluster, tmp_path, has_absolute_paths):
    start_cluster("--workers", 2, "--period-ms", 1000).stop_process()
    original = start_cluster("--retention", "90d")
    with original.start_replay():
        original.wait_for_first_estimate()
    expected = original.read_estimate("latest")
    original.stop_process()
    if has_absolute_paths:
        write_absolute_paths(original.directory)
    shutil.copytree(original.directory, tmp_path / "copy")

    path = f"/v1/estimates/{expected.json()['snapshot_id']}"
    copy = start_cluster("--retention", "1s", name="copy")
    with copy.start_replay():
        while copy.send_request("GET", path).status_code == 200:
            copy.wait_for_next_estimate()
    assert copy.send_request("GET", path).status_code == 410
    copy.stop_process()
    assert start_cluster().send_request("GET", path).content == expected.content


def test_copy_that_has_run_on_the_original_data_is_refused(start_cluster, run_gridse, tmp_path):
    original = start_cluster("--workers", 2)
    original.stop_process()
    write_absolute_paths(original.directory)
    copy = shutil.copytree(original.directory, tmp_path / "copy")
    client_file = copy / "cluster.json"
    client_file.write_text(client_file.read_text().replace('"pid": ', '"pid": 1'))  # Every start changes these.
    assert_start_is_refused(run_gridse, copy, original.directory)
    shutil.rmtree(copy)


def test_moved_directory_ignores_a_new_cluster_at_its_old_path(start_cluster, run_gridse, tmp_path):
    moved = start_cluster("--workers", 2)
    moved.stop_process()
    write_absolute_paths(moved.directory)
    directory = moved.directory.rename(tmp_path / "moved")
    start_cluster("--workers", 2).stop_process()
    delete_prefix_after_refusal(run_gridse, directory, moved.directory)
    assert_runs_on_own_data(start_cluster, directory, moved.directory)


def test_start_without_the_data_disk_keeps_the_configuration(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    write_absolute_paths(cluster.directory)
    path = cluster.directory / "cluster.toml"
    expected = path.read_text().replace(f"'{cluster.directory}/", f"'{tmp_path}/unmounted/")
    path.write_text(expected)
    process = run_gridse("up", "--data-dir", cluster.directory, "--period-ms", 123, check=False)
    assert f"{tmp_path}/unmounted/data does not exist" in process.stderr
    assert path.read_text() == expected


def test_paths_that_were_edited_to_name_a_copy_are_kept(start_cluster, tmp_path):
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    copy = shutil.copytree(cluster.directory, tmp_path / "copy")
    write_absolute_paths(cluster.directory)
    path = cluster.directory / "cluster.toml"
    expected = path.read_text().replace(f"'{cluster.directory}/", f"'{copy}/")
    path.write_text(expected)
    start_cluster().stop_process()
    shutil.rmtree(copy)
    assert path.read_text() == expected


def test_copy_uses_its_own_data_after_the_original_was_upgraded(start_cluster, run_gridse, tmp_path):
    original = start_cluster("--workers", 2)
    original.stop_process()
    write_absolute_paths(original.directory)
    copy = shutil.copytree(original.directory, tmp_path / "copy")
    start_cluster().stop_process()
    delete_prefix_after_refusal(run_gridse, copy, original.directory)
    assert_runs_on_own_data(start_cluster, copy, original.directory)


def test_copy_uses_its_own_data_after_the_original_was_edited(start_cluster, run_gridse, tmp_path):
    original = start_cluster("--workers", 2)
    original.stop_process()
    path = original.directory / "cluster.toml"
    relative_text = path.read_text()
    write_absolute_paths(original.directory)
    copy = shutil.copytree(original.directory, tmp_path / "copy")
    path.write_text(relative_text)
    delete_prefix_after_refusal(run_gridse, copy, original.directory)
    assert_runs_on_own_data(start_cluster, copy, original.directory)


def test_paths_that_were_edited_before_the_copy_are_kept(start_cluster, tmp_path):
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    write_absolute_paths(cluster.directory)
    path, copy = cluster.directory / "cluster.toml", tmp_path / "copy"
    expected = path.read_text().replace(f"'{cluster.directory}/", f"'{copy}/")
    path.write_text(expected)
    shutil.copytree(cluster.directory, copy)
    for _ in range(2):
        start_cluster().stop_process()
    shutil.rmtree(copy)
    assert path.read_text() == expected


def test_start_without_the_data_disk_creates_no_empty_cluster(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    path, mount_point = cluster.directory / "cluster.toml", tmp_path / "disk"
    path.write_text(path.read_text().replace("data_directory = 'data'", f"data_directory = '{mount_point}'"))
    command = ("up", "--data-dir", cluster.directory, "--period-ms", 123)
    assert f"{mount_point} does not exist" in run_gridse(*command, check=False).stderr
    (mount_point / "lost+found").mkdir(parents=True)
    assert f"{mount_point} has no data" in run_gridse(*command, check=False).stderr


@pytest.mark.parametrize("are_logs_linked", [False, True])
def test_upgrade_keeps_edited_paths_that_have_been_in_use(start_cluster, run_gridse, tmp_path, are_logs_linked):
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    path, copy = cluster.directory / "cluster.toml", shutil.copytree(cluster.directory, tmp_path / "copy")
    expected = re.sub(r"(?m)^(data_directory|network) = '", rf"\g<0>{copy}/", path.read_text())
    path.write_text(expected)
    log_directory = cluster.directory / "logs"
    if are_logs_linked:
        shutil.rmtree(log_directory)
        log_directory.symlink_to(copy / "logs")
    start_cluster().stop_process()
    if not are_logs_linked:
        for log_path in log_directory.iterdir():
            log_path.write_text("")  # As logrotate's copytruncate does.
    (copy / "data/owner").unlink(missing_ok=True)  # Release 0.2.0 did not write it.
    assert_start_is_refused(run_gridse, cluster.directory, copy)
    (copy / "data/owner").write_text(f"{cluster.directory}\n")
    start_cluster().stop_process()
    assert_start_is_refused(run_gridse, copy, cluster.directory)
    shutil.rmtree(copy / "data")
    assert path.read_text() == expected


@pytest.mark.parametrize("starts_original", [True, False])
def test_copy_uses_its_own_data_after_a_rollback_and_a_second_upgrade(
    start_cluster, run_gridse, tmp_path, starts_original
):
    original = start_cluster("--workers", 2)
    original.stop_process()
    write_absolute_paths(original.directory)
    path = original.directory / "cluster.toml"
    saved_text = path.read_text()
    start_cluster().stop_process()
    path.write_text(saved_text)
    if starts_original:
        start_cluster().stop_process()
    copy = shutil.copytree(original.directory, tmp_path / "copy")
    start_cluster(name="copy")
    assert "data_directory = 'data'" in (copy / "cluster.toml").read_text()


DISK_LAYOUTS = [
    ("data", False),
    ("data", True),
    ("data/store-1", True),
    ("data/store-1/blobs-v3", True),
    ("data/consensus-1/etcd-v2", True),
]


def move_to_disk(directory, relative_path, is_linked):
    disk = (directory / relative_path).rename(directory.with_name("the site's disk" if is_linked else "disk"))
    if is_linked:
        (directory / relative_path).symlink_to(disk)
    else:
        path = directory / "cluster.toml"
        path.write_text(path.read_text().replace("'data", f"'{disk}"))
    return disk


@pytest.mark.parametrize(("relative_path", "is_linked"), DISK_LAYOUTS)
def test_data_on_another_disk_follows_a_move_but_not_a_copy(
    start_cluster, run_gridse, tmp_path, relative_path, is_linked
):
    original = start_cluster("--workers", 2)
    original.stop_process()
    disk = move_to_disk(original.directory, relative_path, is_linked)
    adopt_after_refusal(run_gridse, original.directory)
    start_cluster().stop_process()
    copy = shutil.copytree(original.directory, tmp_path / "copy", symlinks=True)
    original.directory.rename(tmp_path / "moved")
    assert_start_is_refused(run_gridse, copy, original.directory)
    start_cluster(name="moved").stop_process()
    shutil.rmtree(disk)


def test_new_directory_leaves_the_linked_data_of_another_unchanged(run_gridse, network_file, base_port, tmp_path):
    disk, directory = tmp_path / "disk", tmp_path / "new"
    for path in (disk, directory):
        path.mkdir()
    (disk / "owner").write_text(f"{tmp_path}/original\n")
    (directory / "data").symlink_to(disk)
    # The invalid telemetry file ends the command if it has accepted the data.
    options = ("--network", network_file, "--base-port", base_port, "--telemetry", network_file)
    assert f"belongs to {tmp_path}/original," in run_gridse("up", "--data-dir", directory, *options, check=False).stderr
    assert [path.name for path in disk.iterdir()] == ["owner"]


@pytest.mark.parametrize(("relative_path", "is_linked"), DISK_LAYOUTS)
def test_data_without_an_owner_is_refused_whatever_the_age_of_the_copy(
    start_cluster, run_gridse, tmp_path, relative_path, is_linked
):
    older_copy = tmp_path / "older"
    older_copy.mkdir()
    original = start_cluster("--workers", 2)
    original.stop_process()
    disk = move_to_disk(original.directory, relative_path, is_linked)
    for copy in (older_copy, tmp_path / "newer"):
        shutil.copytree(original.directory, copy, symlinks=True, dirs_exist_ok=True)
        assert "has no owner" in run_gridse("up", "--data-dir", copy, "--period-ms", 123, check=False).stderr
    assert not (disk / "owner").exists()
    adopt_after_refusal(run_gridse, older_copy)
    start_cluster(name="older").stop_process()
    assert_start_is_refused(run_gridse, original.directory, older_copy)
    shutil.rmtree(disk)


def test_new_directory_refuses_linked_data_without_an_owner(run_gridse, network_file, base_port, tmp_path):
    disk, directory = tmp_path / "disk", tmp_path / "new"
    for path in (disk, directory):
        path.mkdir()
    (disk / "network.json").write_text("{}")
    (directory / "data").symlink_to(disk)
    options = ("--network", network_file, "--base-port", base_port, "--telemetry", network_file)
    assert "has no owner" in run_gridse("up", "--data-dir", directory, *options, check=False).stderr
    assert (disk / "network.json").read_text() == "{}"


@pytest.fixture
def linked_store(start_cluster, run_gridse, tmp_path):
    """The directory of a stopped cluster, and the disk of its store-1, which it owns."""
    cluster = start_cluster("--workers", 2)
    cluster.stop_process()
    disk = (cluster.directory / "data/store-1").rename(tmp_path / "disk")
    (cluster.directory / "data/store-1").symlink_to(disk)
    adopt_after_refusal(run_gridse, cluster.directory)
    return cluster.directory, disk


def test_corrupt_owner_file_needs_another_adoption(linked_store, start_cluster, run_gridse):
    directory, disk = linked_store
    (disk / "owner").write_bytes(bytes(100))
    adopt_after_refusal(run_gridse, directory)
    start_cluster().stop_process()
    assert (disk / "owner").read_text().startswith(f"{directory}\n")


def test_restore_onto_a_used_disk_keeps_its_owner(linked_store, start_cluster, tmp_path):
    _, disk = linked_store
    directory = tmp_path / "restored"
    (directory / "data").mkdir(parents=True)
    (directory / "data/store-1").symlink_to(disk)
    (disk / "owner").write_text(f"{directory}\n")
    cluster = start_cluster("--workers", 2, "--await-restore", name="restored")
    wait_until(lambda: list(disk.glob("other-cluster-*/cluster-id.*")), "the old data is moved")
    cluster.stop_process()
    assert (disk / "owner").read_text().startswith(f"{directory}\n")


def test_telemetry_on_a_linked_disk_follows_a_move(telemetry_site, start_cluster, tmp_path):
    site = telemetry_site
    (tmp_path / "disk").mkdir()
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster/data").symlink_to(tmp_path / "disk")
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"])
    site.cluster.stop_process()
    (tmp_path / "parent").mkdir()
    site.cluster.directory.rename(tmp_path / "parent/moved")
    site.cluster = start_cluster(name="parent/moved", network=site.directory / "network.json")
    site.wait_until_connected()
