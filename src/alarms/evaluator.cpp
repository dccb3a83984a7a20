#include "alarms/evaluator.h"

#include <spdlog/spdlog.h>

#include "alarms/alarm_store.h"
#include "alarms/examination.h"
#include "alarms/openings.h"
#include "alarms/settings.h"
#include "records/calibration/kept_causes.h"

namespace gridse::alarms {
namespace {

using protocol::Future;
using Alarms = std::vector<Alarm*>;

// Per area and snapshot, for each purpose. The others wait for a later snapshot.
constexpr std::size_t kExaminationLimit = 32;
constexpr std::size_t kRepeatedExaminationLimit = 4;
// An older reference is replaced if no reading that matters has been lost since.
// That is checked once in this time, and so are the alarms whose values have not changed.
constexpr std::int64_t kReferenceAgeMs = 60'000;
// Dropouts change a sigma by less.
constexpr double kSigmaGrowthLimit = 1.25;
constexpr int kKeptCauseLimit = 100'000;

void record_confirmation(Alarm& alarm, double bound, const std::optional<Confirmation>& confirmation) {
  alarm.set_examined_bound(static_cast<float>(bound));
  if (confirmation && confirmation->is_confirmed && !alarm.needs_trusted_sensors()) {
    alarm.clear_is_unconfirmed();
    alarm.clear_lone_sensor_id();
  } else if (confirmation && confirmation->lone_sensor_id &&
             !(alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id())) {
    alarm.set_lone_sensor_id(*confirmation->lone_sensor_id);
  }
}

bool has_measured_voltage(const PublishedFeeders& feeders) {
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto next = feeder.inputs.readings->begin(); const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      for (const grid::PlanSensor& sensor : zone.sensors) {
        if ((next++)->is_measured() && sensor.kind == grid::SensorKind::kVoltage) {
          return true;
        }
      }
    }
  }
  return false;
}

// Whether `group`, the feeders of one substation, decides each kind of alarm for `feeder_id`: no trusted value is
// beyond its limit, or one is significantly. Otherwise the readings of other substations could make a violation
// significant.
bool is_group_sufficient(const PublishedFeeders& group, Id feeder_id, const Settings& settings) {
  if (group.size() <= 1 || !has_measured_voltage(group)) {
    return false;
  }
  Settings without_margin = settings;
  without_margin.set_significance_sigmas(0);
  std::map<Kind, bool> significance_by_kind;
  for (const Observation& value : find_trusted_violations(group, feeder_id, without_margin)) {
    if (value.get_excess() > 0) {
      significance_by_kind[value.kind] |= value.compute_significant_excess(settings.significance_sigmas()) > 0;
    }
  }
  return std::ranges::all_of(std::views::values(significance_by_kind), std::identity());
}

class Evaluator : public std::enable_shared_from_this<Evaluator> {
 public:
  Evaluator(EvaluationContext context, Observations observations, AlarmState state)
      : context_(std::move(context)),
        observations_(std::move(observations)),
        state_(std::move(state)),
        settings_(complete_settings(state_.settings())) {}

  Future<AlarmState> evaluate_snapshot() {
    return examine_interrupted_feeders()
        .then([this](const auto&) { return examine_doubted_feeders(); })
        .then([this](const auto&) { return examine_recoveries(); })
        .then([this](const auto&) {
          for (const auto& [key, count] : unverified_elements_) {
            observations_.values.erase(key);
          }
          apply_observations(observations_, context_.area, state_, *context_.foreign);
          return confirm_alarms();
        })
        .then([self = shared_from_this()](const auto&) { return self->state_; });
  }

 private:
  // Takes turns between the snapshots.
  template <typename Item>
  [[nodiscard]] std::vector<Item> select_items(std::vector<Item> first, std::vector<Item> repeated) const {
    const auto limit_items = [this](std::vector<Item>& items, std::size_t limit) {
      constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
      if (items.size() > limit) {
        const std::uint64_t hash =
            (static_cast<std::uint64_t>(observations_.snapshot_id) * kFibonacciMultiplier) >> 32U;
        std::ranges::rotate(items, items.begin() + (hash % items.size()));
        items.resize(limit);
      }
    };
    limit_items(first, kExaminationLimit);
    limit_items(repeated, context_.has_successor ? 0 : kRepeatedExaminationLimit);
    first.insert(first.end(), repeated.begin(), repeated.end());
    return first;
  }

  [[nodiscard]] Future<Scope> load_scope_since(std::int64_t earlier_id, const std::set<Id>& node_ids) const {
    return load_scope(context_.load_feeders, earlier_id, observations_.snapshot_id, node_ids);
  }

  // Passes examine(scope) to `use_result`, or std::nullopt if the scope is empty. Returns false, and does not call it,
  // if a read has failed.
  template <typename Examination, typename Callback>
  Future<bool> run_examination(const Future<Scope>& loaded_scope, const Examination& examine,
                               const Callback& use_result) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Examination, const Scope&>>>();
    const Future<bool> completion;
    loaded_scope
        .then([this, result, examine](const Scope& scope) {
          return scope.later.empty() || scope.earlier.empty() ? Future(true) : context_.run_task([=] {
            *result = examine(scope);
            return true;
          });
        })
        .on_ready([=](const Future<bool>& task) {
          try {
            std::ignore = task.get_value();
            use_result(*result);
          } catch (const std::exception& error) {
            spdlog::debug("the examination of an alarm is postponed: {}", error.what());
          }
          completion.set_result(!task.get_error());
        });
    return completion;
  }

  [[nodiscard]] const Observation* find_observation(const Alarm& alarm, Id element_id) const {
    const auto entry = observations_.values.find({alarm.kind(), element_id});
    return entry == observations_.values.end() ? nullptr : &entry->second;
  }

  // Returns a node of each zone that has reported an element of `alarm`.
  [[nodiscard]] std::set<Id> list_node_ids(const Alarm& alarm) const {
    std::set<Id> node_ids;
    for (const Id element_id : alarm.element_ids()) {
      if (const Observation* const observation = find_observation(alarm, element_id)) {
        node_ids.insert(observation->node_id);
      }
    }
    return node_ids;
  }

  Future<bool> examine_interrupted_feeders() {
    std::set<Id> node_ids;
    std::ranges::copy(std::views::values(observations_.interrupted_feeders), std::inserter(node_ids, node_ids.end()));
    if (node_ids.empty()) {
      return Future(true);
    }
    std::set<Id> tracked_ids;
    for (const Alarm& alarm : state_.open_alarms()) {
      if (alarm.kind() == UNREPORTED_OPENING) {
        tracked_ids.insert(alarm.element_ids().begin(), alarm.element_ids().end());
      }
    }
    const auto examine = [tracked_ids](const Scope& scope) {
      std::vector<Observation> openings;
      for (const auto& [feeder_id, feeder] : scope.later) {
        std::ranges::copy(observe_openings(scope.earlier, feeder, tracked_ids), std::back_inserter(openings));
      }
      return openings;
    };
    const auto scope = join_futures(std::vector{context_.load_feeders(observations_.previous_snapshot_id, node_ids, 0),
                                                context_.load_feeders(observations_.snapshot_id, node_ids, 0)})
                           .then([](const std::vector<PublishedFeeders>& both) {
                             return Scope{both[both[0].empty() ? 1 : 0], both[1]};
                           });
    return run_examination(scope, examine, [this](const std::optional<std::vector<Observation>>& openings) {
      for (const Observation& opening : openings.value_or(std::vector<Observation>())) {
        observations_.values[{opening.kind, opening.element_id}] = opening;
      }
    });
  }

  // Returns only the groups that own the nodes if `is_sufficient` accepts them. The full scope needs the layouts, plans
  // and shards of other areas.
  Future<Scope> load_sufficient_scope(const std::set<Id>& node_ids,
                                      const std::function<bool(const PublishedFeeders&)>& is_sufficient) {
    return context_.load_feeders(observations_.snapshot_id, node_ids, 0).then([=, this](const PublishedFeeders& group) {
      return context_.run_task(std::bind_front(is_sufficient, group)).then([=, this](bool is_accepted) {
        return is_accepted ? Future(Scope{group, group}) : load_scope_since(observations_.snapshot_id, node_ids);
      });
    });
  }

  // Replaces the published values by those of the trusted sensors, where only these are violations.
  Future<std::vector<bool>> examine_doubted_feeders() {
    std::vector<Id> continued_ids;
    std::vector<Id> other_ids;
    for (const auto& [feeder_id, node_id] : observations_.doubted_feeders) {
      const bool is_continued = std::ranges::any_of(state_.open_alarms(), [&](const Alarm& alarm) {
        return alarm.feeder_id() == feeder_id && alarm.needs_trusted_sensors();
      });
      (is_continued ? continued_ids : other_ids).push_back(feeder_id);
    }
    const auto add_violations = [this](const std::optional<std::vector<Observation>>& violations) {
      for (const Observation& violation : violations.value_or(std::vector<Observation>())) {
        observations_.add_trusted_value(violation, settings_);
      }
    };
    std::vector<Future<bool>> examinations;
    for (const Id feeder_id : select_items(continued_ids, other_ids)) {
      examinations.push_back(run_examination(
          load_sufficient_scope({observations_.doubted_feeders.at(feeder_id)},
                                [feeder_id, settings = settings_](const PublishedFeeders& group) {
                                  return is_group_sufficient(group, feeder_id, settings);
                                }),
          [feeder_id, settings = settings_](const Scope& scope) {
            return find_trusted_violations(scope.earlier, feeder_id, settings);
          },
          add_violations));
    }
    return join_futures(examinations);
  }

  [[nodiscard]] auto list_groups(const Alarm& alarm) const {
    return std::ranges::equal_range(context_.kept_causes->groups(), alarm.id(), {},
                                    &protocol::KeptCauses::Group::alarm_id);
  }

  [[nodiscard]] bool is_periodic_snapshot() const {
    return observations_.snapshot_id / kReferenceAgeMs != observations_.previous_snapshot_id / kReferenceAgeMs;
  }

  // Returns Alarm.examined_bound for this snapshot, and the sigma of its element.
  [[nodiscard]] std::pair<double, double> compute_bound(const Alarm& alarm) const {
    std::pair bound(-1.0, 0.0);
    for (const Id element_id : alarm.element_ids()) {
      if (const Observation* const observation = find_observation(alarm, element_id)) {
        bound = std::max(bound, {observation->compute_significant_excess(-4), observation->sigma});
      }
    }
    return bound;
  }

  [[nodiscard]] bool is_examination_due(const Alarm& alarm) const {
    const auto [bound, sigma] = compute_bound(alarm);
    return is_periodic_snapshot() ||
           std::abs(bound - alarm.examined_bound()) > std::max(get_deadband(settings_, alarm.kind()) / 2, sigma / 8);
  }

  // A cause also widens the later held values of its sensor, so those change no bound.
  [[nodiscard]] bool has_held_values(const Alarm& alarm) const {
    return std::ranges::any_of(alarm.element_ids(), [&](Id element_id) {
      const Observation* const observation = find_observation(alarm, element_id);
      return observation != nullptr && observation->has_held_values;
    });
  }

  // Holds back the elements that would leave `alarm`, if lost readings may be the reason. Returns whether it has.
  bool hold_back_recoveries(const Alarm& alarm) {
    std::vector<Id> recovered_ids;
    int leaving_count = 0;
    bool has_sigma_grown = false;
    // A sigma also grows with the load. Only an examination tells that from a loss.
    const bool ignores_growth = alarm.has_id() && list_groups(alarm).empty() && is_examination_due(alarm);
    for (int index = 0; index < alarm.element_ids_size(); ++index) {
      const Observation* const observation = find_observation(alarm, alarm.element_ids(index));
      const double sigma = get_violation_sigma(alarm, index);
      const bool is_recovered =
          observation != nullptr &&
          has_recovered(alarm, *observation, ignores_growth ? estimation::kInfinity : sigma, settings_);
      leaving_count += is_recovered || observations_.absent.contains(alarm.kind(), alarm.element_ids(index)) ? 1 : 0;
      if (is_recovered && observation->is_energized) {
        recovered_ids.push_back(observation->element_id);
        has_sigma_grown |= observation->sigma > kSigmaGrowthLimit * sigma;
      }
    }
    if (!has_sigma_grown && !alarm.needs_trusted_sensors() &&
        !(alarm.has_id() && leaving_count == alarm.element_ids_size())) {
      return false;
    }
    for (const Id element_id : recovered_ids) {
      unverified_elements_[{alarm.kind(), element_id}] = 0;
    }
    return !recovered_ids.empty();
  }

  Future<std::vector<bool>> examine_recoveries() {
    Alarms recovering;
    Alarms waiting;
    Alarms aged;
    for (Alarm& alarm : *state_.mutable_open_alarms()) {
      if (alarm.kind() == UNREPORTED_OPENING) {
        continue;
      }
      if (alarm.violation_snapshot_id() == 0) {
        alarm.set_reference_snapshot_id(alarm.observed_snapshot_id());
        alarm.set_violation_snapshot_id(alarm.observed_snapshot_id());
      }
      const bool has_causes = !list_groups(alarm).empty();
      const bool is_held_back = hold_back_recoveries(alarm);
      alarm.set_is_recovery_hidden(is_held_back && alarm.is_recovery_hidden());
      if (is_held_back) {
        (alarm.is_recovery_hidden() && !has_causes ? waiting : recovering).push_back(&alarm);
      } else if (has_causes && (is_examination_due(alarm) || has_held_values(alarm))) {
        waiting.push_back(&alarm);
      } else if (is_periodic_snapshot() &&
                 observations_.snapshot_id - alarm.reference_snapshot_id() > kReferenceAgeMs) {
        aged.push_back(&alarm);
      }
    }
    std::vector<Future<bool>> examinations;
    for (Alarm* const alarm : select_items(select_items(recovering, waiting), aged)) {
      examine_recovery(*alarm, examinations);
    }
    return join_futures(examinations);
  }

  void examine_recovery(Alarm& alarm, std::vector<Future<bool>>& examinations) {
    const std::set<Id> node_ids = list_node_ids(alarm);
    if (node_ids.empty()) {
      return;
    }
    const auto is_recovery = [copy = alarm, settings = settings_](const Observation& value) {
      const auto index = std::ranges::lower_bound(copy.element_ids(), value.element_id) - copy.element_ids().begin();
      return has_recovered(copy, value, get_violation_sigma(copy, static_cast<int>(index)), settings);
    };
    Recovery recovery{.kind = alarm.kind(), .has_recovered = is_recovery};
    if (alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id()) {
      recovery.trusted_sensor_id = alarm.lone_sensor_id();
    }
    std::set<std::int64_t> snapshot_ids{alarm.reference_snapshot_id(), alarm.violation_snapshot_id()};
    for (const protocol::KeptCauses::Group& group : list_groups(alarm)) {
      snapshot_ids.insert(group.snapshot_id());
    }
    for (const Id element_id : alarm.element_ids()) {
      const Observation* const observation = find_observation(alarm, element_id);
      recovery.excesses[element_id] = observation == nullptr ? 0 : observation->get_excess();
      if (const auto element = unverified_elements_.find({alarm.kind(), element_id});
          element != unverified_elements_.end()) {
        element->second = snapshot_ids.size();
      }
    }
    alarm.clear_is_recovery_hidden();
    if (alarm.has_examined_bound() || !alarm.is_unconfirmed()) {
      alarm.set_examined_bound(static_cast<float>(compute_bound(alarm).first));
    }
    for (const std::int64_t snapshot_id : snapshot_ids) {
      const auto use_effect = std::bind_front(&Evaluator::use_loss_effect, this, std::ref(alarm), snapshot_id);
      const auto examine = [recovery, settings = settings_](const Scope& scope) {
        return compute_loss_effect(scope.earlier, scope.later, recovery, settings);
      };
      // An old snapshot that cannot be read must not hold the alarm for ever.
      examinations.push_back(
          run_examination(load_scope_since(snapshot_id, node_ids), examine, use_effect).then([=, this](bool is_done) {
            if (!is_done && observations_.snapshot_id - snapshot_id > kReferenceAgeMs) {
              use_effect(std::nullopt);
            }
            return is_done;
          }));
    }
  }

  // Without the snapshot of the violation, only the return of its sigma shows that the readings are back.
  [[nodiscard]] bool is_loss_lasting(const Alarm& alarm, Id element_id) const {
    const auto index = std::ranges::lower_bound(alarm.element_ids(), element_id) - alarm.element_ids().begin();
    return alarm.data_missing() && find_observation(alarm, element_id)->sigma >
                                       kSigmaGrowthLimit * get_violation_sigma(alarm, static_cast<int>(index));
  }

  void raise_element_sigmas(Alarm& alarm) {
    for (int index = 0; index < alarm.element_sigmas_size(); ++index) {
      if (const Observation* const observation = find_observation(alarm, alarm.element_ids(index))) {
        alarm.set_element_sigmas(index, std::max(alarm.element_sigmas(index), static_cast<float>(observation->sigma)));
      }
    }
  }

  // Returns whether lost readings can explain the recovery of one of the elements.
  bool verify_recoveries(const Alarm& alarm, const std::optional<LossEffect>& effect) {
    bool is_hidden = false;
    for (const Id element_id : alarm.element_ids()) {
      const auto element = unverified_elements_.find({alarm.kind(), element_id});
      if (element == unverified_elements_.end()) {
        continue;
      }
      if (effect ? effect->hidden_element_ids.contains(element_id) : is_loss_lasting(alarm, element_id)) {
        is_hidden = true;
      } else if (--element->second == 0) {
        unverified_elements_.erase(element);
      }
    }
    return is_hidden;
  }

  // `effect` is that of the readings lost since `snapshot_id`, or empty if that snapshot is gone.
  void use_loss_effect(Alarm& alarm, std::int64_t snapshot_id, const std::optional<LossEffect>& effect) {
    const bool is_hidden = verify_recoveries(alarm, effect);
    alarm.set_is_recovery_hidden(alarm.is_recovery_hidden() || is_hidden);
    const bool is_refuted = effect ? !effect->has_shift && effect->causes.empty() : !alarm.data_missing();
    const bool has_group =
        std::ranges::count(list_groups(alarm), snapshot_id, &protocol::KeptCauses::Group::snapshot_id) > 0;
    // A reference that has replaced an expired one may lack the readings already.
    if (effect && !effect->has_cost_precision && snapshot_id == alarm.reference_snapshot_id() &&
        (snapshot_id <= alarm.violation_snapshot_id() || !alarm.data_missing()) && list_groups(alarm).empty()) {
      raise_element_sigmas(alarm);
    }
    // Readings that have returned can leave fewer causes than are kept, which then show the recovery.
    const bool is_outdated = has_group && (is_refuted || (effect && effect->hidden_element_ids.empty()));
    if (is_outdated || (is_hidden && alarm.has_id() && effect && !effect->causes.empty())) {
      (*context_.cause_changes)[{alarm.id(), snapshot_id}] = effect ? effect->causes : std::vector<grid::KeptCause>();
    }
    const bool is_aged = observations_.snapshot_id - snapshot_id > kReferenceAgeMs;
    if (snapshot_id == alarm.reference_snapshot_id() &&
        (!effect || (is_aged && !effect->has_shift && !alarm.data_missing()))) {
      alarm.set_reference_snapshot_id(observations_.snapshot_id);
    }
  }

  Future<std::vector<bool>> confirm_alarms() {
    Alarms unexamined;
    Alarms examined;
    for (Alarm& alarm : *state_.mutable_open_alarms()) {
      if (alarm.has_id() && alarm.is_unconfirmed() && alarm.kind() != UNREPORTED_OPENING &&
          alarm.violation_snapshot_id() == observations_.snapshot_id) {
        if (!alarm.has_examined_bound()) {
          unexamined.push_back(&alarm);
        } else if (is_examination_due(alarm)) {
          examined.push_back(&alarm);
        }
      }
    }
    std::vector<Future<bool>> examinations;
    for (Alarm* const alarm : select_items(context_.has_successor ? Alarms() : unexamined, examined)) {
      const auto is_sufficient = [copy = *alarm, settings = settings_](const PublishedFeeders& group) {
        return is_measured_twice(group, copy, settings);
      };
      const auto examine = [copy = *alarm, settings = settings_](const Scope& scope) {
        return confirm_violation(scope.earlier, copy, settings);
      };
      examinations.push_back(
          run_examination(load_sufficient_scope(list_node_ids(*alarm), is_sufficient), examine,
                          std::bind_front(record_confirmation, std::ref(*alarm), compute_bound(*alarm).first)));
    }
    return join_futures(examinations);
  }

  EvaluationContext context_;
  Observations observations_;
  AlarmState state_;
  Settings settings_;
  // They count as missing. Each has the number of examinations that must still release it.
  std::map<ElementKey, std::size_t> unverified_elements_;
};

}  // namespace

Future<AlarmState> evaluate_observations(EvaluationContext context, Observations observations, AlarmState state) {
  return std::make_shared<Evaluator>(std::move(context), std::move(observations), std::move(state))
      ->evaluate_snapshot();
}

void update_kept_causes(const CauseChanges& changes, const AlarmState& state, protocol::KeptCauses& record) {
  CauseChanges groups = changes;
  for (const protocol::KeptCauses::Group& group : record.groups()) {
    groups.try_emplace({group.alarm_id(), group.snapshot_id()}, protocol::decode_causes(group));
  }
  record.clear_groups();
  for (std::size_t cause_count = 0; const auto& [key, causes] : groups) {
    const auto& [alarm_id, snapshot_id] = key;
    const bool has_cleared = alarm_id / kAlarmIdsPerArea == state.last_alarm_id() / kAlarmIdsPerArea &&
                             alarm_id <= state.last_alarm_id() &&
                             std::ranges::count(state.open_alarms(), alarm_id, &Alarm::id) == 0;
    if (!causes.empty() && !has_cleared && cause_count + causes.size() <= kKeptCauseLimit) {
      cause_count += causes.size();
      protocol::KeptCauses::Group& group = *record.add_groups();
      group.set_alarm_id(alarm_id);
      group.set_snapshot_id(snapshot_id);
      protocol::encode_causes(causes, group);
    }
  }
}

}  // namespace gridse::alarms
