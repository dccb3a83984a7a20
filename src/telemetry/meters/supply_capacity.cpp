#include "telemetry/meters/supply_capacity.h"

#include <cctz/civil_time.h>

#include <numbers>
#include <numeric>

#include "common/disjoint_sets.h"
#include "grid/violation.h"
#include "grid/wiring.h"
#include "power_flow/specified_powers.h"

namespace gridse::telemetry {
namespace {

// No equipment carries this multiple of its rating for a metering interval.
constexpr double kMaxOverloadRatio = 3;
// A power below this multiple of the specified one rather puts the rating in doubt.
constexpr double kMinSpecifiedPowerRatio = 10;

// Returns the rating in VA of a branch's terminal, or 0.
template <typename Element>
double get_terminal_rating(const Element& element, std::size_t terminal, double u_rated) {
  if constexpr (requires { element.i_n; }) {
    return std::numbers::sqrt3 * u_rated * element.i_n.value_or(0);
  } else if constexpr (requires { element.sn; }) {
    return std::optional<double>(element.sn).value_or(0);
  } else if constexpr (requires { element.sides; }) {
    return element.sides.at(terminal).sn;
  } else {
    return 0;
  }
}

// Branches without a rating join nodes into sections. Returns by node index the sum of the ratings of all branches at
// its section, open or closed, or infinity if the section has a source or no branch.
std::vector<double> compute_node_capacities(const grid::Network& network, const grid::ElementIndex& index) {
  DisjointSets sections(network.nodes.size());
  std::vector<double> ratings(network.nodes.size());
  grid::visit_equipment(network, [&](grid::Component /*component*/, const auto& elements) {
    for (const auto& element : elements) {
      const auto nodes = grid::list_terminal_nodes(element);
      for (std::size_t terminal = 0; nodes.size() > 1 && terminal < nodes.size(); ++terminal) {
        const Index node = index.get_element(nodes[terminal]).index;
        const double rating = get_terminal_rating(element, terminal, network.nodes[node].u_rated);
        ratings[node] += rating;
        if (rating == 0) sections.merge_sets(node, index.get_element(nodes[0]).index);
      }
    }
  });
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  for (const grid::Source& source : network.sources) ratings[index.get_element(source.node).index] = kUnlimited;
  std::vector<double> sums(ratings.size());
  for (Index node = 0; node < ratings.size(); ++node) sums[sections.find_root(node)] += ratings[node];
  for (Index node = 0; node < ratings.size(); ++node) {
    const double sum = sums[sections.find_root(node)];
    ratings[node] = sum > 0 ? sum : kUnlimited;
  }
  return ratings;
}

struct PeakInterval {
  double power = 0;  // its magnitude, in W
  cctz::civil_minute start;
};

PeakInterval find_peak_interval(const IntervalWeek& week, Id id) {
  PeakInterval peak;
  for (const IntervalDay& day : week) {
    const auto entry = day.find(id);
    if (entry == day.end()) continue;
    for (const MeteredInterval& interval : entry->second.intervals) {
      if (std::abs(interval.p) <= peak.power) continue;
      peak = {std::abs(interval.p), cctz::civil_minute(1970, 1, 1 + entry->second.days.at(interval.get_hour()),
                                                       interval.get_hour(), interval.first_slot % kMinutesPerHour)};
    }
  }
  return peak;
}

}  // namespace

void check_supply_capacities(const IntervalWeek& week, const grid::Network& network) {
  const grid::ElementIndex index(network);
  const std::vector<double> capacities = compute_node_capacities(network, index);
  grid::ViolationList errors;
  grid::visit_equipment(network, [&](grid::Component component, const auto& elements) {
    for (const auto& element : elements) {
      if constexpr (requires { element.p_specified; }) {
        const auto [power, start] = find_peak_interval(week, element.id);
        const double capacity = capacities[index.get_element(element.node).index];
        if (power <= kMaxOverloadRatio * capacity) continue;
        const power_flow::LegPowers legs = power_flow::list_leg_powers(network, element);
        if (power <= kMinSpecifiedPowerRatio * std::abs(std::accumulate(legs.begin(), legs.end(), Complex()))) continue;
        errors.add(fmt::format("{} {}", grid::get_component_name(component), element.id), "kwh",
                   fmt::format("the interval at {}-{:02}-{:02} {:02}:{:02} has {:.0f} kW, but the branches to its node "
                               "are rated {:.0f} kVA; give each interval's kWh, not Wh or a register's total",
                               start.year(), start.month(), start.day(), start.hour(), start.minute(), power / 1e3,
                               capacity / 1e3));
      }
    }
  });
  errors.throw_if_any();
}

}  // namespace gridse::telemetry
