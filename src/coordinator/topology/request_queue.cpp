#include "coordinator/topology/request_queue.h"

#include <algorithm>

#include "cluster/record_codec.h"
#include "records/topology_record.h"

namespace gridse::protocol {
namespace {

constexpr Duration kRequestTimeout{10'000};

std::size_t count_update_bytes(const TopologyRequest& request) {
  return request.update_json().size() + request.original_update_json().size() + request.restored_update_json().size();
}

TopologyReply make_reply(const TopologyRecord& record, const TopologyRequest& request) {
  TopologyReply reply;
  if (request.lookup_version() > 0) {
    *reply.mutable_record() = record;
  } else if (const std::optional<std::string_view> member = find_request_difference(record, request)) {
    reply.set_conflict_reason(fmt::format("request_id \"{}\" already created topology version {} with a different {}",
                                          record.request_id(), record.version(), *member));
  } else {
    *reply.mutable_record() = record;
    reply.mutable_record()->set_update_json(has_update(record, request.update_json()) ? request.update_json()
                                                                                      : request.original_update_json());
  }
  return reply;
}

}  // namespace

void RequestQueue::add_request(const std::string& gateway, const TopologyRequest& request) {
  const Duration expiry_time = environment_.get_monotonic_time() + kRequestTimeout;
  if (const auto existing = entries_by_call_.find(request.call_id()); existing != entries_by_call_.end()) {
    Entry& entry = *existing->second;
    entry.request.set_model_version(std::max(entry.request.model_version(), request.model_version()));
    entry.expiry_time = expiry_time;
  } else if (entries_.size() < kRequestCountLimit && byte_count_ + count_update_bytes(request) <= kUpdateByteLimit) {
    byte_count_ += count_update_bytes(request);
    entries_by_call_[request.call_id()] = entries_.insert(entries_.end(), {gateway, request, expiry_time});
  } else {
    TopologyReply reply;
    reply.set_is_queue_full(true);
    send_reply({gateway, request}, std::move(reply));
  }
}

void RequestQueue::remove_expired_requests(const TopologyRecord& head) {
  const Duration time = environment_.get_monotonic_time();
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const Entry& entry = *next++;
        entry.expiry_time < time || entry.request.model_version() < head.model_version()) {
      take_request(entry.request.call_id());
    } else if (is_outdated(entry.request.arrival(), head)) {
      TopologyReply reply;
      reply.set_is_outdated(true);
      send_reply(take_request(entry.request.call_id()), std::move(reply));
    }
  }
}

const TopologyRequest* RequestQueue::find_request(const std::function<bool(const TopologyRequest&)>& predicate) const {
  const auto entry = std::ranges::find_if(entries_, predicate, &Entry::request);
  return entry == entries_.end() ? nullptr : &entry->request;
}

void RequestQueue::answer_requests(const std::vector<TopologyRecord>& records) {
  std::unordered_map<std::string_view, const TopologyRecord*> records_by_request;
  for (const TopologyRecord& record : records) {
    records_by_request[record.request_id()] = &record;
  }
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Entry& entry = *next++;
    if (const auto record = records_by_request.find(entry.request.request_id());
        record != records_by_request.end() &&
        record->second->version() >= entry.request.arrival().first_recognized_version()) {
      send_reply(entry, make_reply(*record->second, entry.request));
      take_request(entry.request.call_id());
    }
  }
}

void RequestQueue::refuse_unknown_lookups(const RequestIndex& index) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const TopologyRequest& request = (next++)->request; request.lookup_version() > 0 &&
                                                            request.lookup_version() < index.get_next_version() &&
                                                            !index.find_version(request)) {
      send_refusal(take_request(request.call_id()), "no topology version has this request_id");
    }
  }
}

RequestQueue::Entry RequestQueue::take_request(std::uint64_t call_id) {
  const auto position = entries_by_call_.extract(call_id).mapped();
  Entry entry = std::move(*position);
  entries_.erase(position);
  byte_count_ -= count_update_bytes(entry.request);
  return entry;
}

void RequestQueue::send_refusal(const Entry& entry, const std::string& reason) {
  TopologyReply reply;
  reply.set_invalid_reason(reason);
  reply.set_model_version(entry.request.model_version());
  send_reply(entry, std::move(reply));
}

void RequestQueue::request_restored_states(std::uint64_t call_id) {
  TopologyReply reply;
  reply.set_needs_restored_states(true);
  send_reply(take_request(call_id), std::move(reply));
}

void RequestQueue::send_reply(const Entry& entry, TopologyReply reply) {
  if (entry.gateway.empty()) {
    return;
  }
  Envelope message;
  reply.set_call_id(entry.request.call_id());
  *message.mutable_topology_reply() = std::move(reply);
  environment_.send_message(entry.gateway, message);
}

}  // namespace gridse::protocol
