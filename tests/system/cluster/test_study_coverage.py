"""The error bars and violations of studies cover the true results of random changes, with any metering."""

import json

import gridse
import pandas as pd
import pytest

from imported_models import import_model

from .study_trials import METERING, StudyTrials
from .test_studies import PERIOD_MS, publish_frame

NETWORKS = ["networks/mv-oberrhein/input.json", "opendss/123Bus/IEEE123Switches.dss"]
ROUND_COUNT = 4


@pytest.mark.parametrize("metering", METERING)
@pytest.mark.parametrize("network", NETWORKS)
def test_studies_cover_random_changes(
    run_gridse, gridse_binary, start_cluster, reference_data, tmp_path, network, metering
):
    path = reference_data / network
    if path.suffix != ".json":
        path = import_model(gridse_binary, path, tmp_path).path
    trials = StudyTrials(run_gridse, tmp_path, path, metering)
    (tmp_path / "input.json").write_text(json.dumps(trials.document))
    cluster = start_cluster("--period-ms", PERIOD_MS, network=tmp_path / "input.json")
    scores = []
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=60) as client:
        estimate = publish_frame(client, trials.frame)
        for _ in range(ROUND_COUNT):
            for kind, update in trials.generate_updates():
                if output := trials.solve_power_flow(update):
                    study = client.run_study(update, estimate.snapshot_id)
                    scores.append(trials.score_study(study, output).assign(kind=kind))

    scores = pd.concat(scores).dropna().eval("is_covered = abs(error) <= 1.96 * sigma")
    scores = scores.eval("is_missed = is_violation & ~is_listed").eval("squared_z = (error / sigma) ** 2")
    print(scores.groupby("kind").agg({"sigma": "median", "squared_z": "mean", "is_covered": ["mean", "size"]}))
    print(f"coverage {scores.is_covered.mean():.3f}, RMS {scores.squared_z.mean() ** 0.5:.2f} sigma,", end=" ")
    print(f"{scores.is_missed.sum()} of {scores.is_violation.sum()} violations missed")
    assert scores.is_covered.mean() >= 0.95
    assert scores.groupby("kind").is_covered.mean().min() >= 0.9
    assert not scores.is_missed.any()
    # Error bars of any width would pass the above.
    assert scores.squared_z.mean() > 0.1**2
