#pragma once

// Finds the blocks of aggregates and of the alarm log that cannot be read. A store knows only the blobs that some store
// still has, so the loss of all copies shows only from the lists in etcd.

#include <map>

#include "aggregates/block_store.h"
#include "reader/lost_versions_error.h"

namespace gridse::aggregates {

class Scrubber {
 public:
  explicit Scrubber(protocol::Reader& reader) : reader_(reader) {}

  // Is called once per period, with the areas whose blocks this gateway checks regularly.
  void poll(const std::vector<Index>& areas);

  // Returns `read`. If that fails for lack of a blob, `blocks` are checked next.
  template <typename Value>
  Future<Value> check_on_failure(const Blocks& blocks, const Future<Value>& read) {
    return protocol::catch_error<protocol::UnavailableError>(read, [this, blocks](const auto& error) -> Value {
      if (urgent_blocks_.empty()) urgent_blocks_ = blocks;
      throw protocol::UnavailableError(error.what());
    });
  }

  void fill_report(protocol::AggregationReport& report) const;

 private:
  Future<std::monostate> start_pass(const std::vector<Index>& areas);
  // Also checks the next ones, unless the block is a large, merged one.
  Future<std::monostate> check_next_block(Blocks& queue);

  protocol::Reader& reader_;
  BlockStore blocks_{reader_};
  // The last is checked first.
  Blocks pass_blocks_;
  Blocks urgent_blocks_;
  // By the digest of the index.
  std::map<Digest, AggregateBlock> unreadable_blocks_;
  bool has_unreadable_page_ = false;
  bool is_running_ = false;
  protocol::Duration next_pass_time_{0};
  protocol::Duration next_block_time_{0};
  protocol::Duration next_recheck_time_{0};
};

}  // namespace gridse::aggregates
