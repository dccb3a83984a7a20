#include "study/power_errors.h"

#include "common/disjoint_sets.h"
#include "grid/conductor_model.h"

namespace gridse::study {
namespace {

using power_flow::ElementRange;
using power_flow::kGroundIndex;
using power_flow::Port;

double square(double value) { return value * value; }

bool is_closed_phase(const Port& port) {
  return port.is_closed && port.conductors[0] != kGroundIndex && port.phase < grid::kPhaseCount &&
         port.terminal != grid::kStarTerminal;
}

// The parts of a circuit that its measured flows separate. The vertices are the conductors, and then one for each wire
// of a branch, at the index of one of its ports.
class FlowGroups {
 public:
  explicit FlowGroups(const BaseCase& base)
      : base_(base), sets_(base.circuit.get_conductor_count() + base.circuit.ports.size()) {
    for (std::size_t number = 0; number < base.circuit.elements.size(); ++number) {
      const auto component = static_cast<grid::Component>(number);
      if (component == grid::Component::kShunt || power_flow::is_load_or_generator(component)) continue;
      for (const ElementRange& range : base.circuit.elements[number]) {
        component == grid::Component::kSource ? add_source(range) : add_branch(range);
      }
    }
  }

  Index find_group(Index conductor) { return sets_.find_root(conductor); }

  // Returns by group the variance of its total power.
  std::vector<double> sum_variances() {
    std::vector<double> variances(base_.circuit.get_conductor_count() + base_.circuit.ports.size());
    for (const auto& [vertex, variance] : border_variances_) variances[sets_.find_root(vertex)] += variance;
    return variances;
  }

 private:
  void add_source(const ElementRange& range) {
    for (Index port = range.first_port; port < range.first_port + range.port_count; ++port) {
      if (!is_closed_phase(base_.circuit.ports[port])) continue;
      const Index conductor = base_.circuit.ports[port].conductors[0];
      border_variances_.emplace_back(
          conductor, std::min(base_.priors.flow_variances[port], base_.priors.injection_variances[conductor]));
    }
  }

  // A branch has as many wires as its terminal with the fewest phases.
  void add_branch(const ElementRange& range) {
    std::array<Index, grid::kStarTerminal> phase_counts{};
    for (const Port& port : base_.circuit.get_ports(range)) {
      if (is_closed_phase(port)) ++phase_counts.at(port.terminal);
    }
    Index wire_count = grid::kPhaseCount;
    for (Index& count : phase_counts) {
      if (count > 0) wire_count = std::min(wire_count, std::exchange(count, 0));
    }
    for (Index index = range.first_port; index < range.first_port + range.port_count; ++index) {
      const Port& port = base_.circuit.ports[index];
      if (!is_closed_phase(port)) continue;
      const Index wire =
          base_.circuit.get_conductor_count() + range.first_port + (phase_counts.at(port.terminal)++ % wire_count);
      if (const double variance = base_.priors.flow_variances[index]; std::isfinite(variance)) {
        border_variances_.emplace_back(wire, variance);
        border_variances_.emplace_back(port.conductors[0], variance);
      } else {
        sets_.merge_sets(wire, port.conductors[0]);
      }
    }
  }

  const BaseCase& base_;
  DisjointSets sets_;
  std::vector<std::pair<Index, double>> border_variances_;  // of vertices
};

// Returns by leg the power that scales its errors. A leg without one may be as large as those of its feeder.
std::vector<double> compute_sizes(const BaseCase& base) {
  std::vector<double> sizes;
  std::map<Id, std::pair<double, double>> sums;  // of the sizes, and their number
  for (const PowerPrior& prior : base.priors.powers) {
    const double size = std::fmax(std::abs(prior.base_power), std::abs(base.inputs.powers[sizes.size()]));
    sizes.push_back(size);
    auto& [sum, count] = sums[prior.feeder_id];
    sum += size;
    ++count;
  }
  for (Index leg = 0; const PowerPrior& prior : base.priors.powers) {
    const auto [sum, count] = sums[prior.feeder_id];
    if (prior.base_power == 0.0 && !prior.is_measured(0)) sizes[leg] = std::max(sizes[leg], sum / count);
    ++leg;
  }
  return sizes;
}

}  // namespace

PowerErrorSampler::PowerErrorSampler(const BaseCase& base, SignGenerator& generator)
    : base_(base), legs_(base.circuit.loads.size()) {
  set_sigmas(generator);
  set_gains();
}

void PowerErrorSampler::set_sigmas(SignGenerator& generator) {
  const std::vector<double> sizes = compute_sizes(base_);
  std::map<std::pair<Id, bool>, SignSamples> common_signs;  // by feeder and kind
  for (Index index = 0; index < legs_.size(); ++index) {
    const PowerPrior& prior = base_.priors.powers[index];
    const Complex power = base_.inputs.powers[index];
    LegError& leg = legs_[index];
    leg.own_signs = generator.draw_samples();
    leg.common_signs =
        common_signs.try_emplace({prior.feeder_id, base_.circuit.loads[index].is_generator}, generator.draw_samples())
            .first->second;
    for (const std::size_t component : {0, 1}) {
      leg.own_sigmas.at(component) =
          prior.is_measured(component) ? std::sqrt(prior.reading_variances.at(component)) : prior.spread * sizes[index];
    }
    leg.common_sigma = prior.level_sigma * sizes[index];
    // Without an estimate it has its specified power, which is not the mean of its prior.
    if (!prior.has_estimate && std::isfinite(std::norm(power))) {
      leg.common_sigma = std::hypot(leg.common_sigma, std::abs(power - (prior.level * prior.base_power)));
    }
  }
}

// It is the square root form of a Kalman update by each group's total.
void PowerErrorSampler::set_gains() {
  struct Group {
    double total_variance = INFINITY;
    std::array<double, 2> own_variances{};  // by component
    std::array<double, 2> common_sigmas{};  // of loads and of generators
  };
  FlowGroups flow_groups(base_);
  const std::vector<double> variances = flow_groups.sum_variances();
  std::vector<Group> groups(1);                           // the first has the legs that are not supplied
  std::map<std::pair<Index, bool>, Index> group_indices;  // by vertex, and whether its node has a reading
  for (Index index = 0; const power_flow::Load& load : base_.circuit.loads) {
    LegError& leg = legs_[index++];
    if (!load.is_supplied) continue;
    const Index conductor = base_.circuit.ports[load.port].conductors[0];
    const double node_variance = base_.priors.injection_variances[conductor];
    const bool is_metered = std::isfinite(node_variance);
    const Index vertex = is_metered ? conductor : flow_groups.find_group(conductor);
    leg.group = group_indices.try_emplace({vertex, is_metered}, groups.size()).first->second;
    if (leg.group == groups.size()) groups.push_back({is_metered ? node_variance : variances[vertex]});
    Group& group = groups[leg.group];
    for (const std::size_t component : {0, 1})
      group.own_variances.at(component) += square(leg.own_sigmas.at(component));
    group.common_sigmas.at(load.is_generator ? 1 : 0) += leg.common_sigma;
  }
  group_count_ = groups.size();
  for (Index index = 0; const power_flow::Load& load : base_.circuit.loads) {
    LegError& leg = legs_[index++];
    const Group& group = groups[leg.group];
    for (const std::size_t component : {0, 1}) {
      const double variance =
          group.own_variances.at(component) + square(group.common_sigmas[0]) + square(group.common_sigmas[1]);
      if (variance <= group.total_variance) continue;
      const double covariance =
          square(leg.own_sigmas.at(component)) + (leg.common_sigma * group.common_sigmas.at(load.is_generator ? 1 : 0));
      leg.gains.at(component) = covariance / variance * (1 - std::sqrt(group.total_variance / variance));
    }
  }
}

power_flow::Inputs PowerErrorSampler::perturb_inputs(int sample) const {
  std::vector<Complex> errors;  // consumed
  errors.reserve(legs_.size());
  std::vector<Complex> totals(group_count_);
  for (const LegError& leg : legs_) {
    const auto compute_error = [&](std::size_t component) {
      return (leg.own_sigmas.at(component) * leg.own_signs.get_sign(sample, component)) +
             (leg.common_sigma * leg.common_signs.get_sign(sample, component));
    };
    totals[leg.group] += errors.emplace_back(compute_error(0), compute_error(1));
  }
  power_flow::Inputs inputs = base_.inputs;
  for (Index index = 0; index < legs_.size(); ++index) {
    const LegError& leg = legs_[index];
    const Complex total = totals[leg.group];
    const Complex error = errors[index] - Complex(leg.gains[0] * total.real(), leg.gains[1] * total.imag());
    inputs.powers[index] += base_.circuit.loads[index].is_generator ? -error : error;
  }
  return inputs;
}

}  // namespace gridse::study
