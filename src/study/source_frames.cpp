#include "study/source_frames.h"

#include <fmt/format.h>

namespace gridse::study {
namespace {

using power_flow::Circuit;

// That of all islands with a phasor. Any other island has its own.
constexpr Index kPhasorFrame = power_flow::kGroundIndex;
// That of the sources that only the update connects.
constexpr Index kModelFrame = kPhasorFrame - 1;

struct ConnectedSource {
  Index index = 0;
  Index island = 0;  // after the change
  Index frame = 0;
  double angle_offset = 0;  // the estimated angle minus u_ref_angle
};

Index get_conductor(const Circuit& circuit, Index source) {
  return circuit.ports[circuit.get_range({grid::Component::kSource, source}).first_port].conductors[0];
}

std::vector<ConnectedSource> list_connected_sources(const BaseCase& base, const Circuit& circuit) {
  const std::vector<Index> base_islands = find_islands(base.circuit);
  const std::vector<Index> islands = find_islands(circuit);
  std::vector<bool> has_phasor(base_islands.size());
  for (const Index node : base.phasor_nodes) {
    for (const Index island : std::span(base_islands).subspan(node * circuit.phase_count, circuit.phase_count)) {
      has_phasor[island] = true;
    }
  }
  std::vector<ConnectedSource> sources;
  for (Index index = 0; index < circuit.source_voltages.size(); ++index) {
    const Index conductor = get_conductor(circuit, index);
    if (conductor == power_flow::kGroundIndex) continue;
    ConnectedSource& source = sources.emplace_back(ConnectedSource{index, islands[conductor], kModelFrame});
    if (!base.network.sources[index].status) continue;
    source.frame = has_phasor[base_islands[conductor]] ? kPhasorFrame : base_islands[conductor];
    source.angle_offset = std::arg(base.circuit.source_voltages[index][0] / circuit.source_voltages[index][0]);
  }
  return sources;
}

}  // namespace

std::vector<std::string> set_source_voltages(const BaseCase& base, Circuit& circuit) {
  std::vector<ConnectedSource> sources = list_connected_sources(base, circuit);
  // An island keeps the frame of its first source in this order.
  std::ranges::stable_sort(sources, {}, [](const ConnectedSource& source) {
    return std::pair(source.frame == kModelFrame, source.frame != kPhasorFrame);
  });
  std::map<Index, const ConnectedSource*> references;    // by island
  std::map<std::pair<Index, Index>, Complex> rotations;  // by island and frame
  std::vector<std::string> assumptions;
  for (const ConnectedSource& source : sources) {
    const ConnectedSource& reference = *references.try_emplace(source.island, &source).first->second;
    const auto [rotation, is_new] = rotations.try_emplace(
        {source.island, source.frame}, std::polar(1.0, reference.angle_offset - source.angle_offset));
    if (is_new && source.frame != reference.frame) {
      assumptions.push_back(fmt::format(
          "No phasors give the angle between sources {} and {}, so it is that of their u_ref_angle. The flow between "
          "them depends on it.",
          base.network.sources[reference.index].id, base.network.sources[source.index].id));
    }
    auto& voltages = circuit.source_voltages[source.index];
    if (source.frame != kModelFrame) voltages = base.circuit.source_voltages[source.index];
    for (Complex& voltage : voltages) voltage *= rotation->second;
  }
  return assumptions;
}

}  // namespace gridse::study
