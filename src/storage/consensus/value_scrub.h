#pragma once

// Detects silent corruption of this member's database by checking the checksum of every value in it.

#include <cstddef>
#include <deque>
#include <functional>
#include <string>

#include "storage/consensus/page_size.h"
#include "storage/consensus_role.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {

class ValueScrub {
 public:
  // `on_result` may destroy this object. It receives true only if another member has fewer corrupt values, since
  // nothing is gained by replacing this member otherwise. A scrub that cannot finish reports false.
  ValueScrub(net::EventLoop& loop, const ConsensusOptions& options, std::function<void(bool is_corrupt)> on_result);

  // False if a failed read may have hidden corrupt values. Valid once the result has been reported.
  [[nodiscard]] bool is_conclusive() const { return read_member_count_ > (own_corrupt_value_count_ > 0 ? 1 : 0); }

 private:
  void read_page(const std::string& first_key, int corrupt_value_count);
  void finish_member(std::optional<int> corrupt_value_count);

  std::deque<EtcdHttpClient> members_;  // This member first.
  PageSize page_size_{1024};
  std::size_t member_index_ = 0;
  int own_corrupt_value_count_ = 0;
  int read_member_count_ = 0;
  std::function<void(bool)> on_result_;
};

}  // namespace gridse::storage
