#include "alarms/element_search.h"

#include <numeric>

#include "grid/couplings.h"
#include "results/flows.h"
#include "results/phase_values.h"

namespace gridse::alarms {
namespace {

using protocol::Estimate;
using protocol::Future;

// An activation can change the mode of the network and the phases of a bus, which then has no value of `kind`.
void remove_buses(const grid::ZonePlan& zone, Kind kind, std::unordered_set<Id>& bus_ids) {
  const std::optional<int> phase = get_phase(kind);
  if ((phase || kind == UNBALANCE) != (zone.couplings != nullptr)) {
    return;
  }
  const auto is_needed = [&](const grid::PlanNode& node) {
    const int index = zone.couplings->conductors[node.bus].number - 1;
    return phase ? index == *phase : index < 3;
  };
  results::visit_node_conductors(zone.get_owned_nodes(), [&](std::span<const grid::PlanNode> conductors) {
    if (!zone.couplings || std::ranges::count_if(conductors, is_needed) == (phase ? 1 : 3)) {
      bus_ids.erase(conductors.front().id);
    }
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
        locations_(state) {}

  // Unless `may_have_moved`, a feeder that the area lacks has only been merged into another by switching.
  Future<Estimate> extend_estimate(bool may_have_moved, const Estimate& own) {
    estimate_ = own;
    locations_.add_groups(own.feeders);
    std::set<Id> feeder_ids = std::exchange(host_feeder_ids_, {});
    if (locations_.absent.is_empty()) {
      feeder_ids.clear();
    }
    if (may_have_moved) {
      feeder_ids.insert(std::views::keys(locations_.alarm_kinds).begin(),
                        std::views::keys(locations_.alarm_kinds).end());
    }
    for (const protocol::FeederEstimate& group : own.feeders) {
      std::ranges::for_each(group.plan->members, [&](const auto& member) { feeder_ids.erase(member->id); });
    }
    // Areas with close numbers are neighbors, so the nearest is searched first.
    unsearched_areas_.resize(locations_.absent.is_empty() ? 0 : own.manifest->areas_size());
    std::iota(unsearched_areas_.begin(), unsearched_areas_.end(), 0);
    std::erase(unsearched_areas_, area_);
    std::ranges::stable_sort(unsearched_areas_, std::greater(), [this](Id other) { return std::abs(other - area_); });
    return add_feeders(feeder_ids);
  }

 private:
  Future<Estimate> add_feeders(const std::set<Id>& feeder_ids) {
    if (feeder_ids.empty()) {
      return search_next_area();
    }
    return reader_.estimates.load_estimate(publication_, {.feeder_ids = feeder_ids, .allows_absent_ids = true})
        .then([=, this, self = shared_from_this()](const Estimate& hosts) {
          std::ranges::copy_if(hosts.feeders, std::back_inserter(estimate_.feeders),
                               [this](const auto& group) { return static_cast<Id>(group.area) != area_; });
          locations_.add_groups(hosts.feeders);
          std::ranges::copy_if(feeder_ids, std::inserter(host_feeder_ids_, host_feeder_ids_.end()),
                               [this](Id id) { return locations_.element_kinds[id].any(); });
          return search_next_area();
        });
  }

  Future<Estimate> search_next_area() {
    if (locations_.absent.is_empty() || unsearched_areas_.empty()) {
      return Future(estimate_);
    }
    const Id other = unsearched_areas_.back();
    unsearched_areas_.pop_back();
    return reader_.plans.load_plans(publication_.layout(), {.area_ids = {other}})
        .then([this, self = shared_from_this()](const protocol::PlanList& plans) {
          ElementSet absent = locations_.absent;
          std::set<Id> feeder_ids;
          for (const protocol::SelectedPlan& selected : plans) {
            for (const auto& member : selected.plan->members) {
              if (absent.remove_elements_of(*member).any()) {
                feeder_ids.insert(member->id);
              }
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
  ElementLocations locations_;
  // The next one is last.
  std::vector<Id> unsearched_areas_;
};

}  // namespace

Kinds ElementSet::remove_elements_of(const grid::FeederPlan& plan, Kinds kinds) {
  Kinds found;
  for (int index = 0; index < Kind_ARRAYSIZE; ++index) {
    const auto kind = static_cast<Kind>(index);
    const std::size_t count = kinds[kind] ? ids_[kind].size() : 0;
    for (auto zone = plan.zones.begin(); zone != plan.zones.end() && count > 0; ++zone) {
      if (!has_branch_elements(kind)) {
        remove_buses(*zone, kind, ids_[kind]);
        continue;
      }
      for (const grid::PlanBranch& branch : zone->branches) {
        if (kind == UNREPORTED_OPENING || results::reports_loading(*zone, branch)) {
          ids_[kind].erase(branch.id);
        }
      }
    }
    found[kind] = ids_[kind].size() < count;
  }
  return found;
}

ElementLocations::ElementLocations(const AlarmState& state) {
  for (const Alarm& alarm : state.open_alarms()) {
    alarm_kinds[alarm.feeder_id()].set(alarm.kind());
    absent.add_elements(alarm);
  }
}

// Nearly all elements are still in their alarm's feeder, so the second pass is rare.
void ElementLocations::add_groups(std::span<const protocol::FeederEstimate> groups) {
  for (const bool is_second_pass : {false, true}) {
    for (const protocol::FeederEstimate& group : groups) {
      for (const auto& member : group.plan->members) {
        if (const auto entry = alarm_kinds.find(member->id); is_second_pass || entry != alarm_kinds.end()) {
          element_kinds[member->id] |=
              absent.remove_elements_of(*member, is_second_pass ? Kinds().set() : entry->second);
        }
      }
    }
  }
}

Future<Estimate> load_alarm_estimate(protocol::Reader& reader, const protocol::Publication& publication, Id area,
                                     const AlarmState& state, SearchHistory& history) {
  const auto search = std::make_shared<ElementSearch>(reader, publication, area, state, history.host_feeder_ids);
  return reader.plans.load_index(publication.layout()).then([=, &reader, &history](const auto& index) {
    const Digest& digest = index->directory().digest();
    return reader.estimates.load_estimate(publication, {.allows_absent_ids = true, .area_ids = {area}})
        .then(std::bind_front(&ElementSearch::extend_estimate, search, digest != history.directory_digest))
        .then([&history, area, digest](const Estimate& estimate) {
          const auto is_own = [area](const auto& group) { return static_cast<Id>(group.area) == area; };
          history.directory_digest = std::ranges::all_of(estimate.feeders, is_own) ? digest : Digest();
          return estimate;
        });
  });
}

}  // namespace gridse::alarms
