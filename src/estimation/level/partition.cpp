#include "estimation/level/partition.h"

#include <ranges>

namespace gridse::estimation {
namespace {

// Removes leaves until only the trunk remains.
class PartitionBuilder {
 public:
  PartitionBuilder(const Problem& problem, Partition& partition)
      : problem_(&problem),
        items_(problem.measurements.items),
        partition_(&partition),
        buses_(problem.bus_ids.size()),
        measurements_(items_.size()) {}

  void build_partition(UnmeasuredInjections unmeasured) {
    if (problem_->children.empty()) {
      count_measurements(unmeasured);
      find_laterals();
    }
    list_trunk_buses();
    list_measurements();
    for (LateralBus& lateral : partition_->lateral_buses) {
      lateral.parent_node = measurements_[buses_[lateral.bus].foreign_sum].node;
    }
  }

 private:
  struct BusState {
    // Of the remaining injections at this bus, and of those at other buses that depend on it. A sum of
    // indices names the measurement if the count is 1.
    Index own_count = 0;
    Index own_sum = 0;
    Index foreign_count = 0;
    Index foreign_sum = 0;
    bool stays_in_trunk = false;
    bool is_lateral = false;
  };
  struct MeasurementEntry {
    Index lateral_term_count = 0;
    Index node = 0;
  };

  void count_measurements(UnmeasuredInjections unmeasured) {
    for (Index index = 0; index < items_.size(); ++index) {
      const auto terms = problem_->measurements.get_terms(items_[index]);
      BusState& own = buses_[terms[0].bus];
      const bool fits = is_lateral_measurement(items_[index]) &&
                        (unmeasured == UnmeasuredInjections::kInLaterals || !items_[index].is_unmeasured_injection());
      own.stays_in_trunk = own.stays_in_trunk || !fits;
      if (fits && !items_[index].is_injection()) continue;
      ++own.own_count;
      own.own_sum += index;
      for (const Term& term : terms.subspan(1)) {
        ++buses_[term.bus].foreign_count;
        buses_[term.bus].foreign_sum += index;
      }
    }
  }

  void find_laterals() {
    std::vector<LateralBus>& laterals = partition_->lateral_buses;
    laterals.reserve(buses_.size());
    // Breadth first, so that consecutive buses are independent and the CPU overlaps their arithmetic.
    for (Index bus = 0; bus < buses_.size(); ++bus) append_if_leaf(bus);
    for (std::size_t next = 0; next < laterals.size();) {
      const LateralBus lateral = laterals[next++];
      --buses_[lateral.parent_bus].foreign_count;
      buses_[lateral.parent_bus].foreign_sum -= lateral.injection;
      ++measurements_[buses_[lateral.bus].foreign_sum].lateral_term_count;
      append_if_leaf(lateral.parent_bus);
    }
  }

  void append_if_leaf(Index bus) {
    BusState& state = buses_[bus];
    if (state.foreign_count != 1 || state.own_count != 1 || state.stays_in_trunk || problem_->is_border[bus]) return;
    const auto terms = problem_->measurements.get_terms(items_[state.own_sum]);
    if (terms.size() != measurements_[state.own_sum].lateral_term_count + 2) return;
    const Measurement& parent_item = items_[state.foreign_sum];
    if (!parent_item.is_injection()) return;
    const auto parent_terms = problem_->measurements.get_terms(parent_item);
    const auto parent = std::ranges::find(terms, parent_terms[0].bus, &Term::bus);
    if (parent == terms.end() || buses_[parent->bus].is_lateral || parent->admittance == Complex()) return;

    Complex shunt;
    for (const Term& term : terms) shunt += term.admittance;
    state.is_lateral = true;
    measurements_[state.own_sum].node = partition_->lateral_buses.size();
    partition_->lateral_buses.push_back(
        {.bus = bus,
         .parent_bus = parent->bus,
         .injection = state.own_sum,
         .shunt = shunt,
         .admittance = parent->admittance,
         .parent_admittance = std::ranges::find(parent_terms, bus, &Term::bus)->admittance});
  }

  void list_trunk_buses() {
    std::vector<Index>& indices = partition_->trunk_indices;
    indices.resize(buses_.size());
    partition_->trunk_buses.reserve(buses_.size() - partition_->lateral_buses.size());
    for (Index bus = 0; bus < buses_.size(); ++bus) {
      if (buses_[bus].is_lateral) continue;
      indices[bus] = partition_->trunk_buses.size();
      partition_->trunk_buses.push_back(bus);
      if (problem_->is_border[bus]) partition_->border.push_back(bus);
    }
    for (const LateralBus& lateral : std::views::reverse(partition_->lateral_buses)) {
      indices[lateral.bus] = indices[lateral.parent_bus];
    }
  }

  void list_measurements() {
    std::vector<VoltageReading>& voltages = partition_->voltages;
    std::vector<Index> flows;
    flows.reserve(items_.size());
    voltages.reserve(std::ranges::count(items_, 1, &Measurement::get_row_count));
    for (Index index = 0; index < items_.size(); ++index) {
      const Index bus = items_[index].bus;
      if (items_[index].get_row_count() == 1) {
        const Index unknown = (kUnknownsPerBus * bus) + (items_[index].kind == MeasurementKind::kMagnitude ? 0 : 1);
        voltages.push_back({index, unknown});
      } else if (items_[index].is_injection() ? !buses_[bus].is_lateral : !append_if_lateral_flow(index)) {
        flows.push_back(index);
      }
    }
    partition_->trunk_measurements.reserve(flows.size());
    partition_->trunk_terms.reserve(3 * flows.size());
    for (const Index index : flows) {
      if (measurements_[index].lateral_term_count == 0) append_trunk_measurement(index);
    }
    for (const Index index : flows) {
      if (measurements_[index].lateral_term_count == 0) continue;
      measurements_[index].node = partition_->lateral_buses.size() + partition_->junction_count++;
      append_trunk_measurement(index);
    }
  }

  bool append_if_lateral_flow(Index index) {
    const auto terms = problem_->measurements.get_terms(items_[index]);
    std::optional<Index> child;
    for (const Term& term : terms) {
      if (!buses_[term.bus].is_lateral) continue;
      const Index node = measurements_[buses_[term.bus].own_sum].node;
      child = std::min(node, child.value_or(node));
    }
    if (child) partition_->lateral_flows.push_back({index, *child, {terms[0], terms[1]}});
    return child.has_value();
  }

  void append_trunk_measurement(Index index) {
    std::vector<Term>& terms = partition_->trunk_terms;
    const auto first = static_cast<Index>(terms.size());
    for (const Term& term : problem_->measurements.get_terms(items_[index])) {
      if (buses_[term.bus].is_lateral) {
        terms[first].add_coefficients(term);
      } else {
        terms.push_back(term);
      }
    }
    partition_->trunk_measurements.push_back({index, first, static_cast<Index>(terms.size() - first)});
  }

  const Problem* problem_;
  std::span<const Measurement> items_;
  Partition* partition_;
  std::vector<BusState> buses_;
  std::vector<MeasurementEntry> measurements_;
};

}  // namespace

Partition::Partition(const Problem& problem, UnmeasuredInjections unmeasured) {
  PartitionBuilder(problem, *this).build_partition(unmeasured);
}

SparsityPattern Partition::build_pattern(const Problem& problem) const {
  SparsityPattern pattern{.bus_count = static_cast<Index>(trunk_buses.size())};
  const auto append_block = [&](const auto& entries, auto get_bus) {
    for (const auto& entry : entries) pattern.block_buses.append_index(trunk_indices[std::invoke(get_bus, entry)]);
    pattern.block_buses.finish_list();
  };
  for (const Index bus : trunk_buses) append_block(std::array{bus}, std::identity());
  for (const TrunkMeasurement& entry : trunk_measurements) append_block(get_terms(entry), &Term::bus);
  for (const ChildFactor& child : problem.children) append_block(child.buses, std::identity());
  for (const Index bus : border) pattern.border.push_back(trunk_indices[bus]);
  return pattern;
}

}  // namespace gridse::estimation
