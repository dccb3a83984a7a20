"""The relative errors that the priors of a feeder share (src/estimation/README.md#priors).

The estimator solves for them. Here they are correlated errors of the rows.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable
from typing import NamedTuple

from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.network import Network
from gridse_check.reference.priors import SECTION_LEVEL_SIGMA, Prior, ReadingsBySensor, label_sections
from gridse_check.reference.weights import LOAD_FACTOR_LEGS, Weights

MIN_PRIOR_SHARE = 0.2


class FactorTerm(NamedTuple):
    """A power is higher by `base` times the factor `key`, whose two components have `variances`.

    If the factor is no unknown, the row's variance is higher by `independent_variance` instead.
    """

    key: Hashable
    base: complex
    variances: tuple[float, float]
    independent_variance: float = 0

    def list_effects(self, *, is_imaginary: bool) -> list[tuple[Hashable, float]]:
        """Returns the effect of each component of the factor on one component of the power."""
        effects = (self.base * math.sqrt(self.variances[0]), 1j * self.base * math.sqrt(self.variances[1]))
        return [((self.key, part), item.imag if is_imaginary else item.real) for part, item in enumerate(effects)]


class _Member(NamedTuple):
    appliance_id: int
    base: complex
    sigma: float
    section: int
    is_pseudo: bool


def _compute_terms(key: Hashable, members: list[_Member]) -> dict[int, FactorTerm]:
    section_sizes, group_sizes = defaultdict[int, float](float), defaultdict[tuple[int, bool], float](float)
    for member in members:
        section_sizes[member.section] += abs(member.base)
        group_sizes[member.section, member.is_pseudo] += abs(member.base)
    size = sum(section_sizes.values())
    variance = sum(abs(member.base) * member.sigma**2 for member in members) / size

    def compute_term(member: _Member) -> FactorTerm:
        section_variance = min(SECTION_LEVEL_SIGMA, member.sigma) ** 2 * (1 - section_sizes[member.section] / size)
        product = abs(member.base) * group_sizes[member.section, member.is_pseudo]
        return FactorTerm(key, member.base, (variance, variance), (member.sigma**2 - section_variance) * product)

    return {member.appliance_id: compute_term(member) for member in members}


def compute_factor_terms(
    network: Network, model: ErrorModel, readings: defaultdict[int, ReadingsBySensor], priors: list[Prior]
) -> dict[int, FactorTerm]:
    """Returns them by appliance ID. `readings` is by appliance ID, and `priors` has one entry per appliance."""
    sections, groups, appliance_counts = label_sections(network, model), defaultdict(list), Counter[int | None]()
    for appliance, prior in zip(network.appliances, priors, strict=True):
        if appliance.is_source or not network.is_energized[appliance.bus]:
            continue
        feeder_id, delivered = model.feeder_by_node.get(appliance.node), readings[appliance.id]
        appliance_counts[feeder_id] += 1
        if not delivered and prior.common_error:
            base, sigma = prior.base, prior.common_error
        elif delivered and model.origins.get(next(iter(delivered))) == "pseudo":
            base = next(iter(delivered.values())).value
            sigma = model.tolerances.common_generation if appliance.sign > 0 else model.tolerances.common_load
        else:
            continue
        if base:
            member = _Member(appliance.id, base, sigma, sections[appliance.bus], bool(delivered))
            groups[feeder_id, LOAD_FACTOR_LEGS[appliance.sign > 0]].append(member)
    return {
        appliance_id: term
        for key, members in groups.items()
        if len(members) > MIN_PRIOR_SHARE * appliance_counts[key[0]]
        for appliance_id, term in _compute_terms(key, members).items()
    }


def find_listed_term(weights: Weights, element_id: int, feeder_id: int | None) -> FactorTerm | None:
    for leg in LOAD_FACTOR_LEGS:
        if weight := weights.get((element_id, leg)):
            real, imaginary = weight.reading
            return FactorTerm((feeder_id, leg), weight.reading.value, (real.variance, imaginary.variance))
    return None
