#include "protocol/reader/latest_reader.h"

#include "protocol/messages.pb.h"
#include "protocol/reader/read_error.h"

namespace gridse::protocol {
namespace {

constexpr Duration kBarrierDelay{4};
// Of all gateways together, at one coordinator.
constexpr int kProbesPerMillisecondLimit = 2;

}  // namespace

LatestReader::LatestReader(Environment& environment, const ClusterDescription& cluster, LogFollower& log)
    : environment_(environment),
      log_(log),
      coordinators_(cluster.get_node_names(NodeRole::kCoordinator)),
      probe_interval_((std::ssize(cluster.get_nodes(NodeRole::kGateway)) + 1) / kProbesPerMillisecondLimit) {}

Future<Publication> LatestReader::read_publication() {
  if (!open_probe_id_) {
    open_probe_id_ = start_probe();
  }
  const std::uint64_t probe_id = *open_probe_id_;
  if (environment_.get_monotonic_time() >= next_send_time_) {
    send_probe(probe_id);
  }
  return probes_.at(probe_id).head.then([](const CommitRecord& head) {
    if (!head.has_last_publication()) {
      throw NotFoundError("no estimate has been published yet");
    }
    return head.last_publication();
  });
}

void LatestReader::handle_message(const std::string& sender, const Envelope& message) {
  if (message.has_head_reply()) {
    if (const auto probe = probes_.find(message.head_reply().probe_id()); probe != probes_.end()) {
      probe->second.compared_ids.try_emplace(sender, message.head_reply().compared_snapshot_id());
    }
  }
  if (message.has_head_reply() || message.has_commit_notice()) {
    finish_confirmed_probes();
  }
}

std::uint64_t LatestReader::start_probe() {
  const std::uint64_t probe_id = environment_.generate_random_number();
  probes_[probe_id].head.on_ready([this, probe_id](const Future<CommitRecord>&) { probes_.erase(probe_id); });
  if (const Duration delay = next_send_time_ - environment_.get_monotonic_time(); delay > Duration(0)) {
    environment_.set_timer(delay, [this, probe_id] { send_probe(probe_id); });
  }
  environment_.set_timer(kBarrierDelay, [this, probe_id] { start_barrier(probe_id); });
  return probe_id;
}

void LatestReader::send_probe(std::uint64_t probe_id) {
  if (open_probe_id_ == probe_id) {
    open_probe_id_.reset();
    next_send_time_ = environment_.get_monotonic_time() + probe_interval_;
    Envelope message;
    message.set_head_probe_id(probe_id);
    broadcast_message(environment_, coordinators_, message);
  }
}

void LatestReader::start_barrier(std::uint64_t probe_id) {
  if (open_probe_id_ == probe_id) {
    open_probe_id_.reset();
  }
  if (const auto probe = probes_.find(probe_id); probe != probes_.end()) {
    probe->second.head.set_result(log_.read_heads().then(
        [](const LogHeads& heads) { return heads.commit ? heads.commit->record : CommitRecord(); }));
  }
}

void LatestReader::finish_confirmed_probes() {
  const auto precedes_head = [this](const auto& reply) { return reply.second < log_.get_followed_id(); };
  std::vector<Future<CommitRecord>> confirmed;
  for (const auto& [probe_id, probe] : probes_) {
    if (std::ranges::count_if(probe.compared_ids, precedes_head) == std::ssize(coordinators_)) {
      confirmed.push_back(probe.head);
    }
  }
  for (const Future<CommitRecord>& head : confirmed) {
    head.set_result(log_.get_followed_record());
  }
}

}  // namespace gridse::protocol
