#include "conductors/backfeed.h"

#include "common/disjoint_sets.h"

namespace gridse::conductors {
namespace {

using Coil = power_flow::SupplyTracer::Coil;

// Both keep the voltage of a de-energized conductor below about 0.05 pu: the admittance that grounds a star point over
// that of its legs, and the admittance of a phase's loads over the susceptance of its lines.
constexpr double kGroundingRatio = 20;
constexpr double kLoadingRatio = 10;

class BackfeedTracer {
 public:
  BackfeedTracer(const power_flow::SupplyTracer& tracer, const std::vector<bool>& is_energized,
                 const Connections& connections)
      : is_energized_(is_energized), ground_(is_energized.size()), sets_(ground_ + 1) {
    join_wires(tracer, connections);
    for (const std::vector<Coil>& coils : tracer.get_cores()) add_core(coils);
    for (const LegPath& leg : connections.legs)
      add_leg(std::min(leg.conductors[0], ground_), std::min(leg.conductors[1], ground_));
  }

  std::vector<bool> list_flags(const Connections& connections) {
    const std::vector<bool> is_loaded = mark_roots(loaded_conductors_);
    const std::vector<double> admittances = sum_admittances(connections.legs);
    std::vector<double> susceptances(ground_ + 1);  // by root
    for (Index conductor = 0; const float susceptance : connections.susceptances)
      susceptances[sets_.find_root(conductor++)] += susceptance;
    std::vector<bool> has_voltage(ground_ + 1);  // by root
    for (const Index conductor : connections.exposed_conductors) {
      const Index root = sets_.find_root(conductor);
      has_voltage[root] =
          !is_loaded[root] || (admittances[root] > 0 && admittances[root] < kLoadingRatio * susceptances[root]);
    }
    for (Index conductor = 0; conductor < ground_; ++conductor) {
      if (is_energized_[conductor]) has_voltage[sets_.find_root(conductor)] = true;
    }
    std::vector<bool> flags(ground_);
    for (Index conductor = 0; conductor < ground_; ++conductor)
      flags[conductor] =
          !is_energized_[conductor] && !is_grounded_[conductor] && has_voltage[sets_.find_root(conductor)];
    return flags;
  }

 private:
  std::vector<bool> mark_roots(std::span<const Index> conductors) {
    std::vector<bool> flags(ground_ + 1);
    for (const Index conductor : conductors) flags[sets_.find_root(conductor)] = true;
    return flags;
  }

  // Returns by root the sum over the legs that end there.
  std::vector<double> sum_admittances(std::span<const LegPath> legs) {
    std::vector<double> sums(ground_ + 1);
    for (const LegPath& leg : legs) {
      for (const Index conductor : leg.conductors)
        sums[sets_.find_root(std::min(conductor, ground_))] += leg.admittance;
    }
    return sums;
  }

  // A winding that energizes a neutral holds it, however weak its grounding is.
  void ground_neutrals(std::span<const LegPath> legs) {
    std::vector<LegPath> groundings;
    std::ranges::copy_if(legs, std::back_inserter(groundings), [&](const LegPath& leg) {
      const auto [first, second] = std::ranges::minmax(leg.conductors);
      return leg.is_shunt && first < ground_ && second >= ground_ && is_neutral_[first];
    });
    const std::vector<double> totals = sum_admittances(legs);
    const std::vector<double> grounding_sums = sum_admittances(groundings);
    std::vector<Index> grounded_conductors;
    for (const LegPath& leg : groundings) {
      const Index conductor = std::ranges::min(leg.conductors);
      const Index root = sets_.find_root(conductor);
      if (is_energized_[conductor] || grounding_sums[root] >= kGroundingRatio * (totals[root] - grounding_sums[root]))
        grounded_conductors.push_back(conductor);
    }
    for (const Index conductor : grounded_conductors) sets_.merge_sets(conductor, ground_);
  }

  // Sets is_neutral_ and is_grounded_.
  void join_wires(const power_flow::SupplyTracer& tracer, const Connections& connections) {
    for (const auto [first, second] : tracer.get_wires()) sets_.merge_sets(first, second);
    for (const auto [first, second] : connections.wires)
      sets_.merge_sets(std::min(first, ground_), std::min(second, ground_));
    const std::vector<bool> has_neutral = mark_roots(connections.neutrals);
    for (Index conductor = 0; conductor <= ground_; ++conductor)
      is_neutral_.push_back(has_neutral[sets_.find_root(conductor)]);
    ground_neutrals(connections.legs);
    // A wire that ends at ground has one pin.
    for (const std::vector<Coil>& coils : tracer.get_cores()) {
      if (coils.size() == 1 && coils[0].conductors.size() == 1) sets_.merge_sets(coils[0].conductors[0], ground_);
    }
    for (Index conductor = 0; conductor <= ground_; ++conductor)
      is_grounded_.push_back(sets_.find_root(conductor) == sets_.find_root(ground_));
  }

  void add_core(std::span<const Coil> coils) {
    std::optional<Index> first;
    for (const Coil& coil : coils) {
      for (const Index conductor : coil.conductors) {
        if (is_grounded_[conductor]) continue;
        sets_.merge_sets(conductor, *(first = first.value_or(conductor)));
        if (coil.phases.size() == 1) loaded_conductors_.push_back(conductor);
      }
    }
  }

  // The winding or the source that energizes a neutral holds it near 0. The star point of a load floats.
  void add_leg(Index first, Index second) {
    const auto is_held = [&](Index conductor) {
      return is_grounded_[conductor] || (is_neutral_[conductor] && is_energized_[conductor]);
    };
    if (is_held(first) || is_held(second)) {
      loaded_conductors_.insert(loaded_conductors_.end(), {first, second});
    } else {
      sets_.merge_sets(first, second);
    }
  }

  const std::vector<bool>& is_energized_;
  Index ground_;  // an extra member of the sets
  DisjointSets sets_;
  // By member.
  std::vector<bool> is_neutral_;
  std::vector<bool> is_grounded_;
  std::vector<Index> loaded_conductors_;  // those with a leg or a coil to ground
};

}  // namespace

std::vector<bool> find_backfed_conductors(const power_flow::SupplyTracer& tracer, const std::vector<bool>& is_energized,
                                          const Connections& connections) {
  return BackfeedTracer(tracer, is_energized, connections).list_flags(connections);
}

}  // namespace gridse::conductors
