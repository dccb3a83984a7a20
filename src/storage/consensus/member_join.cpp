#include "storage/consensus/member_join.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

// Short at first, because a call is lost if the contact forwards it to this member as the former leader.
constexpr net::Duration kInitialCallTimeout = std::chrono::milliseconds(200);
constexpr net::Duration kMaxCallTimeout = std::chrono::seconds(5);
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr const char* kQuorumProbeKey = "gridse/quorum-probe";

// Returns null if no element of `members` has `peer_url`.
const Json* find_member(const Json& members, const std::string& peer_url) {
  for (const Json& member : members) {
    if (get_array(member, "peerURLs") == Json::array({peer_url})) {
      return &member;
    }
  }
  return nullptr;
}

// etcd requires the initial cluster of a joining member to equal the current membership.
InitialCluster select_members(const ConsensusOptions& options, const Json& members) {
  InitialCluster cluster{.members = options.members};
  std::erase_if(cluster.members, [&](const ConsensusMember& member) {
    return find_member(members, options.format_url(member.peer_address)) == nullptr;
  });
  return cluster;
}

}  // namespace

MemberJoin::MemberJoin(net::EventLoop& loop, const ConsensusOptions& options, const ConsensusMember& contact)
    : options_(options),
      peer_url_(options.format_url(options.get_member(options.name).peer_address)),
      client_port_(loop, options.format_url(contact.client_address), options.tls),
      peer_port_(loop, options.format_url(contact.peer_address), options.tls),
      retry_timer_(loop),
      call_timeout_(kInitialCallTimeout) {}

void MemberJoin::add_learner(const ReadyCallback& on_ready) {
  retry_ = [this, on_ready] { add_learner(on_ready); };
  // The member list is a local read. A write through the log first brings the contact up to date.
  const protocol::Transaction probe{.on_success = {protocol::DeleteOperation{.key = kQuorumProbeKey}}};
  call_contact(kTransactionPath, encode_transaction(probe), [this, on_ready](const Json&) {
    call_contact("/v3/cluster/member/list", Json::object(),
                 [this, on_ready](const Json& response) { replace_member(get_array(response, "members"), on_ready); });
  });
}

void MemberJoin::replace_member(const Json& members, const ReadyCallback& on_ready) {
  if (const Json* old_member = find_member(members, peer_url_)) {
    call_contact("/v3/cluster/member/remove", {{"ID", old_member->at("ID")}},
                 [this, on_ready](const Json& response) { replace_member(get_array(response, "members"), on_ready); });
    return;
  }
  call_contact("/v3/cluster/member/add", {{"peerURLs", Json::array({peer_url_})}, {"isLearner", true}},
               [this, on_ready](const Json& response) {
                 learner_id_ = response.at("member").at("ID");
                 on_ready(select_members(options_, get_array(response, "members")));
               });
}

void MemberJoin::promote_learner() {
  retry_ = [this] { promote_learner(); };
  call_contact("/v3/cluster/member/promote", {{"ID", learner_id_}}, [](const Json&) {});
}

void MemberJoin::read_membership(const MembershipCallback& callback) {
  retry_ = [this, callback] { read_membership(callback); };
  peer_port_.get_json("/members", call_timeout_, [this, callback](const GatewayResult& result) {
    // The list is out of date, and keeps changing, while the contact replays its log.
    const bool is_stable = std::exchange(previous_members_, result.body) == result.body;
    if (!is_stable || !result.body || result.body->empty()) {
      schedule_retry(result.body ? "the member list is changing" : result.error);
      return;
    }
    const Json* member = find_member(*result.body, peer_url_);
    callback(select_members(options_, *result.body), member != nullptr && !member->value("isLearner", false));
  });
}

void MemberJoin::call_contact(const std::string& path, const Json& request, const Step& next_step) {
  client_port_.post_json(path, request, call_timeout_, [this, path, next_step](const GatewayResult& result) {
    if (result.body) {
      next_step(*result.body);
    } else {
      schedule_retry(path + ": " + result.error);
    }
  });
}

void MemberJoin::schedule_retry(const std::string& reason) {
  spdlog::debug("joining etcd: {}", reason);
  call_timeout_ = std::min(2 * call_timeout_, kMaxCallTimeout);
  retry_timer_.start(kRetryDelay, retry_);
}

}  // namespace gridse::storage
