#include "alarms/element_search.h"

#include <numeric>

#include "results/flows.h"

namespace gridse::alarms {
namespace {

using protocol::Estimate;
using protocol::Future;

AbsentElements list_open_elements(const AlarmState& state) {
  AbsentElements elements;
  for (const Alarm& alarm : state.open_alarms()) {
    std::ranges::for_each(alarm.element_ids(), std::bind_front(&AbsentElements::add_element, &elements, alarm.kind()));
  }
  return elements;
}

// Returns `indices`, which refer to estimate.feeders, and those of the owners of their border buses.
std::set<std::size_t> add_border_owners(const Estimate& estimate, std::set<std::size_t> indices) {
  std::unordered_set<Id> border_bus_ids;
  for (const std::size_t index : indices) {
    for (const grid::ZonePlan& zone : estimate.feeders[index].plan->zones) {
      for (const grid::PlanBus& bus : std::span(zone.buses).subspan(zone.owned_bus_count)) {
        border_bus_ids.insert(bus.id);
      }
    }
  }
  const auto owns_border = [&](const grid::ZonePlan& zone) {
    return std::ranges::any_of(std::span(zone.buses).first(zone.owned_bus_count), [&](const grid::PlanBus& bus) {
      return bus.scope == grid::BusScope::kSubstation && border_bus_ids.contains(bus.id);
    });
  };
  for (std::size_t index = 0; index < estimate.feeders.size() && !border_bus_ids.empty(); ++index) {
    if (std::ranges::any_of(estimate.feeders[index].plan->zones, owns_border)) {
      indices.insert(index);
    }
  }
  return indices;
}

// `indices` refer to estimate.feeders.
Future<Estimate> add_feeder_inputs(protocol::Reader& reader, const Estimate& estimate, std::set<std::size_t> indices) {
  std::erase_if(indices, [&](std::size_t index) { return estimate.feeders[index].inputs != nullptr; });
  if (indices.empty()) {
    return Future(estimate);
  }
  Estimate hosts{estimate.manifest};
  for (const std::size_t index : indices) {
    hosts.feeders.push_back(estimate.feeders[index]);
  }
  return reader.estimates.add_inputs(hosts).then([result = estimate, indices](const Estimate& loaded) mutable {
    for (auto feeder = loaded.feeders.begin(); const std::size_t index : indices) {
      result.feeders[index] = *feeder++;
    }
    return result;
  });
}

Future<Estimate> add_host_inputs(protocol::Reader& reader, const AlarmState& state, const ExposedFeeders& exposed,
                                 const Estimate& estimate) {
  const auto is_exposed = [&](const auto& member) { return !exposed || exposed->contains(member->id); };
  AbsentElements elements = list_open_elements(state);
  std::set<std::size_t> indices;
  for (std::size_t index = 0; index < estimate.feeders.size(); ++index) {
    const protocol::GroupPlan& plan = *estimate.feeders[index].plan;
    if (std::ranges::any_of(plan.members, is_exposed) && elements.remove_elements_of(plan)) {
      indices.insert(index);
    }
  }
  return add_feeder_inputs(reader, estimate, add_border_owners(estimate, add_border_owners(estimate, indices)));
}

// Areas with close numbers are neighbors.
Future<Estimate> add_adjacent_areas(protocol::Reader& reader, const protocol::Publication& publication, Id area,
                                    const Estimate& estimate) {
  const Id center = std::max(std::min(area, estimate.manifest->areas_size() - 2), 1);
  return reader.estimates
      .load_estimate(publication, {.allows_absent_ids = true, .area_ids = {center - 1, center, center + 1}})
      .then([result = estimate](const Estimate& loaded) mutable {
        std::unordered_set<Id> feeder_ids;
        for (const protocol::FeederEstimate& feeder : result.feeders) {
          feeder_ids.insert(feeder.manifest->feeder_id());
        }
        std::ranges::copy_if(
            loaded.feeders, std::back_inserter(result.feeders),
            [&](const protocol::FeederEstimate& feeder) { return !feeder_ids.contains(feeder.manifest->feeder_id()); });
        return result;
      });
}

class ElementSearch : public std::enable_shared_from_this<ElementSearch> {
 public:
  ElementSearch(protocol::Reader& reader, protocol::Publication publication, Id area, const AlarmState& state,
                std::set<Id>& host_feeder_ids)
      : reader_(reader),
        publication_(std::move(publication)),
        area_(area),
        host_feeder_ids_(host_feeder_ids),
        absent_(list_open_elements(state)) {
    for (const Alarm& alarm : state.open_alarms()) {
      alarm_feeder_ids_.insert(alarm.feeder_id());
    }
  }

  Future<Estimate> extend_estimate(const Estimate& own) {
    estimate_ = own;
    std::ranges::for_each(own.feeders, std::bind_front(&ElementSearch::remove_contents, this));
    std::set<Id> feeder_ids = std::exchange(host_feeder_ids_, {});
    if (absent_.is_empty()) {
      feeder_ids.clear();
    }
    feeder_ids.insert(alarm_feeder_ids_.begin(), alarm_feeder_ids_.end());
    // Areas with close numbers are neighbors, so the nearest is searched first.
    unsearched_areas_.resize(own.manifest->areas_size());
    std::iota(unsearched_areas_.begin(), unsearched_areas_.end(), 0);
    std::erase(unsearched_areas_, area_);
    std::ranges::stable_sort(unsearched_areas_, std::greater(), [this](Id other) { return std::abs(other - area_); });
    return add_feeders(feeder_ids);
  }

 private:
  // Returns whether it has an element that was absent.
  bool remove_contents(const protocol::FeederEstimate& feeder) {
    for (const auto& member : feeder.plan->members) {
      alarm_feeder_ids_.erase(member->id);
    }
    return absent_.remove_elements_of(*feeder.plan);
  }

  Future<Estimate> add_feeders(const std::set<Id>& feeder_ids) {
    if (feeder_ids.empty()) {
      return search_next_area();
    }
    return reader_.estimates.load_estimate(publication_, {.feeder_ids = feeder_ids, .allows_absent_ids = true})
        .then([this, self = shared_from_this()](const Estimate& hosts) {
          for (const protocol::FeederEstimate& feeder : hosts.feeders) {
            if (static_cast<Id>(feeder.area) != area_) {
              estimate_.feeders.push_back(feeder);
              if (remove_contents(feeder)) {
                host_feeder_ids_.insert(feeder.plan->members.front()->id);
              }
            }
          }
          return search_next_area();
        });
  }

  Future<Estimate> search_next_area() {
    if (absent_.is_empty() || unsearched_areas_.empty()) {
      return Future(estimate_);
    }
    const Id other = unsearched_areas_.back();
    unsearched_areas_.pop_back();
    return reader_.plans.load_plans(publication_.layout(), {.area_ids = {other}})
        .then([this, self = shared_from_this()](const protocol::PlanList& plans) {
          AbsentElements absent = absent_;
          std::set<Id> feeder_ids;
          for (const protocol::SelectedPlan& selected : plans) {
            if (absent.remove_elements_of(*selected.plan)) {
              feeder_ids.insert(selected.plan->members.front()->id);
            }
          }
          return add_feeders(feeder_ids);
        });
  }

  protocol::Reader& reader_;
  protocol::Publication publication_;
  Id area_;
  std::set<Id>& host_feeder_ids_;
  Estimate estimate_;
  // These two are what `estimate_` lacks.
  AbsentElements absent_;
  std::set<Id> alarm_feeder_ids_;
  // The next one is last.
  std::vector<Id> unsearched_areas_;
};

}  // namespace

bool AbsentElements::remove_elements_of(const protocol::GroupPlan& plan) {
  const std::size_t count = node_ids_.size() + branch_ids_.size();
  for (const grid::ZonePlan& zone : plan.zones) {
    if (is_empty()) {
      break;
    }
    for (const grid::PlanNode& node : zone.get_owned_nodes()) {
      node_ids_.erase(node.id);
    }
    for (const grid::PlanBranch& branch : zone.branches) {
      if (branch_ids_.contains(branch.id) && results::reports_loading(zone, branch)) {
        branch_ids_.erase(branch.id);
      }
    }
  }
  return node_ids_.size() + branch_ids_.size() < count;
}

Future<Estimate> add_exposure_inputs(protocol::Reader& reader, const protocol::Publication& publication, Id area,
                                     const AlarmState& state, const ExposedFeeders& exposed, InputScope scope,
                                     const Estimate& estimate) {
  if (scope == InputScope::kAdjacentFeeders) {
    return add_host_inputs(reader, state, exposed, estimate);
  }
  return (scope == InputScope::kArea ? Future(estimate) : add_adjacent_areas(reader, publication, area, estimate))
      .then([&reader](const Estimate& extended) {
        const auto indices = std::views::iota(std::size_t{0}, extended.feeders.size());
        return add_feeder_inputs(reader, extended, {indices.begin(), indices.end()});
      });
}

Future<Estimate> load_alarm_estimate(protocol::Reader& reader, const protocol::Publication& publication, Id area,
                                     const AlarmState& state, std::set<Id>& host_feeder_ids) {
  const auto search = std::make_shared<ElementSearch>(reader, publication, area, state, host_feeder_ids);
  return reader.estimates.load_estimate(publication, {.allows_absent_ids = true, .area_ids = {area}})
      .then(std::bind_front(&ElementSearch::extend_estimate, search));
}

}  // namespace gridse::alarms
