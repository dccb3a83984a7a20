"""Options, parallel execution and reporting that the accuracy benchmarks share."""

import argparse
import math
import multiprocessing
import os
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn, TypeVar

from gridse_check.case import Case

Result = TypeVar("Result")
Options = argparse.Namespace

# Among 10 million Gaussian values, an error of this many sigmas has a probability below 1e-4.
OUTLIER_THRESHOLD = 7


class Metric(NamedTuple):
    """A measured value, and the range that it must lie in."""

    name: str
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf

    @property
    def is_met(self) -> bool:
        return self.minimum <= self.value <= self.maximum

    def __str__(self) -> str:
        limits = [
            f"{sign} {limit:g}" for sign, limit in ((">=", self.minimum), ("<=", self.maximum)) if math.isfinite(limit)
        ]
        verdict = f"  {'ok' if self.is_met else 'FAILED'} ({', '.join(limits)})" if limits else ""
        return f"{self.name:<72}{self.value:>12{',' if isinstance(self.value, int) else '.5g'}}{verdict}"


def create_parser(description: str, seed_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    executable = Path(__file__).resolve().parents[2] / "build/release/gridse"
    parser.add_argument("--gridse", type=Path, default=executable, help="the executable under test")
    parser.add_argument("--first-seed", type=int, default=1, help="seed of the first network")
    parser.add_argument("--networks", type=int, default=seed_count, help="number of networks, with consecutive seeds")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="number of processes")
    parser.add_argument("--save-failures", type=Path, metavar="DIRECTORY", help="keep the files of each failing case")
    return parser


def create_preset_parser(description: str, seed_count: int, snapshot_count: int) -> argparse.ArgumentParser:
    parser = create_parser(description, seed_count)
    parser.add_argument("--scale", type=float, default=1, help="network size relative to 40,000 buses")
    parser.add_argument("--snapshots", type=int, default=snapshot_count, help="snapshots per network")
    return parser


@contextmanager
def create_case(options: Options) -> Iterator[Case]:
    with tempfile.TemporaryDirectory(prefix="gridse-accuracy-") as directory:
        yield Case(options.gridse, Path(directory))


@contextmanager
def generate_case(options: Options, seed: int, *generator_options: str) -> Iterator[Case]:
    with create_case(options) as case:
        case.generate_files(
            f"--seed={seed}", f"--scale={options.scale}", f"--snapshots={options.snapshots}", *generator_options
        )
        yield case


def report_failure(options: Options, case: Case, name: str, message: str) -> None:
    print(f"{name}: {message}", file=sys.stderr, flush=True)
    if options.save_failures:
        case.save_files(options.save_failures / name)


def map_seeds(function: Callable[[Options, int], Result], options: Options) -> list[Result]:
    """Calls `function` for each seed, in parallel processes of one thread each."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    seeds = range(options.first_seed, options.first_seed + options.networks)
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as executor:
        return list(executor.map(partial(function, options), seeds))


def sum_counters(counters: Iterable[Counter[str]]) -> Counter[str]:
    return sum(counters, Counter())


def report_and_exit(metrics: Iterable[Metric]) -> NoReturn:
    """Prints each metric as it arrives, and exits with 1 if any is outside its range."""
    exit_status = 0
    for metric in metrics:
        print(metric, flush=True)
        exit_status |= not metric.is_met
    sys.exit(exit_status)
