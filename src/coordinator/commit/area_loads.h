#pragma once

// What the areas have reported of their load in one snapshot, and the shedding that follows for each. An area sheds
// only if its own workers, stores or gateways took too long, so a slow tree or another area's overload costs it no
// feeder.

#include <map>
#include <set>

#include "cluster/load_shedding.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

// The workers and stores of each area that is overloaded.
using AreaNodes = std::map<Index, std::set<std::string>>;

class AreaLoads {
 public:
  void add_load(const std::string& host, const AreaLoad& load);
  // Some worker has been busy for half of the commit cutoff, so a wait without a result may be work, and no outage.
  void record_busy_worker() { has_busy_worker_ = true; }

  // Sets record.area_shedding from that of `previous`, the record before it. `root_load` is the whole snapshot's.
  void update_shedding(const CommitRecord& previous, const SnapshotLoad& root_load, Index area_count,
                       const Cutoffs& cutoffs, const AreaNodes& area_nodes, CommitRecord& record) const;

 private:
  struct Measurement {
    Duration duration{0};
    // Areas share nodes, so none has shown spare capacity in a snapshot that another has cost.
    bool was_interrupted = false;
    bool is_ingest_counted = false;
  };

  [[nodiscard]] Measurement measure_area(const AreaLoad& load, const LoadShedding& state, bool is_skipped,
                                         const Cutoffs& cutoffs) const;
  // Returns the report of the host that has got furthest, or nullptr. The other host may be slow itself.
  [[nodiscard]] const AreaLoad* select_load(Index area) const;
  // Without the time of the ingest.
  [[nodiscard]] Duration compute_work_duration(const AreaLoad& load, const LoadShedding& state,
                                               const Cutoffs& cutoffs) const;

  // By area and host.
  std::map<Index, std::map<std::string, AreaLoad>> loads_;
  bool has_busy_worker_ = false;
};

}  // namespace gridse::protocol
