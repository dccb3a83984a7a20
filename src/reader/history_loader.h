#pragma once

// Loads one bus from many estimates. Of each area manifest and shard the stores return only the entry with the bus.
//
// Each switch creates a new layout, which is far larger than the other blobs of a row. So the bus is located in one
// layout, and that location is used for every estimate whose shard names the same plan (journal/history.md).

#include <variant>

#include "cluster/cluster.h"
#include "reader/plan_loader.h"
#include "results/phase_values.h"

namespace gridse::protocol {

class HistoryLoader {
 public:
  struct BusValues {
    // The second is that of a per-phase estimate.
    std::variant<estimation::BusEstimate, results::NodePhases> voltages;
    bool is_suspect = false;
  };
  using BusEstimates = std::map<SnapshotId, BusValues>;

  HistoryLoader(BlobClient& blobs, TaskQueue& tasks, PlanLoader& plans) : blobs_(blobs), tasks_(tasks), plans_(plans) {}

  // Returns one value per publication. Fails with NotFoundError if one of them lacks the bus, and with UnavailableError
  // if no store returns a blob.
  Future<BusEstimates> load_bus_estimates(Id bus_id, const std::vector<Publication>& publications);

 private:
  struct BusLocation;
  struct Lookup;
  using Lookups = std::shared_ptr<std::vector<Lookup>>;
  using Step = void (Lookup::*)(std::string_view content);

  // Locates the bus in the last lookup's layout, and tries that location in all.
  Future<BusEstimates> run_lookups(Id bus_id, const Lookups& lookups);
  // Reads the next blob of each lookup that has one, and passes it to `step` on a compute thread.
  Future<Lookups> advance_lookups(Step step, const std::optional<ElementFilter>& filter, const Lookups& lookups);
  // Repeats the lookups in which the bus had another location.
  Future<BusEstimates> complete_lookups(Id bus_id, const Lookups& lookups);

  BlobClient& blobs_;
  TaskQueue& tasks_;
  PlanLoader& plans_;
};

}  // namespace gridse::protocol
