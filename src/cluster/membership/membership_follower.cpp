#include "cluster/membership/membership_follower.h"

#include "cluster/membership/membership.h"
#include "cluster/parent_link.h"
#include "cluster/record_codec.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

class MembershipFollower final : public Role {
 public:
  MembershipFollower(Environment& environment, const ClusterDescription& cluster, NodeRole role)
      : environment_(environment),
        membership_(environment.get_membership()),
        configured_cluster_(cluster),
        parents_(environment, cluster, NodeTree(cluster), kFailureTimeout),
        is_coordinator_(role == NodeRole::kCoordinator) {}

  void start() override {
    if (is_coordinator_) {
      run_periodically(environment_, kPollInterval, [this] { read_record(); });
    } else {
      request_record();
    }
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    const MembershipMessage& body = message.membership();
    const std::optional<MembershipRecord>& record = membership_.get_record();
    if (body.has_record()) {
      apply_record(body.record());
    } else if (body.has_request() && record &&
               (!body.request().has_known_version() || body.request().known_version() < record->version())) {
      environment_.send_message(sender, make_message(*record));
    }
  }

 private:
  static Envelope make_message(const MembershipRecord& record) {
    Envelope message;
    *message.mutable_membership()->mutable_record() = record;
    return message;
  }

  void read_record() {
    environment_.run_transaction(
        {.on_success = {RangeOperation{kMembershipKey}}}, [this](const std::optional<TransactionResult>& result) {
          if (result) {
            const std::vector<KeyValue>& pairs = result->ranges.at(0);
            apply_record(pairs.empty() ? MembershipRecord() : decode_record<MembershipRecord>(pairs.front().value));
          }
        });
  }

  // A coordinator also pushes a record that it has from its twin, whose own pushes may be lost.
  // The first record is not pushed: that would connect a starting coordinator to every node at once.
  void apply_record(const MembershipRecord& record) {
    const bool is_first = !membership_.get_record();
    if (membership_.update_record(configured_cluster_, record) && is_coordinator_ && !is_first) {
      const Envelope message = make_message(record);
      for (const NodeDescription& node : apply_membership(configured_cluster_.nodes, record)) {
        environment_.send_message(node.name, message);
      }
    }
  }

  void request_record() {
    const std::optional<MembershipRecord>& record = membership_.get_record();
    Envelope message;
    MembershipRequest& request = *message.mutable_membership()->mutable_request();
    if (record) {
      request.set_known_version(record->version());
    }
    // Only a newer record is answered, and the coordinators push that too. So they are asked only for the first.
    if (record) {
      parents_.record_message(parents_.get_recipients().front());
    }
    const std::vector<std::string>& recipients = parents_.get_recipients();
    environment_.send_message(recipients[request_count_++ % recipients.size()], message);
    const Duration interval = record ? kSlowPollInterval : kRetryDelayLimit;
    environment_.set_timer(interval - draw_random_phase(environment_, interval / 2), [this] { request_record(); });
  }

  Environment& environment_;
  Membership& membership_;
  ClusterDescription configured_cluster_;
  ParentLink parents_;
  bool is_coordinator_;
  std::size_t request_count_ = 0;
};

}  // namespace

std::unique_ptr<Role> make_membership_follower(Environment& environment, const ClusterDescription& configured_cluster,
                                               NodeRole role) {
  return std::make_unique<MembershipFollower>(environment, configured_cluster, role);
}

}  // namespace gridse::protocol
