#include "synthetic/generator/model_errors.h"

#include <algorithm>

#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

// The values at severity 1. Those of lines are parameters of lognormal distributions.
constexpr double kLineLengthSigma = 0.1;
constexpr double kConductorSigma = 0.05;
constexpr double kThermalResistanceIncrease = 0.06;
constexpr double kTransformerImpedanceTolerance = 0.1;
constexpr double kTransformerRatioTolerance = 0.005;
constexpr double kWrongTapProbability = 0.03;

constexpr std::size_t kNodesPerCapacitor = 4000;
constexpr double kCapacitorRatingVar = 900e3;

void scale_impedance(double resistance_factor, double reactance_factor, grid::Line& line) {
  line.r1 *= resistance_factor;
  line.x1 *= reactance_factor;
  if (line.r0) *line.r0 *= resistance_factor;
  if (line.x0) *line.x0 *= reactance_factor;
}

void scale_impedance(double resistance_factor, double reactance_factor, grid::AsymLine& line) {
  for (std::size_t entry = 0; entry < line.r.size(); ++entry) {
    if (line.r[entry]) *line.r[entry] *= resistance_factor;
    if (line.x[entry]) *line.x[entry] *= reactance_factor;
  }
}

template <typename Line>
void perturb_lines(double severity, std::uint64_t seed, std::vector<Line>& lines) {
  for (Line& line : lines) {
    Random random(seed, RandomPurpose::kTolerances, 0, line.id);
    const double length_factor = random.draw_lognormal(1, severity * kLineLengthSigma);
    const double thermal_factor = compute_exp(severity * kThermalResistanceIncrease);
    const double resistance_factor = random.draw_lognormal(length_factor * thermal_factor, severity * kConductorSigma);
    scale_impedance(resistance_factor, random.draw_lognormal(length_factor, severity * kConductorSigma), line);
  }
}

template <typename Transformer>
void perturb_transformer(double severity, Random random, Transformer& transformer) {
  const auto draw_factor = [&](double tolerance) { return 1 + severity * random.draw_uniform(-tolerance, tolerance); };
  const double impedance_factor = draw_factor(kTransformerImpedanceTolerance);
  const double loss_factor = draw_factor(kTransformerImpedanceTolerance);
  const double ratio_factor = draw_factor(kTransformerRatioTolerance);
  if constexpr (requires { transformer.pairs; }) {
    for (grid::WindingPair& pair : transformer.pairs) {
      pair.uk *= impedance_factor;
      pair.pk *= loss_factor;
    }
    transformer.sides[0].u /= ratio_factor;
  } else {
    transformer.uk *= impedance_factor;
    transformer.pk *= loss_factor;
    transformer.u2 *= ratio_factor;
  }
}

}  // namespace

void add_feeder_capacitors(std::uint64_t seed, GridBuilder& builder) {
  Random random(seed, RandomPurpose::kCapacitors);
  grid::Network& network = builder.get_network();
  std::vector<Id> candidate_ids;
  for (Index node = 0; node < network.nodes.size(); ++node) {
    if (builder.get_sites()[node].feeder && network.nodes[node].u_rated == kMediumVoltage) {
      candidate_ids.push_back(network.nodes[node].id);
    }
  }
  for (std::size_t count = std::max<std::size_t>(1, network.nodes.size() / kNodesPerCapacitor); count > 0; --count) {
    network.shunts.push_back({.id = builder.allocate_id(),
                              .node = candidate_ids[random.draw_index(candidate_ids.size())],
                              .status = false,
                              .b1 = kCapacitorRatingVar / (kMediumVoltage * kMediumVoltage)});
  }
}

grid::Network copy_equipment(const grid::Network& network) {
  return {.nodes = network.nodes,
          .lines = network.lines,
          .links = network.links,
          .generic_branches = network.generic_branches,
          .transformers = network.transformers,
          .three_winding_transformers = network.three_winding_transformers,
          .shunts = network.shunts,
          .sources = network.sources,
          .sym_loads = network.sym_loads,
          .asym_loads = network.asym_loads,
          .sym_generators = network.sym_generators,
          .asym_generators = network.asym_generators,
          .asym_lines = network.asym_lines,
          .frequency_hz = network.frequency_hz,
          .is_three_phase = network.is_three_phase,
          .wirings = network.wirings};
}

TrueEquipment draw_true_equipment(const grid::Network& model, const Conditions& conditions, std::uint64_t seed) {
  TrueEquipment equipment{.network = copy_equipment(model)};
  perturb_lines(conditions.get_severity(Effect::kLines), seed, equipment.network.lines);
  perturb_lines(conditions.get_severity(Effect::kLines), seed, equipment.network.asym_lines);
  for (grid::ThreeWindingTransformer& transformer : equipment.network.three_winding_transformers) {
    perturb_transformer(conditions.get_severity(Effect::kTransformers),
                        Random(seed, RandomPurpose::kTolerances, 0, transformer.id), transformer);
  }
  for (grid::Transformer& transformer : equipment.network.transformers) {
    Random random(seed, RandomPurpose::kWrongTap, 0, transformer.id);
    if (transformer.u2 < kMaxLowVoltage && transformer.tap_min != transformer.tap_max &&
        random.draw_bernoulli(kWrongTapProbability * conditions.get_severity(Effect::kTaps))) {
      // Unlike an offset of tap_pos, this persists when a topology change sets tap_pos.
      transformer.tap_nom += static_cast<int>(random.draw_sign());
      equipment.wrong_element_ids.push_back(transformer.id);
    }
    perturb_transformer(conditions.get_severity(Effect::kTransformers),
                        Random(seed, RandomPurpose::kTolerances, 0, transformer.id), transformer);
  }
  for (grid::Shunt& shunt : equipment.network.shunts) {
    if (conditions.has_effect(Effect::kCapacitors) && !std::exchange(shunt.status, true))
      equipment.wrong_element_ids.push_back(shunt.id);
  }
  return equipment;
}

}  // namespace gridse::synthetic
