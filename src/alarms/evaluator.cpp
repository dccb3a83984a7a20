#include "alarms/evaluator.h"

#include <numeric>

#include "alarms/alarm_store.h"
#include "alarms/examination.h"
#include "alarms/openings.h"
#include "alarms/settings.h"
#include "records/calibration/kept_causes.h"

namespace gridse::alarms {
namespace {

using protocol::Future;
using protocol::KeptCauses;

// An older reference is replaced if no reading that matters has been lost since.
// That is checked once in this time, and so are the alarms and doubts whose values have not changed.
constexpr std::int64_t kReferenceAgeMs = 60'000;
// Dropouts change a sigma by less.
constexpr double kSigmaGrowthLimit = 1.25;
constexpr int kKeptCauseLimit = 100'000;

auto list_groups(const KeptCauses& causes, const Alarm& alarm) {
  return std::ranges::equal_range(causes.groups(), alarm.id(), {}, &KeptCauses::Group::alarm_id);
}

// Returns the snapshots whose readings a recovery is compared with.
std::set<std::int64_t> list_reference_ids(const Alarm& alarm, const KeptCauses& causes) {
  std::set<std::int64_t> snapshot_ids{alarm.reference_snapshot_id(), alarm.violation_snapshot_id()};
  for (const KeptCauses::Group& group : list_groups(causes, alarm)) {
    snapshot_ids.insert(group.snapshot_id());
  }
  return snapshot_ids;
}

void record_confirmation(Alarm& alarm, double bound, const Confirmation& confirmation) {
  alarm.set_examined_bound(static_cast<float>(bound));
  if (confirmation.is_confirmed && !alarm.needs_trusted_sensors()) {
    alarm.clear_is_unconfirmed();
    alarm.clear_lone_sensor_id();
  } else if (confirmation.lone_sensor_id && !(alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id())) {
    alarm.set_lone_sensor_id(*confirmation.lone_sensor_id);
  }
}

// The tasks read only `settings_`, `context_.kept_causes` and their own copies.
class Evaluator : public std::enable_shared_from_this<Evaluator> {
 public:
  Evaluator(EvaluationContext context, Observations observations, AlarmState state)
      : context_(std::move(context)),
        observations_(std::move(observations)),
        snapshot_id_(observations_.snapshot_id),
        is_periodic_snapshot_(snapshot_id_ / kReferenceAgeMs != observations_.previous_snapshot_id / kReferenceAgeMs),
        state_(std::move(state)),
        settings_(complete_settings(state_.settings())),
        examiner_(context_, snapshot_id_, *context_.history) {}

  Future<AlarmState> evaluate_snapshot() {
    add_interruption_jobs();
    add_doubt_jobs();
    return examiner_.run_jobs(shared_from_this())
        .then([this](const auto&) {
          std::ranges::for_each(*state_.mutable_open_alarms(), std::bind_front(&Evaluator::add_recovery_jobs, this));
          return examiner_.run_jobs(shared_from_this());
        })
        .then([this](const auto&) {
          for (const auto& [key, count] : unverified_elements_) {
            observations_.values.erase(key);
          }
          apply_observations(observations_, context_.area, state_, *context_.foreign);
          std::ranges::for_each(*state_.mutable_open_alarms(), std::bind_front(&Evaluator::add_confirmation_job, this));
          return examiner_.run_jobs(shared_from_this());
        })
        .then([self = shared_from_this()](const auto&) { return self->state_; });
  }

 private:
  [[nodiscard]] const Observation* find_observation(const Alarm& alarm, Id element_id) const {
    const auto entry = observations_.values.find({alarm.kind(), element_id});
    return entry == observations_.values.end() ? nullptr : &entry->second;
  }

  // Those of the elements that have a value.
  [[nodiscard]] auto list_observations(const Alarm& alarm) const {
    return alarm.element_ids() | std::views::transform([&](Id id) { return find_observation(alarm, id); }) |
           std::views::filter(std::identity());
  }

  // Returns a node of each zone that has reported an element of `alarm`.
  [[nodiscard]] std::set<Id> list_node_ids(const Alarm& alarm) const {
    std::set<Id> node_ids;
    std::ranges::transform(list_observations(alarm), std::inserter(node_ids, node_ids.end()), &Observation::node_id);
    return node_ids;
  }

  // Returns Alarm.examined_bound for this snapshot, and the sigma of its element.
  [[nodiscard]] std::pair<double, double> compute_bound(const Alarm& alarm) const {
    std::pair bound(-1.0, 0.0);
    for (const Observation* const observation : list_observations(alarm)) {
      bound = std::max(bound, {observation->compute_significant_excess(-4), observation->sigma});
    }
    return bound;
  }

  [[nodiscard]] bool has_bound_changed(Kind kind, double examined_bound, std::pair<double, double> bound) const {
    return std::abs(bound.first - examined_bound) > std::max(get_deadband(settings_, kind) / 2, bound.second / 8);
  }

  [[nodiscard]] bool is_examination_due(const Alarm& alarm) const {
    return is_periodic_snapshot_ || has_bound_changed(alarm.kind(), alarm.examined_bound(), compute_bound(alarm));
  }

  [[nodiscard]] bool has_causes(const Alarm& alarm) const { return !list_groups(*context_.kept_causes, alarm).empty(); }

  // Only one snapshot shows that sensors have stopped, so an interruption stays until it has been examined.
  void add_interruption_jobs() {
    for (const auto& [feeder_id, interruption] : observations_.interruptions) {
      Interruption& outstanding = context_.history->interruptions.try_emplace(feeder_id, interruption).first->second;
      outstanding.sensors.insert(interruption.sensors.begin(), interruption.sensors.end());
      outstanding.branch_ids = interruption.branch_ids;
    }
    for (const auto& [feeder_id, interruption] : context_.history->interruptions) {
      examiner_.add_job(Urgency::kRequired,
                        std::bind_front(&Evaluator::examine_interruption, this, feeder_id, interruption));
    }
  }

  Future<std::size_t> examine_interruption(Id feeder_id, const Interruption& interruption) {
    return find_earlier_readings(context_.load_feeders, interruption).then([=, this](const EarlierReadings& earlier) {
      const auto examine_scope = [=, this](const Scope& scope, Reach) -> Conclusion {
        return [=, this, openings = observe_openings(scope.later, earlier, interruption.branch_ids)] {
          context_.history->interruptions.erase(feeder_id);
          // Per phase, a branch counts with its interrupted wire.
          for (const Observation& opening : openings) {
            Observation& kept =
                observations_.values.try_emplace({opening.kind, opening.element_id}, opening).first->second;
            kept = opening.compute_significant_excess(0) > kept.compute_significant_excess(0) ? opening : kept;
          }
        };
      };
      const auto handle_absence = [=, this](bool has_expired) {
        if (has_expired) {
          context_.history->interruptions.erase(feeder_id);
        }
      };
      return examiner_.run_examination(
          {snapshot_id_, {interruption.node_id}, Reach::kOwners, examine_scope, handle_absence});
    });
  }

  // Returns the keys of the open alarms that need trusted sensors.
  std::set<FeederKey> record_local_violations() {
    std::set<FeederKey> keys;
    for (const Alarm& alarm : state_.open_alarms() | std::views::filter(&Alarm::needs_trusted_sensors)) {
      keys.emplace(alarm.feeder_id(), alarm.kind());
    }
    std::set<FeederKey>& local_keys = context_.history->local_violations;
    std::erase_if(local_keys, [&](const FeederKey& key) { return !keys.contains(key); });
    for (const Observation& value :
         std::views::values(observations_.values) | std::views::filter(&Observation::is_trusted)) {
      local_keys.emplace(value.feeder_id, value.kind);
    }
    return keys;
  }

  // Readings of other substations can reveal a violation, so only the full scope shows that there is none. But that is
  // rare and costly, so it has a budget of its own.
  void add_doubt_jobs() {
    auto& bounds = context_.history->doubt_bounds;
    if (is_periodic_snapshot_) {
      std::erase_if(bounds, [this](const auto& entry) {
        return entry.first.second != Reach::kAll || !observations_.doubts.contains(entry.first.first);
      });
    }
    const std::set<FeederKey> trusted_keys = record_local_violations();
    for (const auto& [key, doubt] : observations_.doubts) {
      const bool is_local = context_.history->local_violations.contains(key);
      if (trusted_keys.contains(key)) {
        examiner_.add_job(Urgency::kRequired, std::bind_front(&Evaluator::examine_doubt, this, key,
                                                              is_local ? Reach::kNeighbors : Reach::kAll));
        continue;
      }
      for (const auto& [urgency, reach] :
           {std::pair(Urgency::kChanged, Reach::kNeighbors), {Urgency::kRoutine, Reach::kAll}}) {
        if (!bounds.contains({key, reach}) || has_bound_changed(key.second, bounds[{key, reach}], doubt.bound)) {
          examiner_.add_job(urgency, std::bind_front(&Evaluator::examine_doubt, this, key, reach));
        }
      }
    }
  }

  // Replaces the published values by those of the trusted sensors, where only these are violations.
  Future<std::size_t> examine_doubt(FeederKey key, Reach last_reach) {
    const Doubt doubt = observations_.doubts.at(key);
    const auto examine_scope = [=, this](const Scope& scope, Reach reach) -> Conclusion {
      const std::vector<Observation> violations = find_trusted_violations(scope.later, key.first, settings_);
      const bool is_violated = std::ranges::count(violations, key.second, &Observation::kind) > 0;
      if (!is_violated && reach != Reach::kAll &&
          (reach != last_reach || !has_voltmeter(collect_inputs(scope.later)))) {
        return nullptr;
      }
      return [=, this] {
        context_.history->doubt_bounds[{key, last_reach}] = is_violated ? estimation::kInfinity : doubt.bound.first;
        if (is_violated && reach == Reach::kAll) {
          context_.history->local_violations.erase(key);
        } else if (is_violated) {
          context_.history->local_violations.insert(key);
        }
        for (const Observation& violation : violations) {
          observations_.add_trusted_value(violation, settings_);
        }
      };
    };
    return examiner_.run_examination({snapshot_id_, {doubt.node_id}, Reach::kNeighbors, examine_scope});
  }

  // A sigma also grows with the load, with causes that are outdated, and to cover the fault of a lone voltmeter. Only
  // an examination tells that from a loss.
  [[nodiscard]] bool may_have_recovered(const Alarm& alarm, Observation value) const {
    const double sigma = has_causes(alarm) ? get_violation_sigma(alarm, value.element_id) : value.sigma;
    value.sigma = alarm.kind() == OVERLOAD ? std::min(value.sigma, sigma) : 0;
    return has_recovered(alarm, value, value.sigma, settings_);
  }

  // Holds back the elements that would leave `alarm`, if lost readings may be the reason. Returns how urgent their
  // examination is, if there are any.
  std::optional<Urgency> hold_back_recoveries(const Alarm& alarm) {
    std::vector<Id> candidate_ids;
    int leaving_count = 0;
    bool has_sigma_grown = false;
    const auto may_leave = [&](const Observation* value) { return may_have_recovered(alarm, *value); };
    const bool ignores_growth = alarm.has_id() && is_examination_due(alarm) &&
                                (has_causes(alarm) || std::ranges::all_of(list_observations(alarm), may_leave));
    for (const Id element_id : alarm.element_ids()) {
      const Observation* const observation = find_observation(alarm, element_id);
      if (observation == nullptr) {
        leaving_count += observations_.absent.contains(alarm.kind(), element_id) ? 1 : 0;
        continue;
      }
      const double sigma = get_violation_sigma(alarm, element_id);
      const bool is_leaving = has_recovered(alarm, *observation, sigma, settings_);
      leaving_count += is_leaving ? 1 : 0;
      if (observation->is_energized && (is_leaving || (ignores_growth && may_have_recovered(alarm, *observation)))) {
        candidate_ids.push_back(element_id);
        has_sigma_grown |= observation->sigma > kSigmaGrowthLimit * sigma || !is_leaving;
      }
    }
    const bool is_ending = leaving_count == alarm.element_ids_size();
    if (candidate_ids.empty() || !(has_sigma_grown || alarm.needs_trusted_sensors() || (alarm.has_id() && is_ending))) {
      return std::nullopt;
    }
    for (const Id element_id : candidate_ids) {
      unverified_elements_[{alarm.kind(), element_id}] = 0;
    }
    if (!is_ending) {
      return ignores_growth ? Urgency::kChanged : Urgency::kRoutine;
    }
    return alarm.is_recovery_hidden() && !has_causes(alarm) ? Urgency::kChanged : Urgency::kRequired;
  }

  void add_recovery_jobs(Alarm& alarm) {
    if (alarm.kind() == UNREPORTED_OPENING) {
      return;
    }
    if (alarm.violation_snapshot_id() == 0) {
      alarm.set_reference_snapshot_id(alarm.observed_snapshot_id());
      alarm.set_violation_snapshot_id(alarm.observed_snapshot_id());
    }
    std::optional<Urgency> urgency = hold_back_recoveries(alarm);
    alarm.set_is_recovery_hidden(urgency && alarm.is_recovery_hidden());
    // A cause also widens the later held values of its sensor, so those change no bound.
    if (urgency.value_or(Urgency::kRoutine) == Urgency::kRoutine && has_causes(alarm) &&
        (is_examination_due(alarm) || std::ranges::any_of(list_observations(alarm), &Observation::has_held_values))) {
      urgency = Urgency::kChanged;
    } else if (!urgency && is_periodic_snapshot_ && snapshot_id_ - alarm.reference_snapshot_id() > kReferenceAgeMs) {
      urgency = Urgency::kRoutine;
    }
    if (urgency) {
      examiner_.add_job(*urgency, std::bind_front(&Evaluator::examine_recovery, this, std::ref(alarm)));
    }
    for (const std::int64_t earlier_id : list_reference_ids(alarm, *context_.kept_causes)) {
      if (alarm.has_id() && context_.expiring_ids.first <= earlier_id && earlier_id < context_.expiring_ids.second &&
          (alarm.data_missing() || has_causes(alarm) || snapshot_id_ - earlier_id > 2 * kReferenceAgeMs) &&
          !context_.history->archives.entries.contains({alarm.id(), earlier_id})) {
        examiner_.add_job(Urgency::kRequired,
                          std::bind_front(&Evaluator::archive_readings, this, std::cref(alarm), earlier_id));
      }
    }
  }

  Future<std::size_t> archive_readings(const Alarm& alarm, std::int64_t earlier_id) {
    const auto examine_scope = [=, this, alarm_id = alarm.id()](const Scope& scope, Reach) -> Conclusion {
      return [this, archive = protocol::encode_archive(alarm_id, earlier_id, scope.earlier)] {
        context_.history->archives.add_archive(archive);
      };
    };
    std::set<Id> node_ids = list_node_ids(alarm);
    if (const auto entry = observations_.feeder_node_ids.find(alarm.feeder_id());
        entry != observations_.feeder_node_ids.end()) {
      node_ids.insert(entry->second);
    }
    return examiner_.run_examination({earlier_id, node_ids, Reach::kAll, examine_scope});
  }

  Future<std::size_t> examine_recovery(Alarm& alarm) {
    // The present readings of a lone sensor decide its delay, so no earlier ones are loaded.
    const bool has_lone_delay = !alarm.has_id() && alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id();
    const std::set<std::int64_t> earlier_ids =
        has_lone_delay ? std::set{snapshot_id_} : list_reference_ids(alarm, *context_.kept_causes);
    Recovery recovery{.alarm = alarm, .needs_new_values = has_causes(alarm)};
    for (const Id element_id : alarm.element_ids()) {
      if (const auto element = unverified_elements_.find({alarm.kind(), element_id});
          element != unverified_elements_.end()) {
        element->second = earlier_ids.size();
        recovery.candidate_ids.insert(element_id);
        recovery.needs_new_values |= !has_recovered(alarm, observations_.values.at(element->first),
                                                    get_violation_sigma(alarm, element_id), settings_);
      }
    }
    if (alarm.has_examined_bound() || !alarm.is_unconfirmed()) {
      alarm.set_examined_bound(static_cast<float>(compute_bound(alarm).first));
    }
    alarm.clear_is_recovery_hidden();
    std::vector<Future<std::size_t>> runs;
    runs.reserve(earlier_ids.size());
    for (const std::int64_t earlier_id : earlier_ids) {
      runs.push_back(examiner_.run_examination(make_comparison(alarm, earlier_id, recovery)));
    }
    return join_futures(runs).then([](const auto& counts) { return std::reduce(counts.begin(), counts.end()); });
  }

  Examination make_comparison(Alarm& alarm, std::int64_t earlier_id, const Recovery& recovery) {
    const auto use_effect = std::bind_front(&Evaluator::use_loss_effect, this, std::ref(alarm), earlier_id);
    const auto& archives = context_.history->archives.entries;
    const auto entry =
        earlier_id < context_.expiring_ids.first ? archives.find({alarm.id(), earlier_id}) : archives.end();
    const std::shared_ptr<Archive> archive = entry == archives.end() ? nullptr : std::make_shared<Archive>();
    const auto set_archive = [archive](const std::shared_ptr<const Archive>& loaded) {
      *archive = *loaded;
      return true;
    };
    const bool is_violation_local = !alarm.needs_trusted_sensors() ||
                                    context_.history->local_violations.contains({alarm.feeder_id(), alarm.kind()});
    const auto examine_scope = [=, this](const Scope& scope, Reach reach) -> Conclusion {
      std::optional<LossEffect> effect = check_trusted_sensors(scope, reach, recovery.alarm, settings_);
      if (effect) {
        return std::bind_front(use_effect, effect);
      }
      const PublishedFeeders earlier = archive == nullptr ? scope.earlier : decode_archive(*archive, scope.later);
      const std::set<Id> doubted_ids =
          list_doubted_recoveries(earlier, scope.later, reach == Reach::kAll, recovery, settings_);
      if (reach == Reach::kAll) {
        effect = compute_loss_effect(earlier, scope.later, recovery, settings_);
        effect->hidden_element_ids.insert(doubted_ids.begin(), doubted_ids.end());
        effect->has_shift |= !doubted_ids.empty();
        effect->has_cost_precision |= !doubted_ids.empty();
      } else if (doubted_ids.empty() && shows_recovery(scope, recovery, settings_)) {
        effect = {.has_shift = true};
      } else if (doubted_ids.empty() && reach == Reach::kNeighbors && is_violation_local) {
        effect = compute_local_loss_effect(scope, recovery, settings_);
      }
      return effect ? std::bind_front(use_effect, effect) : Conclusion();
    };
    // A snapshot that cannot be read must not hold the alarm for ever.
    const auto handle_absence = [=, this, violation_id = alarm.violation_snapshot_id()](bool has_expired) {
      if (has_expired || snapshot_id_ - violation_id > kReferenceAgeMs) {
        use_effect(std::nullopt);
      }
    };
    const bool may_be_local = archive == nullptr && !recovery.needs_new_values && !recovery.candidate_ids.empty();
    return {archive == nullptr ? earlier_id : snapshot_id_,
            list_node_ids(alarm),
            may_be_local ? Reach::kOwners : Reach::kAll,
            examine_scope,
            handle_absence,
            archive == nullptr ? Future(true) : context_.load_archive(entry->second).then(set_archive)};
  }

  // Returns whether lost readings can explain the recovery of one of the elements.
  bool verify_recoveries(Alarm& alarm, const std::optional<LossEffect>& effect) {
    bool is_hidden = false;
    for (const Id element_id : alarm.element_ids()) {
      const auto element = unverified_elements_.find({alarm.kind(), element_id});
      if (element == unverified_elements_.end()) {
        continue;
      }
      Observation& observation = observations_.values.at(element->first);
      // Without the readings of the violation, only the return of its sigma shows that they are back.
      if (effect ? effect->hidden_element_ids.contains(element_id)
                 : alarm.data_missing() &&
                       observation.sigma > kSigmaGrowthLimit * get_violation_sigma(alarm, element_id)) {
        is_hidden = true;
      } else if (--element->second == 0) {
        unverified_elements_.erase(element);
        observation.is_recovery_shown = effect.has_value();
        if (effect && effect->uncertain_element_ids.contains(element_id)) {
          alarm.set_has_uncertain_recovery(true);
        }
      }
    }
    return is_hidden;
  }

  void raise_element_sigmas(Alarm& alarm) {
    for (int index = 0; index < alarm.element_sigmas_size(); ++index) {
      if (const Observation* const observation = find_observation(alarm, alarm.element_ids(index))) {
        alarm.set_element_sigmas(index, std::max(alarm.element_sigmas(index), static_cast<float>(observation->sigma)));
      }
    }
  }

  // `effect` is that of the readings lost since `earlier_id`, or empty if those are unknown.
  void use_loss_effect(Alarm& alarm, std::int64_t earlier_id, const std::optional<LossEffect>& effect) {
    const bool is_hidden = verify_recoveries(alarm, effect);
    alarm.set_is_recovery_hidden(alarm.is_recovery_hidden() || is_hidden);
    const bool is_refuted = effect ? !effect->has_shift && effect->causes.empty() : !alarm.data_missing();
    const bool is_reference = earlier_id == alarm.reference_snapshot_id();
    // A reference that has replaced an expired one may lack the readings already.
    if (effect && !effect->has_cost_precision && is_reference &&
        (earlier_id <= alarm.violation_snapshot_id() || !alarm.data_missing()) && !has_causes(alarm)) {
      raise_element_sigmas(alarm);
    }
    // Readings that have returned can leave fewer causes than are kept, which then show the recovery.
    const bool is_outdated = std::ranges::count(list_groups(*context_.kept_causes, alarm), earlier_id,
                                                &KeptCauses::Group::snapshot_id) > 0 &&
                             (is_refuted || (effect && effect->hidden_element_ids.empty()));
    if (is_outdated || (is_hidden && alarm.has_id() && effect && !effect->causes.empty())) {
      KeptCauses::Group& group = *context_.history->cause_changes.add_groups();
      group.set_alarm_id(alarm.id());
      group.set_snapshot_id(earlier_id);
      protocol::encode_causes(effect.value_or(LossEffect()).causes, group);
    }
    const bool is_aged = snapshot_id_ - earlier_id > kReferenceAgeMs;
    if (is_reference && (!effect || (is_aged && !effect->has_shift && !alarm.data_missing()))) {
      alarm.set_reference_snapshot_id(snapshot_id_);
    }
  }

  void add_confirmation_job(Alarm& alarm) {
    // While a doubted sensor is needed, the alarm cannot be confirmed.
    if (!alarm.has_id() || !alarm.is_unconfirmed() || alarm.kind() == UNREPORTED_OPENING ||
        alarm.violation_snapshot_id() != snapshot_id_ || context_.has_successor ||
        (alarm.needs_trusted_sensors() && alarm.has_lone_sensor_id()) ||
        (alarm.has_examined_bound() && !is_examination_due(alarm))) {
      return;
    }
    examiner_.add_job(alarm.has_examined_bound() ? Urgency::kRoutine : Urgency::kRequired,
                      std::bind_front(&Evaluator::examine_violation, this, std::ref(alarm)));
  }

  // More readings cannot take a confirmation back, but they can give one.
  Future<std::size_t> examine_violation(Alarm& alarm) {
    const auto record = std::bind_front(record_confirmation, std::ref(alarm), compute_bound(alarm).first);
    const auto examine_scope = [=, this, copy = std::make_shared<Alarm>(alarm)](const Scope& scope, Reach reach) {
      const bool is_measured = is_measured_twice(scope.later, *copy, settings_);
      const Confirmation confirmation = is_measured || reach == Reach::kOwners
                                            ? Confirmation{is_measured}
                                            : confirm_violation(scope.later, *copy, settings_);
      if (confirmation.lone_sensor_id) {
        copy->set_lone_sensor_id(*confirmation.lone_sensor_id);
      }
      return confirmation.is_confirmed || reach == Reach::kAll ? std::bind_front(record, confirmation) : Conclusion();
    };
    return examiner_.run_examination({snapshot_id_, list_node_ids(alarm),
                                      alarm.kind() == OVERLOAD ? Reach::kNeighbors : Reach::kOwners, examine_scope});
  }

  const EvaluationContext context_;
  Observations observations_;
  const std::int64_t snapshot_id_;
  const bool is_periodic_snapshot_;
  AlarmState state_;
  const Settings settings_;
  Examiner examiner_;
  // They count as missing. Each has the number of examinations that must still release it.
  std::map<ElementKey, std::size_t> unverified_elements_;
};

}  // namespace

Future<AlarmState> evaluate_observations(EvaluationContext context, Observations observations, AlarmState state) {
  return std::make_shared<Evaluator>(std::move(context), std::move(observations), std::move(state))
      ->evaluate_snapshot();
}

void update_kept_causes(const KeptCauses& changes, const AlarmState& state, KeptCauses& record) {
  // The last of `changes` wins.
  std::map<std::pair<std::int64_t, std::int64_t>, KeptCauses::Group> groups;
  for (const KeptCauses* const causes : {&std::as_const(record), &changes}) {
    for (const KeptCauses::Group& group : causes->groups()) {
      groups[{group.alarm_id(), group.snapshot_id()}] = group;
    }
  }
  record.clear_groups();
  record.clear_archives();
  for (int remaining_count = kKeptCauseLimit; auto& [key, group] : groups) {
    const bool is_needed = std::ranges::count(state.open_alarms(), key.first, &Alarm::id) > 0 ||
                           key.first / kAlarmIdsPerArea != state.last_alarm_id() / kAlarmIdsPerArea ||
                           key.first > state.last_alarm_id();
    if (is_needed && !group.causes().empty() && group.causes_size() <= remaining_count) {
      remaining_count -= group.causes_size();
      *record.add_groups() = std::move(group);
    }
  }
}

void remove_needless_archives(const AlarmState& state, const KeptCauses& causes, Archives& archives) {
  const auto is_needless = [&](const auto& entry) {
    const auto [alarm_id, snapshot_id] = entry.first;
    const auto alarm = std::ranges::find(state.open_alarms(), alarm_id, &Alarm::id);
    return alarm == state.open_alarms().end() ? alarm_id <= state.last_alarm_id()
                                              : snapshot_id <= state.evaluated_snapshot_id() &&
                                                    !list_reference_ids(*alarm, causes).contains(snapshot_id);
  };
  archives.is_index_outdated |= std::erase_if(archives.entries, is_needless) > 0;
}

}  // namespace gridse::alarms
