#pragma once

// The consensus role supervises one etcd member as a child process.
// consensus/member_supervisor.h makes the decisions, and the role does their I/O.

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/environment.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/tls.h"

namespace gridse::storage {

inline constexpr std::size_t kMaxConsensusMemberCount = 5;

struct ConsensusMember {
  std::string name;  // The node name.
  net::Address client_address;
  net::Address peer_address;
  bool is_distant = false;  // Its site has no coordinator, so as the leader it would add a round trip to each commit.
};

struct ConsensusOptions {
  std::string name;                      // This node, one of `members`.
  std::vector<ConsensusMember> members;  // One, or three to five.
  std::string cluster_id;
  std::filesystem::path data_directory;  // The node's own; created if absent.
  // A file of this node's own that the machine's next boot deletes. See consensus/log_continuity.h.
  std::filesystem::path boot_record_path;
  // A file outside `data_directory`, which is created when the member first votes. With it, the member creates no new
  // cluster. Empty for none.
  std::filesystem::path vote_record_path;
  // A log stays current across boots. See ClusterConfig::are_disks_never_restored.
  bool are_disks_never_restored = false;
  // Default: libexec/etcd in the directory of the running executable.
  std::optional<std::filesystem::path> etcd_path;
  // Mutual TLS on both ports. The certificate needs the serverAuth and clientAuth usages.
  std::optional<net::TlsFiles> tls;
  // If set, a member rejoins only in the idle phase of this period.
  std::optional<protocol::Duration> period;
  // The stores to query until the membership is known, which needs a quorum.
  std::vector<std::string> configured_stores;
  // The longest between two members.
  protocol::Duration round_trip{0};
  // The threads that run etcd's code at once. With more than one, each message also wakes an idle one.
  std::size_t etcd_thread_count = 1;

  // Throws InputError if there is no such member.
  [[nodiscard]] const ConsensusMember& get_member(const std::string& member_name) const;
  [[nodiscard]] std::string format_url(const net::Address& address) const;
};

// The role exchanges Envelope.consensus messages with the other members. Throws InputError for invalid `options`.
std::unique_ptr<protocol::Role> make_consensus_role(net::EventLoop& loop, protocol::Environment& environment,
                                                    ConsensusOptions options);

}  // namespace gridse::storage
