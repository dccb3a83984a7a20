#include "alarms/alarm_store.h"

#include <ranges>

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "cluster/transaction.h"

namespace gridse::alarms {
namespace {

using protocol::TransactionResult;

constexpr int kUpdateAttemptLimit = 16;
constexpr std::string_view kAcknowledgementKeyPrefix = "gridse/alarms/acknowledgements/";
// A backup omits these keys.
constexpr std::string_view kClaimKeyPrefix = "gridse/alarm_claims/";
constexpr std::string_view kExchangeKeyPrefix = "gridse/alarm_exchanges/";
constexpr std::string_view kProgressKeyPrefix = "gridse/alarm_progress/";
// A transaction has at most 128 operations.
constexpr std::size_t kRelatedAreaLimit = 32;

AlarmState decode_value(const protocol::KeyValue& entry) try {
  return protocol::decode_record<AlarmState>(entry.value);
} catch (const InputError& error) {
  // Not the client's input, so not an InputError.
  throw std::runtime_error(error.what());
}

Future<TransactionResult> read_ranges(protocol::Environment& environment, std::vector<protocol::Operation> ranges,
                                      Consistency consistency) {
  if (consistency == Consistency::kLinearizable) {
    ranges.emplace_back(protocol::PutOperation{protocol::kBarrierKey});
  }
  return run_transaction(environment, {.on_success = std::move(ranges)});
}

// The first acknowledgement of an alarm stands. Returns those that `target` has gained, as `open_alarms`.
AlarmState copy_acknowledgements(const AlarmState& source, AlarmState& target) {
  std::map<std::int64_t, const Alarm*> acknowledged;
  for (const auto* list : {&source.open_alarms(), &source.cleared_alarms()}) {
    for (const Alarm& alarm : *list) {
      if (alarm.has_acknowledged_by()) {
        acknowledged.try_emplace(alarm.id(), &alarm);
      }
    }
  }
  AlarmState copied;
  for (auto* list : {target.mutable_open_alarms(), target.mutable_cleared_alarms(), target.mutable_evicted_alarms()}) {
    for (Alarm& alarm : *list) {
      const auto match = acknowledged.find(alarm.id());
      if (alarm.has_id() && !alarm.has_acknowledged_by() && match != acknowledged.end()) {
        for (Alarm* const copy : {&alarm, copied.add_open_alarms()}) {
          copy->set_id(match->first);
          copy->set_acknowledged_by(match->second->acknowledged_by());
          copy->set_acknowledged_time_ms(match->second->acknowledged_time_ms());
        }
      }
    }
  }
  return copied;
}

StoredState decode_state(const TransactionResult& result) {
  StoredState stored;
  for (const protocol::KeyValue& entry : result.ranges.at(0)) {
    stored.state = decode_value(entry);
    stored.revision = entry.mod_revision;
  }
  for (const protocol::KeyValue& entry : result.ranges.at(1)) {
    *stored.state.mutable_settings() = decode_value(entry).settings();
  }
  for (const protocol::KeyValue& entry : result.ranges.at(2)) {
    stored.decided_snapshot_id = protocol::decode_record<protocol::CommitRecord>(entry.value).snapshot_id();
  }
  for (const protocol::KeyValue& entry : result.ranges | std::views::drop(3) | std::views::join) {
    stored.acknowledgements = copy_acknowledgements(decode_value(entry), stored.state);
    stored.acknowledgement_revision = entry.mod_revision;
  }
  return stored;
}

std::string format_key(std::string_view prefix, std::int64_t area) { return fmt::format("{}{:010}", prefix, area); }

std::string get_exchange_key(std::int64_t snapshot_id) {
  return fmt::format("{}{:020}", kExchangeKeyPrefix, snapshot_id);
}

protocol::RangeOperation make_area_range(std::string_view prefix, std::int64_t first_area) {
  return {format_key(prefix, first_area), std::string(prefix) + '\xff'};
}

AreaStates decode_areas(const std::vector<protocol::KeyValue>& entries) {
  AreaStates states;
  for (const protocol::KeyValue& entry : entries) {
    states[std::stoll(entry.key.substr(entry.key.rfind('/') + 1))] = decode_value(entry);
  }
  return states;
}

// Returns the key of the acknowledgements that belong to the state under `key`, if that is an area's.
std::optional<std::string> find_acknowledgement_key(const std::string& key) {
  const std::string_view prefix = kAreaKeyPrefix;
  return key.starts_with(prefix) ? std::optional(std::string(kAcknowledgementKeyPrefix) + key.substr(prefix.size()))
                                 : std::nullopt;
}

void check_attempt_count(int remaining_attempt_count) {
  if (remaining_attempt_count == 0) {
    throw protocol::UnavailableError(
        fmt::format("{} attempts to update the alarms conflicted with other updates", kUpdateAttemptLimit));
  }
}

}  // namespace

std::array<protocol::RangeOperation, 2> make_area_reads(std::int64_t first_area) {
  return {make_area_range(kAreaKeyPrefix, first_area), make_area_range(kAcknowledgementKeyPrefix, first_area)};
}

AreaStates decode_area_states(const std::vector<protocol::KeyValue>& states,
                              const std::vector<protocol::KeyValue>& acknowledgements) {
  AreaStates decoded = decode_areas(states);
  for (const auto& [area, source] : decode_areas(acknowledgements)) {
    if (const auto entry = decoded.find(area); entry != decoded.end()) {
      copy_acknowledgements(source, entry->second);
    }
  }
  return decoded;
}

std::string get_area_key(std::int64_t area) { return format_key(kAreaKeyPrefix, area); }

std::string get_progress_key(std::int64_t area) { return format_key(kProgressKeyPrefix, area); }

std::string get_eviction_key(std::int64_t area, std::int64_t snapshot_id) {
  return fmt::format("{}/{:020}", format_key(kEvictionKeyPrefix, area), snapshot_id);
}

Future<StoredState> AlarmStore::read_state(const std::string& key, Consistency consistency) {
  Operations reads{protocol::RangeOperation{key}, protocol::RangeOperation{kSettingsKey},
                   protocol::RangeOperation{protocol::kCommitLog.get_head_key()}};
  if (const std::optional<std::string> acknowledgement_key = find_acknowledgement_key(key)) {
    reads.emplace_back(protocol::RangeOperation{*acknowledgement_key});
  }
  return read_ranges(environment_, std::move(reads), consistency).then(decode_state);
}

Future<AreaStates> AlarmStore::read_areas(std::int64_t first_area, Consistency consistency) {
  const auto [states, acknowledgements] = make_area_reads(first_area);
  return read_ranges(environment_, {states, acknowledgements}, consistency).then([](const TransactionResult& result) {
    return decode_area_states(result.ranges.at(0), result.ranges.at(1));
  });
}

Future<ClaimResult> AlarmStore::claim_alarms(std::int64_t area, const AlarmState& claim, const RelatedAreas& related) {
  const bool reads_all = !related.areas || related.areas->size() > kRelatedAreaLimit;
  Operations operations{
      protocol::RangeOperation{get_exchange_key(claim.evaluated_snapshot_id() + 1), get_exchange_key(INT64_MAX), 1}};
  for (const std::int64_t other : reads_all ? std::set<std::int64_t>{0} : *related.areas) {
    for (const std::string_view prefix : {std::string_view(kAreaKeyPrefix), kClaimKeyPrefix}) {
      operations.emplace_back(reads_all ? make_area_range(prefix, 0)
                                        : protocol::RangeOperation{format_key(prefix, other)});
    }
  }
  if (operations.size() > 1) {
    operations.emplace_back(
        protocol::DeleteOperation{get_exchange_key(0), get_exchange_key(related.exchange_snapshot_id)});
    operations.emplace_back(protocol::PutOperation{get_exchange_key(related.exchange_snapshot_id)});
  }
  operations.emplace_back(protocol::PutOperation{format_key(kClaimKeyPrefix, area), protocol::encode_record(claim)});
  return run_transaction(environment_, {.on_success = operations}).then([=, this](const TransactionResult& result) {
    if (!reads_all && !result.ranges.at(0).empty()) {
      return claim_alarms(area, claim, {std::nullopt, related.exchange_snapshot_id});
    }
    ClaimResult read;
    for (std::size_t index = 1; index < result.ranges.size(); ++index) {
      (index % 2 == 1 ? read.states : read.claims).merge(decode_areas(result.ranges[index]));
    }
    read.states.erase(area);
    read.claims.erase(area);
    return Future(read);
  });
}

Future<AlarmState> AlarmStore::store_evaluation(std::int64_t area, const StoredState& stored, const AlarmState& state) {
  AlarmState progress;
  progress.set_evaluated_snapshot_id(state.evaluated_snapshot_id());
  progress.set_evaluator_id(state.evaluator_id());
  const Operations operations{protocol::DeleteOperation{format_key(kClaimKeyPrefix, area)},
                              protocol::PutOperation{get_progress_key(area), protocol::encode_record(progress)}};
  const auto merge_states = [state, evaluated_id = stored.state.evaluated_snapshot_id(),
                             evaluator_id = stored.state.evaluator_id()](AlarmState& current) {
    if (current.evaluated_snapshot_id() != evaluated_id || current.evaluator_id() != evaluator_id) {
      throw protocol::UnavailableError("another evaluation of the area has been stored");
    }
    copy_acknowledgements(std::exchange(current, state), current);
  };
  return replace_state(get_area_key(area), stored, state, operations)
      .then([=, this](bool is_replaced) {
        return is_replaced ? Future(state) : update_state(get_area_key(area), merge_states, operations);
      })
      .then([](AlarmState written) {
        written.clear_evicted_alarms();
        return written;
      });
}

Future<bool> AlarmStore::replace_state(const std::string& key, const StoredState& stored, AlarmState state,
                                       Operations operations) {
  protocol::Transaction transaction{.comparisons = {{key, stored.revision}}, .on_success = std::move(operations)};
  if (!state.evicted_alarms().empty()) {
    // No read merges a later acknowledgement into an evicted alarm.
    transaction.comparisons.push_back({find_acknowledgement_key(key).value(), stored.acknowledgement_revision});
    AlarmState batch;
    batch.set_evaluated_snapshot_id(state.evaluated_snapshot_id());
    batch.mutable_evicted_alarms()->Swap(state.mutable_evicted_alarms());
    transaction.on_success.emplace_back(protocol::PutOperation{
        get_eviction_key(state.last_alarm_id() / kAlarmIdsPerArea, state.evaluated_snapshot_id()),
        protocol::encode_record(batch)});
  }
  transaction.on_success.emplace_back(protocol::PutOperation{key, protocol::encode_record(std::move(state))});
  return run_transaction(environment_, std::move(transaction)).then([](const TransactionResult& result) {
    return result.succeeded;
  });
}

template <typename Write>
std::invoke_result_t<Write> AlarmStore::run_in_sequence(Write write) {
  const Future<std::monostate> completion;
  auto result =
      std::exchange(last_update_, completion).then([write = std::move(write)](std::monostate) { return write(); });
  result.on_ready([completion](const auto&) { completion.set_result(std::monostate()); });
  return result;
}

Future<std::optional<Alarm>> AlarmStore::acknowledge_alarm(const Alarm& acknowledgement) {
  const std::int64_t area = acknowledgement.id() / kAlarmIdsPerArea;
  const auto [batch, is_new] = waiting_batches_.try_emplace(area);
  *batch->second.acknowledgements.add_open_alarms() = acknowledgement;
  const Future<SharedState> result = batch->second.result;
  if (is_new) {
    result.set_result(run_in_sequence([this, area] {
      return store_acknowledgements(area, waiting_batches_.extract(area).mapped().acknowledgements,
                                    kUpdateAttemptLimit);
    }));
  }
  return result.then([id = acknowledgement.id()](const SharedState& state) -> std::optional<Alarm> {
    for (const auto* list : {&state->open_alarms(), &state->cleared_alarms()}) {
      if (const auto alarm = std::ranges::find(*list, id, &Alarm::id); alarm != list->end() && alarm->has_id()) {
        return *alarm;
      }
    }
    return std::nullopt;
  });
}

Future<AlarmStore::SharedState> AlarmStore::store_acknowledgements(std::int64_t area,
                                                                   const AlarmState& acknowledgements,
                                                                   int remaining_attempt_count) {
  check_attempt_count(remaining_attempt_count);
  return read_state(get_area_key(area), Consistency::kLinearizable).then([=, this](StoredState stored) {
    const AlarmState added = copy_acknowledgements(acknowledgements, stored.state);
    const SharedState state = std::make_shared<const AlarmState>(std::move(stored.state));
    if (added.open_alarms().empty()) {
      return Future(state);
    }
    stored.acknowledgements.MergeFrom(added);
    const std::string key = format_key(kAcknowledgementKeyPrefix, area);
    // The first comparison fails if an evaluation may have evicted one of the alarms.
    return run_transaction(
               environment_,
               {.comparisons = {{get_area_key(area), stored.revision}, {key, stored.acknowledgement_revision}},
                .on_success = {protocol::PutOperation{key, protocol::encode_record(stored.acknowledgements)}}})
        .then([=, this](const TransactionResult& result) {
          return result.succeeded ? Future(state)
                                  : store_acknowledgements(area, acknowledgements, remaining_attempt_count - 1);
        });
  });
}

Future<AlarmState> AlarmStore::update_state(const std::string& key, Update update, Operations operations) {
  return run_in_sequence([this, key, update = std::move(update), operations = std::move(operations)] {
    return apply_update(key, update, operations, kUpdateAttemptLimit);
  });
}

Future<AlarmState> AlarmStore::apply_update(const std::string& key, const Update& update, const Operations& operations,
                                            int remaining_attempt_count) {
  check_attempt_count(remaining_attempt_count);
  return read_state(key, Consistency::kLinearizable).then([=, this](StoredState stored) {
    const std::string previous_bytes = stored.state.SerializeAsString();
    update(stored.state);
    if (stored.state.SerializeAsString() == previous_bytes) {
      return Future(stored.state);
    }
    return replace_state(key, stored, stored.state, operations).then([=, this](bool is_replaced) {
      return is_replaced ? Future(stored.state) : apply_update(key, update, operations, remaining_attempt_count - 1);
    });
  });
}

}  // namespace gridse::alarms
