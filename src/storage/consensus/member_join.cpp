#include "storage/consensus/member_join.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

constexpr std::chrono::seconds kJoinCallTimeout{5};
// Raft abandons a transfer after one election timeout, but etcd does not answer then.
constexpr std::chrono::milliseconds kTransferTimeout{500};
constexpr std::chrono::milliseconds kRetryDelay{100};

Json get_peer_urls(const ConsensusOptions& options, const std::string& name) {
  return Json::array({options.format_url(options.get_member(name).peer_address)});
}

// Returns null if `members` does not list the node `name`.
const Json* find_member(const Json& members, const ConsensusOptions& options, const std::string& name) {
  for (const Json& member : members) {
    if (get_array(member, "peerURLs") == get_peer_urls(options, name)) {
      return &member;
    }
  }
  return nullptr;
}

}  // namespace

JoinBarrier::JoinBarrier(net::EventLoop& loop, const ConsensusOptions& options, const std::string& leader_name,
                         std::string successor_name, ResultCallback on_result)
    : options_(options),
      successor_name_(std::move(successor_name)),
      on_result_(std::move(on_result)),
      leader_(loop, options.format_url(options.get_member(leader_name).client_address), options.tls) {
  const protocol::Transaction barrier{.on_success = {protocol::DeleteOperation{.key = kUnusedKey}}};
  call_leader(kTransactionPath, encode_transaction(barrier), [this](const Json& response) {
    result_.cluster_id = get_integer(response.at("header"), "cluster_id");
    result_.term = get_integer(response.at("header"), "raft_term");
    call_leader("/v3/cluster/member/list", Json::object(), std::bind_front(&JoinBarrier::handle_member_list, this));
  });
}

void JoinBarrier::handle_member_list(const Json& response) {
  const Json& members = get_array(response, "members");
  const Json* member = find_member(members, options_, options_.name);
  const auto handle_new_list = std::bind_front(&JoinBarrier::handle_member_list, this);
  if (member == nullptr) {
    // `gridse reconfigure --replace` has given this node another address.
    for (const Json& moved : members) {
      if (moved.value("name", "") == options_.name) {
        call_leader("/v3/cluster/member/update",
                    {{"ID", moved.at("ID")}, {"peerURLs", get_peer_urls(options_, options_.name)}}, handle_new_list);
        return;
      }
    }
    // Release 0.1.0 replaced a member at each restart, and may have been stopped halfway.
    call_leader("/v3/cluster/member/add", {{"peerURLs", get_peer_urls(options_, options_.name)}}, handle_new_list);
    return;
  }
  if (member->value("isLearner", false)) {
    call_leader("/v3/cluster/member/remove", {{"ID", member->at("ID")}}, handle_new_list);
    return;
  }
  result_.member_id = get_integer(*member, "ID");
  // This member's higher term would depose the leader, which costs an election timeout. A transfer reaches that term
  // in two round trips. Its failure is harmless.
  const Json* successor = find_member(members, options_, successor_name_);
  leader_.post_json("/v3/maintenance/transfer-leadership",
                    {{"targetID", successor != nullptr ? successor->at("ID") : Json()}}, kTransferTimeout,
                    [this](const GatewayResult&) { std::exchange(on_result_, {})(result_); });
}

void JoinBarrier::call_leader(const std::string& path, const Json& request,
                              const std::function<void(const Json&)>& next_step) {
  leader_.post_json(path, request, kJoinCallTimeout, [this, path, next_step](const GatewayResult& result) {
    if (result.body) {
      next_step(*result.body);
    } else {
      spdlog::debug("joining etcd: {}: {}", path, result.error);
      std::exchange(on_result_, {})(std::nullopt);
    }
  });
}

MemberIdQuery::MemberIdQuery(net::EventLoop& loop, const ConsensusOptions& options, const std::string& contact_name,
                             ResultCallback on_result)
    : options_(options),
      on_result_(std::move(on_result)),
      peer_port_(loop, options.format_url(options.get_member(contact_name).peer_address), options.tls),
      retry_timer_(loop) {
  read_members();
}

void MemberIdQuery::read_members() {
  peer_port_.get_json("/members", kJoinCallTimeout, [this](const GatewayResult& result) {
    // The list is out of date, and keeps changing, while the contact replays its log.
    const bool is_stable = std::exchange(previous_members_, result.body) == result.body;
    if (!is_stable || !result.body || result.body->empty()) {
      retry_timer_.start(kRetryDelay, [this] { read_members(); });
      return;
    }
    const Json* member = find_member(*result.body, options_, options_.name);
    const bool is_voter = member != nullptr && !member->value("isLearner", false);
    std::exchange(on_result_, {})(is_voter ? std::optional(member->at("id").get<std::uint64_t>()) : std::nullopt);
  });
}

}  // namespace gridse::storage
