#include "alarms/alarm_store.h"

#include "protocol/log_keys.h"
#include "protocol/reader/read_error.h"
#include "protocol/record_codec.h"

namespace gridse::alarms {
namespace {

using protocol::TransactionResult;

constexpr const char* kAlarmKey = "gridse/alarms";
constexpr int kUpdateAttemptLimit = 16;

StoredState decode_state(const TransactionResult& result) try {
  StoredState stored;
  for (const protocol::KeyValue& entry : result.ranges.at(0)) {
    stored.state = protocol::decode_record<AlarmState>(entry.value);
    stored.revision = entry.mod_revision;
  }
  for (const protocol::KeyValue& entry : result.ranges.at(1)) {
    stored.decided_snapshot_id = protocol::decode_record<protocol::CommitRecord>(entry.value).snapshot_id();
  }
  return stored;
} catch (const InputError& error) {
  // Not the client's input, so not an InputError.
  throw std::runtime_error(error.what());
}

}  // namespace

Future<StoredState> AlarmStore::read_state(Consistency consistency) {
  protocol::Transaction transaction{.on_success = {protocol::RangeOperation{kAlarmKey},
                                                   protocol::RangeOperation{protocol::kCommitLog.get_head_key()}}};
  if (consistency == Consistency::kLinearizable) {
    transaction.on_success.emplace_back(protocol::PutOperation{protocol::kBarrierKey});
  }
  return run_transaction(std::move(transaction)).then(decode_state);
}

Future<bool> AlarmStore::replace_state(std::int64_t revision, AlarmState state) {
  return run_transaction({.comparisons = {{kAlarmKey, revision}},
                          .on_success = {protocol::PutOperation{kAlarmKey, protocol::encode_record(std::move(state))}}})
      .then([](const TransactionResult& result) { return result.succeeded; });
}

Future<AlarmState> AlarmStore::update_state(Update update) {
  Future<AlarmState> updated;
  const Future<std::monostate> previous_update = std::exchange(last_update_, {});
  updated.on_ready([completion = last_update_](const auto&) { completion.set_result(std::monostate()); });
  previous_update.on_ready([this, updated, update = std::move(update)](const auto&) {
    updated.set_result(apply_update(update, kUpdateAttemptLimit));
  });
  return updated;
}

Future<AlarmState> AlarmStore::apply_update(const Update& update, int remaining_attempt_count) {
  if (remaining_attempt_count == 0) {
    throw protocol::UnavailableError(
        fmt::format("{} attempts to update the alarms conflicted with other updates", kUpdateAttemptLimit));
  }
  return read_state(Consistency::kLinearizable).then([=, this](StoredState stored) {
    update(stored.state);
    return replace_state(stored.revision, stored.state).then([=, this](bool is_replaced) {
      return is_replaced ? Future(stored.state) : apply_update(update, remaining_attempt_count - 1);
    });
  });
}

Future<TransactionResult> AlarmStore::run_transaction(protocol::Transaction transaction) {
  const Future<std::optional<TransactionResult>> answer;
  environment_.run_transaction(std::move(transaction), [answer](auto result) { answer.set_result(std::move(result)); });
  return answer.then([](const std::optional<TransactionResult>& result) {
    if (!result) {
      throw protocol::UnavailableError("the gateway cannot reach a quorum of etcd");
    }
    return *result;
  });
}

}  // namespace gridse::alarms
