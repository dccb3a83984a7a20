#include "storage/consensus/value_scrub.h"

#include <utility>

#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

constexpr std::chrono::seconds kScrubPageTimeout{2};
// As a key, the lowest one; as the end of a range, no upper limit.
constexpr std::string_view kScrubRangeEnd{"\0", 1};

}  // namespace

ValueScrub::ValueScrub(net::EventLoop& loop, const ConsensusOptions& options, std::function<void(bool)> on_result)
    : on_result_(std::move(on_result)) {
  for (const ConsensusMember& member : options.members) {
    const std::string url = options.format_url(member.client_address);
    if (member.name == options.name) {
      members_.emplace_front(loop, url, options.tls);
    } else {
      members_.emplace_back(loop, url, options.tls);
    }
  }
  read_page(std::string(kScrubRangeEnd), 0);
}

void ValueScrub::read_page(const std::string& first_key, int corrupt_value_count) {
  const protocol::RangeOperation range{first_key, std::string(kScrubRangeEnd), page_size_.get_key_count()};
  const auto handle_page = [this, first_key, corrupt_value_count](const GatewayResult& response) {
    const auto page = decode_transaction_result(response);
    if (page_size_.record_error(response.error)) {
      read_page(first_key, corrupt_value_count);
    } else if (!page || page->result.ranges.empty()) {
      finish_member(std::nullopt);
    } else if (const auto& entries = page->result.ranges.front(); page_size_.record_page(entries)) {
      read_page(entries.back().key + '\0', corrupt_value_count + page->corrupt_value_count);
    } else {
      finish_member(corrupt_value_count + page->corrupt_value_count);
    }
  };
  // etcd 3.5 answers a read-only transaction partly from a cache, which would hide corruption of the file.
  members_[member_index_].post_json(
      kTransactionPath, encode_transaction({.on_success = {protocol::DeleteOperation{.key = kUnusedKey}, range}}),
      kScrubPageTimeout, handle_page);
}

void ValueScrub::finish_member(std::optional<int> corrupt_value_count) {
  if (member_index_ == 0) {
    own_corrupt_value_count_ = corrupt_value_count.value_or(0);
  }
  const bool is_corrupt = corrupt_value_count && *corrupt_value_count < own_corrupt_value_count_;
  ++member_index_;
  read_member_count_ += corrupt_value_count ? 1 : 0;
  if (is_corrupt || own_corrupt_value_count_ == 0 || member_index_ == members_.size()) {
    std::exchange(on_result_, {})(is_corrupt);
  } else {
    read_page(std::string(kScrubRangeEnd), 0);
  }
}

}  // namespace gridse::storage
