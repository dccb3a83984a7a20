#include "simulation/faults/delay_model.h"

#include <fmt/chrono.h>

#include "simulation/trace_format.h"

namespace gridse::simulation {
namespace {

using protocol::Envelope;
using TransactionDelays = protocol::FaultModel::TransactionDelays;

constexpr Duration kHedgeDelay{30};
constexpr Duration kTransactionTimeout = protocol::Simulation::kTransactionTimeout;

bool is_read_only(const protocol::Transaction& transaction) {
  const auto is_read = [](const auto& operation) {
    return std::holds_alternative<protocol::RangeOperation>(operation);
  };
  return std::ranges::all_of(transaction.on_success, is_read) && std::ranges::all_of(transaction.on_failure, is_read);
}

Duration get_round_trip_time(const TransactionDelays& attempt) {
  return attempt.request && attempt.reply ? *attempt.request + *attempt.reply : Duration::max();
}

}  // namespace

DelayModel::DelayModel(Context& context) : context_(context) {
  context.simulation.get_fault_model() = {
      .get_message_delays = std::bind_front(&DelayModel::draw_message_delays, this),
      .get_transaction_delays = std::bind_front(&DelayModel::draw_transaction_delays, this),
      .get_compute_duration = std::bind_front(&DelayModel::draw_task_duration, this, kCpu),
      .get_disk_duration = std::bind_front(&DelayModel::draw_task_duration, this, kDisk)};
  context.cluster.worker_options.before_zone_estimate = [this](SnapshotId, Id zone_id) {
    is_task_stalled_ |= context_.get_time_ms() < stall_end_ms_ && zone_id % stalled_zone_id_divisor_ == 0;
    return !is_task_stalled_;
  };
}

void DelayModel::stall_zones(Id zone_id_divisor, std::int64_t end_ms) {
  stalled_zone_id_divisor_ = zone_id_divisor;
  stall_end_ms_ = end_ms;
}

void DelayModel::freeze_etcd_replica(std::int64_t end_ms) {
  frozen_replica_ = std::make_shared<protocol::MemoryKeyValueStore>(context_.simulation.get_key_value_store());
  freeze_end_ms_ = end_ms;
}

// etcd's leader is in another site, and waits for a member in a third.
Duration DelayModel::get_site_delay(const Transfer& transfer) const {
  if (transfer.sender == kEtcd || transfer.receiver == kEtcd) {
    return 2 * context_.scenario.site_delay;
  }
  const auto sender = context_.descriptions.find(transfer.sender);
  const auto receiver = context_.descriptions.find(transfer.receiver);
  const bool is_remote = sender != context_.descriptions.end() && receiver != context_.descriptions.end() &&
                         sender->second.site != receiver->second.site;
  return is_remote ? context_.scenario.site_delay : Duration(0);
}

std::vector<Duration> DelayModel::draw_delays(const Transfer& transfer) {
  std::vector<Duration> delays{random_.draw_duration(context_.scenario.latency) + get_site_delay(transfer)};
  for (const DelayFault& fault : faults_) {
    const bool is_affected =
        fault.start_ms <= transfer.time_ms && transfer.time_ms < fault.end_ms &&
        (fault.message_type == Envelope::BODY_NOT_SET || fault.message_type == transfer.message_type) &&
        fault.senders.contains(transfer.sender) && fault.receivers.contains(transfer.receiver) &&
        random_.draw_bernoulli(fault.probability);
    if (!is_affected) {
      continue;
    }
    if (fault.effect == DelayFault::Effect::kLoss) {
      return {};
    }
    const Duration delay = std::max(Duration(0), Duration(fault.release_ms - transfer.time_ms)) +
                           random_.draw_duration(fault.maximum_delay);
    if (fault.effect == DelayFault::Effect::kDuplication) {
      delays.push_back(delay);
    } else {
      const Duration remaining_fault_time(context_.scenario.fault_end_ms - transfer.time_ms);
      delays.front() = std::max(delays.front(), std::min(delay, remaining_fault_time));
    }
  }
  return delays;
}

std::vector<Duration> DelayModel::draw_message_delays(const std::string& sender, const std::string& receiver,
                                                      const Envelope& message) {
  std::vector<Duration> delays = draw_delays({sender, receiver, context_.get_time_ms(), message.body_case()});
  if (context_.log.traces_messages()) {
    context_.log.add_line("{} -> {} [{}] {}", sender, receiver, fmt::join(delays, " "), format_message(message));
  }
  if (delays.size() != 1) {
    context_.log.increment_counter(delays.empty() ? "message: lost" : "message: duplicated");
  }
  if (message.has_slice_request()) {
    context_.log.increment_counter("message: lost slice requested again");
  }
  if (message.store().has_put_request() && !delays.empty()) {
    last_puts_[receiver] = message.store().put_request();
  }
  return delays;
}

TransactionDelays DelayModel::draw_transaction_delays(const std::string& node,
                                                      const protocol::Transaction& transaction) {
  std::vector<TransactionDelays> attempts = draw_hedged_attempts(node);
  TransactionDelays first{.request = std::nullopt};
  if (!attempts.empty()) {
    const auto fastest = std::ranges::min_element(attempts, {}, get_round_trip_time);
    first = *fastest;
    attempts.erase(fastest);
  }
  if (!is_read_only(transaction)) {
    context_.log.increment_counter("etcd: write evaluated several times", !attempts.empty());
    context_.log.increment_counter("etcd: write evaluated, caller timed out",
                                   first.request && get_round_trip_time(first) > kTransactionTimeout);
    for (const TransactionDelays& duplicate : attempts) {
      context_.simulation.schedule_event(*duplicate.request, [this, transaction] {
        context_.simulation.get_key_value_store().apply_transaction(transaction);
      });
    }
  } else if (context_.get_time_ms() < freeze_end_ms_ && random_.draw_bernoulli(0.7)) {
    context_.log.increment_counter("etcd: read from a lagging member");
    first.lagging_replica = frozen_replica_;
  }
  if (context_.log.traces_messages()) {
    context_.log.add_line("{} -> etcd {}", node, format_transaction(transaction, first));
  }
  return first;
}

std::vector<TransactionDelays> DelayModel::draw_hedged_attempts(const std::string& node) {
  std::vector<TransactionDelays> attempts;
  const std::int64_t time_ms = context_.get_time_ms();
  Duration completion_time = kTransactionTimeout;
  for (Duration send_time(0); send_time < completion_time; send_time += kHedgeDelay) {
    for (const Duration delay : draw_delays({node, kEtcd, time_ms + send_time.count()})) {
      const std::vector<Duration> replies = draw_delays({kEtcd, node, time_ms + (send_time + delay).count()});
      attempts.push_back({send_time + delay, replies.empty() ? std::nullopt : std::optional(replies.front())});
      completion_time = std::min(completion_time, get_round_trip_time(attempts.back()));
    }
  }
  return attempts;
}

Duration DelayModel::draw_task_duration(const std::string& resource, const std::string& node) {
  if (std::exchange(is_task_stalled_, false)) {
    return Duration(stall_end_ms_ - context_.get_time_ms());
  }
  return draw_delays({node, resource, context_.get_time_ms()}).at(0);
}

}  // namespace gridse::simulation
