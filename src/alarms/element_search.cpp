#include "alarms/element_search.h"

#include <numeric>

#include "results/flows.h"

namespace gridse::alarms {
namespace {

using protocol::Estimate;
using protocol::Future;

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
  std::size_t count = 0;
  for (const grid::ZonePlan& zone : plan.zones) {
    if (is_empty()) {
      break;
    }
    for (const grid::PlanNode& node : zone.get_owned_nodes()) {
      count += ids_[UNDERVOLTAGE].erase(node.id) + ids_[OVERVOLTAGE].erase(node.id);
    }
    for (const grid::PlanBranch& branch : zone.branches) {
      count += ids_[UNREPORTED_OPENING].erase(branch.id);
      count += results::reports_loading(zone, branch) ? ids_[OVERLOAD].erase(branch.id) : 0;
    }
  }
  return count > 0;
}

AbsentElements list_elements(const Alarm& alarm, AbsentElements elements) {
  std::ranges::for_each(alarm.element_ids(), std::bind_front(&AbsentElements::add_element, &elements, alarm.kind()));
  return elements;
}

AbsentElements list_open_elements(const AlarmState& state) {
  AbsentElements elements;
  for (const Alarm& alarm : state.open_alarms()) {
    elements = list_elements(alarm, std::move(elements));
  }
  return elements;
}

Future<Estimate> load_alarm_estimate(protocol::Reader& reader, const protocol::Publication& publication, Id area,
                                     const AlarmState& state, std::set<Id>& host_feeder_ids) {
  const auto search = std::make_shared<ElementSearch>(reader, publication, area, state, host_feeder_ids);
  return reader.estimates.load_estimate(publication, {.allows_absent_ids = true, .area_ids = {area}})
      .then(std::bind_front(&ElementSearch::extend_estimate, search));
}

}  // namespace gridse::alarms
