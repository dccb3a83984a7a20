#pragma once

// Decides the fate of every message, etcd transaction and task from a list of faults, each active for an interval.
//
// etcd is one linearizable store. As in storage::EtcdClient, a transaction is sent again every 30 ms until a reply
// arrives or it times out. Each copy that reaches etcd is evaluated, even after its caller has timed out or died.

#include <optional>
#include <vector>

#include "simulation/context.h"

namespace gridse::simulation {

// Names that a DelayFault can use beside those of nodes. A task is a message from its node to a resource.
inline const std::string kEtcd = "etcd";
inline const std::string kCpu = "cpu";
inline const std::string kDisk = "disk";

struct DelayFault {
  enum class Effect : std::uint8_t { kLoss, kDelay, kDuplication };

  Effect effect = Effect::kLoss;
  NodeSet senders;
  NodeSet receivers;
  // Applies to what is sent in [start_ms, end_ms).
  std::int64_t start_ms = 0;
  std::int64_t end_ms = 0;
  double probability = 1;
  // A delayed message or a duplicate is held until `release_ms`, and then for up to `maximum_delay`.
  std::int64_t release_ms = 0;
  Duration maximum_delay{};
  // BODY_NOT_SET matches everything.
  protocol::Envelope::BodyCase message_type = protocol::Envelope::BODY_NOT_SET;
};

class DelayModel {
 public:
  // Installs itself as the simulation's fault model.
  explicit DelayModel(Context& context);

  void add_fault(DelayFault fault) { faults_.push_back(std::move(fault)); }

  // Until `end_ms`, no estimate of a zone whose ID is a multiple of `zone_id_divisor` returns on any worker.
  void stall_zones(Id zone_id_divisor, std::int64_t end_ms);

  // Until `end_ms`, a transaction that cannot write may see etcd's contents as they are now.
  void freeze_etcd_replica(std::int64_t end_ms);

  // The blobs that were last sent to the store, which it may be writing.
  const protocol::PutRequest& get_last_put(const std::string& store) { return last_puts_[store]; }

 private:
  struct Transfer {
    const std::string& sender;
    const std::string& receiver;
    std::int64_t time_ms = 0;
    protocol::Envelope::BodyCase message_type = protocol::Envelope::BODY_NOT_SET;
  };

  [[nodiscard]] Duration get_site_delay(const Transfer& transfer) const;
  // Returns one delay per delivered copy.
  std::vector<Duration> draw_delays(const Transfer& transfer);
  std::vector<Duration> draw_message_delays(const std::string& sender, const std::string& receiver,
                                            const protocol::Envelope& message);
  protocol::FaultModel::TransactionDelays draw_transaction_delays(const std::string& node,
                                                                  const protocol::Transaction& transaction);
  std::vector<protocol::FaultModel::TransactionDelays> draw_hedged_attempts(const std::string& node);
  Duration draw_task_duration(const std::string& resource, const std::string& node);

  Context& context_;
  Random random_ = context_.random.split_stream();
  std::vector<DelayFault> faults_;
  std::map<std::string, protocol::PutRequest> last_puts_;
  Id stalled_zone_id_divisor_ = 1;
  std::int64_t stall_end_ms_ = 0;
  // Set by the task that has just run.
  bool is_task_stalled_ = false;
  std::shared_ptr<protocol::MemoryKeyValueStore> frozen_replica_;
  std::int64_t freeze_end_ms_ = 0;
};

}  // namespace gridse::simulation
