#pragma once

// The coordinator role: solves the borders between feeders, decides the outcome of every snapshot, appends topology
// versions and places feeders on workers. All coordinators do all of this at once; etcd's compare-and-swap picks one
// result. It keeps nothing on disk.

#include <memory>
#include <string>

#include "records/model/compiled_model.h"

namespace gridse::protocol {

using InitialVersionLoader = std::function<InitialVersion(const StorePool& stores)>;

struct CoordinatorOptions {
  // Called in a compute task if the cluster has no topology version; its result becomes the initial one. If it is
  // empty, the coordinator waits for one. If the cluster was created with another period, a callback throws InputError.
  InitialVersionLoader load_initial_version;
  // The number of log records per archive. etcd holds between one and two times as many per log. It is
  // also the least number of small topology versions per checkpoint.
  std::size_t archive_record_count = 256;
  // The renewal interval of LayoutPublisher, in periods.
  int plan_renewal_snapshot_count = 300;
  // A larger update is stored in TopologyRecord.update_blob.
  std::size_t inline_update_byte_limit = 4096;
};

std::unique_ptr<Role> make_coordinator(Environment& environment, const ClusterDescription& cluster,
                                       CoordinatorOptions options);

}  // namespace gridse::protocol
