#include "estimation/level/radial_sweep.h"

#include <ranges>

namespace gridse::estimation {

namespace {

Complex compute_measured_power(const Measurement& item, Complex voltage) {
  if (item.kind == MeasurementKind::kGlobalCurrent) return voltage * std::conj(item.value);
  return item.kind == MeasurementKind::kPower ? item.value : item.value * compute_magnitude(voltage);
}

}  // namespace

std::optional<RadialSweep> RadialSweep::create_sweep(const Problem& problem) {
  if (!problem.children.empty()) return std::nullopt;
  const MeasurementSet& measurements = problem.measurements;
  std::vector<std::optional<Index>> injections(problem.bus_ids.size());
  std::vector<Index> upstream_first;
  for (Index index = 0; index < measurements.items.size(); ++index) {
    const Measurement& item = measurements.items[index];
    if (item.path_impedance == 0 && item.kind != MeasurementKind::kZeroInjection) continue;
    injections[item.bus] = index;
    upstream_first.push_back(index);
  }
  std::ranges::stable_sort(upstream_first, {}, [&](Index index) { return measurements.items[index].path_impedance; });

  // A tree's root is a bus without an injection.
  RadialSweep sweep;
  std::vector<bool> is_visited(injections.size());
  for (const Index index : upstream_first) {
    const auto terms = measurements.get_terms(measurements.items[index]);
    const auto root = std::ranges::find_if(terms, [&](const Term& term) { return !injections[term.bus]; });
    if (is_visited[terms[0].bus] || root == terms.end()) continue;
    if (!sweep.add_subtree(problem, injections, {terms[0].bus, root->bus, index}, is_visited)) return std::nullopt;
  }
  const auto is_reached = [&](Index index) { return static_cast<bool>(is_visited[measurements.items[index].bus]); };
  if (!std::ranges::all_of(upstream_first, is_reached)) return std::nullopt;
  sweep.factorize_admittances(problem);
  sweep.find_through_flows(problem);
  return sweep;
}

// Leaves the admittances Y(bus, bus) in `impedance`, Y(bus, parent) in `voltage_ratio` and Y(parent, bus) in
// `current_ratio`.
bool RadialSweep::add_subtree(const Problem& problem, std::span<const std::optional<Index>> injections, Node root,
                              std::vector<bool>& is_visited) {
  is_visited[root.bus] = is_visited[root.parent] = true;
  nodes_.push_back(root);
  for (std::size_t next = nodes_.size() - 1; next < nodes_.size(); ++next) {
    const std::optional<Index> injection = nodes_[next].injection;
    if (!injection) continue;
    const auto terms = problem.measurements.get_terms(problem.measurements.items[*injection]);
    nodes_[next].impedance = terms[0].admittance;
    for (const Term& term : terms.subspan(1)) {
      if (term.bus == nodes_[next].parent) {
        nodes_[next].voltage_ratio = term.admittance;
        continue;
      }
      if (is_visited[term.bus]) return false;
      is_visited[term.bus] = true;
      nodes_.push_back({.bus = term.bus,
                        .parent = terms[0].bus,
                        .injection = injections[term.bus],
                        .current_ratio = term.admittance});
    }
  }
  return true;
}

void RadialSweep::factorize_admittances(const Problem& problem) {
  std::vector<Complex> subtree_admittances(problem.bus_ids.size());
  for (Node& node : std::views::reverse(nodes_)) {
    if (node.injection) {
      node.impedance = 1.0 / (node.impedance + subtree_admittances[node.bus]);
      node.voltage_ratio *= -node.impedance;
    } else {
      node.voltage_ratio = problem.voltages[node.bus] / problem.voltages[node.parent];
      if (node.current_ratio != Complex()) node.impedance = -1.0 / node.current_ratio;
    }
    subtree_admittances[node.parent] += node.current_ratio * node.voltage_ratio;
    node.current_ratio *= -node.impedance;
  }
}

void RadialSweep::find_through_flows(const Problem& problem) {
  std::vector<std::optional<Index>> bus_nodes(problem.bus_ids.size());
  for (Index node = 0; node < nodes_.size(); ++node) bus_nodes[nodes_[node].bus] = node;
  std::vector<std::optional<Index>> flows(nodes_.size());
  for (Index index = 0; const Measurement& item : problem.measurements.items) {
    if (!item.is_injection() && item.term_count == 2) {
      const auto node = std::max(bus_nodes[item.bus], bus_nodes[problem.measurements.get_terms(item)[1].bus]);
      if (node && !flows[*node]) flows[*node] = index;
    }
    ++index;
  }
  std::vector<std::optional<Index>> sinks(problem.bus_ids.size());
  for (Index node = nodes_.size(); node-- > 0;) {
    const std::optional<Index> sink = nodes_[node].injection ? sinks[nodes_[node].bus] : node;
    const std::optional<Index> flow = flows[node];
    if (sink && flow) through_flows_.push_back({node, *flow, *sink});
    if (sink && !flow) sinks[nodes_[node].parent] = sink;
  }
}

ScratchVector<Complex> RadialSweep::compute_sink_currents(const Problem& problem) const {
  const std::vector<Measurement>& items = problem.measurements.items;
  ScratchVector<Complex> currents(problem.voltages.size());
  if (through_flows_.empty() || std::ranges::any_of(items, &Measurement::is_unmeasured_injection)) return currents;
  ScratchVector<Complex> subtree_powers(currents.size());
  for (auto flow = through_flows_.begin(); const Node& node : std::views::reverse(nodes_)) {
    Complex& power = subtree_powers[node.bus];
    if (node.injection && items[*node.injection].is_active()) power += items[*node.injection].value;
    if (&node == &nodes_[flow->node]) {
      if (const Measurement& item = items[flow->measurement]; item.is_active() && !item.has_missing_row()) {
        const Complex measured =
            compute_measured_power(item, problem.voltages[item.bus]) * (item.bus == node.bus ? 1.0 : -1.0);
        const Node& sink = nodes_[flow->sink_node];
        currents[sink.bus] = std::conj((measured - power) / problem.voltages[sink.parent]);
        power = measured;
      }
      if (++flow == through_flows_.end()) break;
    }
    subtree_powers[node.parent] += power;
  }
  return currents;
}

std::vector<Complex> RadialSweep::compute_voltages(const Problem& problem) const {
  prefetch_arrays(nodes_);
  std::vector<Complex> voltages = problem.voltages;
  ScratchVector<Complex> currents = compute_sink_currents(problem);
  for (const Node& node : std::views::reverse(nodes_)) {
    if (node.injection && problem.measurements.items[*node.injection].is_active()) {
      currents[node.bus] += std::conj(problem.measurements.items[*node.injection].value / voltages[node.bus]);
    }
    currents[node.parent] += node.current_ratio * currents[node.bus];
  }
  double flat_square_sum = 0;
  double square_sum = 0;
  for (const Node& node : nodes_) {
    flat_square_sum += compute_squared_magnitude(voltages[node.bus]);
    voltages[node.bus] = (node.voltage_ratio * voltages[node.parent]) + (node.impedance * currents[node.bus]);
    square_sum += compute_squared_magnitude(voltages[node.bus]);
  }
  if (nodes_.empty()) return voltages;
  const double scale = std::sqrt(flat_square_sum / square_sum);
  for (Complex& voltage : voltages) voltage *= scale;
  return voltages;
}

}  // namespace gridse::estimation
