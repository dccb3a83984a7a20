"""The estimate of a cluster with several areas, against `gridse estimate` on its exported case."""

from gridse_check.reference.dataset import read_scenarios


def test_estimate_does_not_depend_on_the_area_size(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster("--area-size=100")
    cluster.publish_snapshots(1)
    directory = tmp_path / "case"
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot=latest", "--output", directory)
    run_gridse(
        "estimate",
        directory / "input.json",
        "--updates",
        directory / "updates.json",
        "--output",
        directory / "offline.json",
    )

    live, offline = (read_scenarios(directory / name)[0] for name in ("sym_output.json", "offline.json"))

    magnitudes = ({node["id"]: node.get("u_pu") for node in output["node"]} for output in (live, offline))
    assert next(magnitudes) == next(magnitudes)
