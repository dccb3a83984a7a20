#include "protocol/coordinator/request_queue.h"

#include <algorithm>

#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kRequestCountLimit = 256;
constexpr Duration kRequestTimeout{10'000};

}  // namespace

bool is_record_of_request(const TopologyRecord& record, const TopologyRequest& request) {
  return record.request_id() == request.request_id() && record.update_json() == request.update_json() &&
         (is_activation(record) ? record.network_digest() : "") == request.network_digest();
}

void RequestQueue::add_request(const std::string& gateway, const TopologyRequest& request) {
  Entry entry{gateway, request, environment_.get_monotonic_time() + kRequestTimeout};
  if (const auto existing = find_call(request.call_id()); existing != entries_.end()) {
    if (request.model_version() >= existing->request.model_version()) {
      *existing = std::move(entry);
    }
  } else if (entries_.size() < kRequestCountLimit) {
    entries_.push_back(std::move(entry));
  }
}

void RequestQueue::remove_expired_requests(TopologyVersion model_version) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.expiry_time < environment_.get_monotonic_time() || entry.request.model_version() < model_version;
  });
}

const TopologyRequest* RequestQueue::find_request(const std::function<bool(const TopologyRequest&)>& predicate) const {
  const auto entry = std::ranges::find_if(entries_, predicate, &Entry::request);
  return entry == entries_.end() ? nullptr : &entry->request;
}

void RequestQueue::answer_requests(const TopologyRecord& record) {
  std::erase_if(entries_, [&](const Entry& entry) {
    if (entry.request.request_id() != record.request_id()) {
      return false;
    }
    TopologyReply reply;
    if (is_record_of_request(record, entry.request)) {
      *reply.mutable_record() = record;
    } else {
      reply.set_conflict_reason(fmt::format("request_id \"{}\" already created topology version {} with a different {}",
                                            record.request_id(), record.version(),
                                            is_activation(record) ? "model" : "update"));
    }
    send_reply(entry, std::move(reply));
    return true;
  });
}

void RequestQueue::refuse_request(const TopologyRequest& request, const std::string& reason) {
  if (const auto entry = find_call(request.call_id()); entry != entries_.end()) {
    TopologyReply reply;
    reply.set_invalid_reason(reason);
    reply.set_model_version(request.model_version());
    send_reply(*entry, std::move(reply));
    entries_.erase(entry);
  }
}

std::deque<RequestQueue::Entry>::iterator RequestQueue::find_call(std::uint64_t call_id) {
  return std::ranges::find(entries_, call_id, [](const Entry& entry) { return entry.request.call_id(); });
}

void RequestQueue::send_reply(const Entry& entry, TopologyReply reply) {
  Envelope message;
  reply.set_call_id(entry.request.call_id());
  *message.mutable_topology_reply() = std::move(reply);
  environment_.send_message(entry.gateway, message);
}

}  // namespace gridse::protocol
