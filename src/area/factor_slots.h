#pragma once

// The frames and border factors that a host knows for one area and snapshot. Each feeder plan has one slot, from which
// exactly one factor is selected. Nothing is accumulated, so duplicates and their order have no effect.

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "area/offer.h"
#include "area/stream_monitor.h"
#include "common/digest.h"
#include "estimation/border_factor.h"

namespace gridse::protocol {

struct Factor {
  // Neither is ever modified, so compute tasks may read them.
  FactorReport report;
  estimation::BorderFactor content;
  // The workers that reported this pass.
  std::set<std::string> workers;
};

// By feeder ID.
using FactorSelection = std::map<Id, std::shared_ptr<const Factor>>;

class FactorSlots {
 public:
  // Both return whether they added the first frame of a stream, or the first factor of the plan. They ignore a
  // malformed message.
  bool add_frames(const std::string& gateway, const FrameNotice& notice);
  bool add_factor(const std::string& worker, const FactorReport& report);
  // Only the passes with its plans and tolerances are eligible, and only they decide between conflicting frames.
  void set_topology(const Layout& layout, TopologyVersion tolerance_version);
  // Of other areas' factors. They count until the next set_topology.
  void add_eligible_frames(const FrameList& frames);
  [[nodiscard]] bool has_eligible_frames(const FactorReport& report) const;
  // For a pass whose workers did not deliver its shard.
  void exclude_pass(const Digest& pass_digest) { excluded_passes_.insert(pass_digest); }

  // Prefers the fewest stale zones, and then the most frames. Of conflicting frames only the one with the smallest
  // digest is eligible, so the factors of one selection never mix two frames of a stream.
  [[nodiscard]] std::shared_ptr<const Factor> select_factor(const FeederLayout& feeder) const;
  // Whether a worker that lacks the pass of `factor` has reported another one.
  [[nodiscard]] bool has_substitute(const Factor& factor) const;
  // `factor` may be nullptr.
  [[nodiscard]] Gaps count_gaps(const FeederLayout& feeder, const Factor* factor,
                                const StreamSet& silent_streams) const;
  // Whether a frame has reached any gateway.
  [[nodiscard]] bool has_frame(Index stream) const { return streams_.contains(stream); }
  // Whether `factor` includes every stream of `feeder` for which any gateway has announced a frame.
  [[nodiscard]] bool has_all_known_frames(const FeederLayout& feeder, const Factor& factor) const;
  [[nodiscard]] std::set<std::string> get_gateways(Index stream) const;
  [[nodiscard]] const StreamSet& get_conflicting_streams() const { return conflicting_streams_; }
  [[nodiscard]] std::ptrdiff_t get_slot_count() const { return std::ssize(slots_); }

 private:
  struct Stream {
    // Indices into `notice_senders_`.
    boost::container::small_vector<Index, 2> notices;
    std::optional<std::uint64_t> first_fingerprint;
    // The smallest that occurs in a factor of the topology version.
    std::uint64_t eligible_fingerprint = std::numeric_limits<std::uint64_t>::max();
  };

  Stream& record_frame(Index stream, std::uint64_t fingerprint);
  void update_eligible_frames(const FactorReport& report);
  [[nodiscard]] bool is_eligible(const FactorReport& report) const;

  std::unordered_map<Index, Stream> streams_;
  StreamSet conflicting_streams_;
  std::vector<std::string> notice_senders_;
  // By plan digest and pass digest.
  std::map<Digest, std::map<Digest, std::shared_ptr<Factor>>> slots_;
  std::set<Digest> excluded_passes_;
  // Of the topology version.
  std::unordered_set<Digest> plan_digests_;
  TopologyVersion tolerance_version_ = 0;
};

}  // namespace gridse::protocol
