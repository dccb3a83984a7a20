#include "storage/consensus/database_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/digest.h"
#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

constexpr std::chrono::seconds kPageTimeout{2};
// As a key, the lowest one; as the end of a range, no upper limit.
constexpr std::string_view kUnboundedKey{"\0", 1};
// The read passes through the log after this member's, so a member with the same history has reached the revision.
constexpr std::string_view kFutureRevisionError = "future revision";

}  // namespace

DatabaseComparison::DatabaseComparison(net::EventLoop& loop, const ConsensusOptions& options,
                                       std::function<void(ComparisonResult)> on_result)
    : on_result_(std::move(on_result)) {
  for (const ConsensusMember& member : options.members) {
    const std::string url = options.format_url(member.client_address);
    if (member.name == options.name) {
      names_.push_front(member.name);
      members_.emplace_front(loop, url, options.tls);
    } else {
      names_.push_back(member.name);
      members_.emplace_back(loop, url, options.tls);
    }
  }
  read_page(std::string(kUnboundedKey), "");
}

void DatabaseComparison::read_page(const std::string& first_key, const std::string& digest) {
  Json request = encode_transaction(
      {.on_success = {protocol::RangeOperation{first_key, std::string(kUnboundedKey), page_size_.get_key_count()}}});
  request.at("success").at(0).at("request_range")["revision"] = revision_;
  members_[digests_.size()].post_json(kTransactionPath, request, kPageTimeout, [=, this](const auto& response) {
    if (page_size_.record_error(response.error)) {
      read_page(first_key, digest);
      return;
    }
    const std::optional<DecodedResult> page = decode_transaction_result(response);
    if (!page || page->result.ranges.empty()) {
      const bool is_behind = response.error.find(kFutureRevisionError) != std::string::npos;
      finish_member(is_behind ? std::optional<std::string>(kFutureRevisionError) : std::nullopt);
      return;
    }
    revision_ = revision_ == 0 ? page->result.revision : revision_;
    const std::vector<protocol::KeyValue>& entries = page->result.ranges.front();
    std::string next_digest = digest;
    for (const protocol::KeyValue& entry : entries) {
      next_digest = compute_digest(
          fmt::format("{}{} {} {}{}", next_digest, entry.mod_revision, entry.key.size(), entry.key, entry.value));
    }
    if (page_size_.record_page(entries)) {
      read_page(entries.back().key + '\0', next_digest);
    } else {
      finish_member(next_digest);
    }
  });
}

void DatabaseComparison::finish_member(std::optional<std::string> digest) {
  digests_.push_back(std::move(digest));
  if (digests_.front() && digests_.size() < members_.size()) {
    read_page(std::string(kUnboundedKey), "");
    return;
  }
  ComparisonResult result{.is_complete = std::ranges::count(digests_, std::optional<std::string>()) == 0};
  for (std::size_t index = 1; index < digests_.size(); ++index) {
    if (digests_[index] && digests_[index] != digests_.front()) {
      result.differing_members.push_back(names_[index]);
    }
  }
  result.is_outvoted = result.differing_members.size() >= 2 && digests_.back() != kFutureRevisionError &&
                       std::ranges::count(digests_, digests_.back()) + 1 == std::ssize(digests_);
  std::exchange(on_result_, {})(std::move(result));
}

}  // namespace gridse::storage
