#pragma once

// Compares this member's keys, values and their revisions with those of every other member, at one revision. Members
// that have applied the same log have the same. A value's checksum cannot show that: it is valid in a forked database.

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/consensus/page_size.h"
#include "storage/consensus_role.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {

struct ComparisonResult {
  // Every member has answered.
  bool is_complete = false;
  std::vector<std::string> differing_members;
  // The other members are at least two, agree with each other, and differ from this one.
  bool is_outvoted = false;
};

class DatabaseComparison {
 public:
  // `on_result` may destroy this object.
  DatabaseComparison(net::EventLoop& loop, const ConsensusOptions& options,
                     std::function<void(ComparisonResult)> on_result);

 private:
  void read_page(const std::string& first_key, const std::string& digest);
  void finish_member(std::optional<std::string> digest);

  // This member first.
  std::deque<std::string> names_;
  std::deque<EtcdHttpClient> members_;
  PageSize page_size_{256};
  // Of the members that have been read. Empty if a read failed.
  std::vector<std::optional<std::string>> digests_;
  // This member's at its first page.
  std::int64_t revision_ = 0;
  std::function<void(ComparisonResult)> on_result_;
};

}  // namespace gridse::storage
