#pragma once

// Encodes a set of workers as one bit each, in the order of their names.

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "common/digest.h"

namespace gridse::protocol {

class WorkerIndex {
 public:
  explicit WorkerIndex(const ClusterDescription& cluster) : names_(cluster.get_node_names(NodeRole::kWorker)) {
    std::ranges::sort(names_);
    std::string joined_names;
    for (const std::string& name : names_) {
      joined_names += name + ",";
    }
    digest_ = compute_digest(joined_names).substr(0, sizeof(std::uint64_t));
  }

  // Ignores a name that is not a worker's.
  void add_worker(const std::string& name, WorkerSet& set) const {
    if (const auto match = std::ranges::lower_bound(names_, name); match != names_.end() && *match == name) {
      const auto index = static_cast<std::size_t>(match - names_.begin());
      prepare_set(set);
      *set.mutable_words()->Mutable(static_cast<int>(index / kWordBits)) |= std::uint64_t{1} << (index % kWordBits);
    }
  }

  // Both ignore a set whose sender knows other workers.
  void add_workers(const WorkerSet& added, WorkerSet& set) const {
    if (added.index_digest() == digest_) {
      prepare_set(set);
      std::ranges::transform(set.words(), added.words(), set.mutable_words()->begin(), std::bit_or());
    }
  }
  void visit_workers(const WorkerSet& set, const std::function<void(const std::string&)>& visit) const {
    const std::size_t count = set.index_digest() == digest_ ? set.words_size() * kWordBits : 0;
    for (std::size_t index = 0; index < std::min(count, names_.size()); ++index) {
      if (((set.words(static_cast<int>(index / kWordBits)) >> (index % kWordBits)) & 1U) != 0) {
        visit(names_[index]);
      }
    }
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  void prepare_set(WorkerSet& set) const {
    if (set.index_digest() != digest_) {
      set.set_index_digest(digest_);
      set.clear_words();
      set.mutable_words()->Resize(static_cast<int>((names_.size() + kWordBits - 1) / kWordBits), 0);
    }
  }

  std::vector<std::string> names_;
  Digest digest_;
};

}  // namespace gridse::protocol
