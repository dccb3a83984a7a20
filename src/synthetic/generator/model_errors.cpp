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

void perturb_line(double severity, Random random, grid::Line& line) {
  const double length_factor = random.draw_lognormal(1, severity * kLineLengthSigma);
  const double thermal_factor = compute_exp(severity * kThermalResistanceIncrease);
  line.r1 *= random.draw_lognormal(length_factor * thermal_factor, severity * kConductorSigma);
  line.x1 *= random.draw_lognormal(length_factor, severity * kConductorSigma);
}

void perturb_transformer(double severity, Random random, grid::Transformer& transformer) {
  const auto draw_factor = [&](double tolerance) { return 1 + severity * random.draw_uniform(-tolerance, tolerance); };
  transformer.uk *= draw_factor(kTransformerImpedanceTolerance);
  transformer.pk *= draw_factor(kTransformerImpedanceTolerance);
  transformer.u2 *= draw_factor(kTransformerRatioTolerance);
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

TrueEquipment draw_true_equipment(const grid::Network& model, const Conditions& conditions, std::uint64_t seed) {
  TrueEquipment equipment{.network = {.nodes = model.nodes,
                                      .lines = model.lines,
                                      .transformers = model.transformers,
                                      .shunts = model.shunts,
                                      .sources = model.sources,
                                      .sym_loads = model.sym_loads,
                                      .sym_generators = model.sym_generators}};
  for (grid::Line& line : equipment.network.lines) {
    perturb_line(conditions.get_severity(Effect::kLines), Random(seed, RandomPurpose::kTolerances, 0, line.id), line);
  }
  for (grid::Transformer& transformer : equipment.network.transformers) {
    Random random(seed, RandomPurpose::kWrongTap, 0, transformer.id);
    if (transformer.u2 == kLowVoltage &&
        random.draw_bernoulli(kWrongTapProbability * conditions.get_severity(Effect::kTaps))) {
      // Unlike an offset of tap_pos, this persists when a topology change sets tap_pos.
      transformer.tap_nom += static_cast<int>(random.draw_sign());
      equipment.wrong_element_ids.push_back(transformer.id);
    }
    perturb_transformer(conditions.get_severity(Effect::kTransformers),
                        Random(seed, RandomPurpose::kTolerances, 0, transformer.id), transformer);
  }
  for (grid::Shunt& shunt : equipment.network.shunts) {
    if (!std::exchange(shunt.status, true)) equipment.wrong_element_ids.push_back(shunt.id);
  }
  return equipment;
}

}  // namespace gridse::synthetic
