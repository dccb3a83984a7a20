#pragma once

// The topology requests that a coordinator has not answered, in order of arrival. A request expires unless its gateway
// repeats it.

#include <deque>

#include "protocol/cluster.h"
#include "protocol/messages.pb.h"

namespace gridse::protocol {

bool is_record_of_request(const TopologyRecord& record, const TopologyRequest& request);

class RequestQueue {
 public:
  explicit RequestQueue(Environment& environment) : environment_(environment) {}

  void add_request(const std::string& gateway, const TopologyRequest& request);
  // Also removes those for a model before `model_version`, which their gateways repeat if they are still pending.
  void remove_expired_requests(TopologyVersion model_version);
  // Returns the oldest request that satisfies `predicate`, or nullptr.
  [[nodiscard]] const TopologyRequest* find_request(const std::function<bool(const TopologyRequest&)>& predicate) const;
  // Answers the requests that have the record's request_id.
  void answer_requests(const TopologyRecord& record);
  void refuse_request(const TopologyRequest& request, const std::string& reason);

 private:
  struct Entry {
    std::string gateway;
    TopologyRequest request;
    Duration expiry_time;
  };

  std::deque<Entry>::iterator find_call(std::uint64_t call_id);
  void send_reply(const Entry& entry, TopologyReply reply);

  Environment& environment_;
  std::deque<Entry> entries_;
};

}  // namespace gridse::protocol
