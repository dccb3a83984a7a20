#pragma once

// The topology requests that a coordinator has not answered, in order of arrival. A request expires unless its gateway
// repeats it. Its ArrivalPosition bounds its age, because the expiry starts only when the request is read.

#include <list>
#include <unordered_map>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "coordinator/topology/request_index.h"

namespace gridse::protocol {

class RequestQueue {
 public:
  static constexpr std::size_t kRequestCountLimit = 4096;
  static constexpr std::size_t kUpdateByteLimit = 128'000'000;

  struct Entry {
    // Empty for a request of the coordinator itself, which gets no reply.
    std::string gateway;
    TopologyRequest request;
    Duration expiry_time;
  };

  explicit RequestQueue(Environment& environment) : environment_(environment) {}

  // Replies at once if the queue is full.
  void add_request(const std::string& gateway, const TopologyRequest& request);
  // Also refuses the outdated requests, and removes those for a model before that of `head`, which their gateways
  // repeat if they are still pending.
  void remove_expired_requests(const TopologyRecord& head);
  [[nodiscard]] const std::list<Entry>& get_entries() const { return entries_; }
  // Returns the oldest request that satisfies `predicate`, or nullptr.
  [[nodiscard]] const TopologyRequest* find_request(const std::function<bool(const TopologyRequest&)>& predicate) const;
  // Answers the requests that have the request_id of one of `records` in the window of their arrival.
  void answer_requests(const std::vector<TopologyRecord>& records);
  // `index` must begin at or before the window of each request's arrival.
  void refuse_unknown_lookups(const RequestIndex& index);
  // Removes a queued request without a reply.
  Entry take_request(std::uint64_t call_id);
  void send_refusal(const Entry& entry, const std::string& reason);
  // Removes a queued rollback, and asks its gateway to derive the restored states again.
  void request_restored_states(std::uint64_t call_id);

 private:
  void send_reply(const Entry& entry, TopologyReply reply);

  Environment& environment_;
  std::list<Entry> entries_;
  std::unordered_map<std::uint64_t, std::list<Entry>::iterator> entries_by_call_;
  // Of the updates of `entries_`.
  std::size_t byte_count_ = 0;
};

}  // namespace gridse::protocol
