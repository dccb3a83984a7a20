#pragma once

// Returns the feeders of any topology version. Only the versions that a retained estimate or an undecided snapshot uses
// have stored plans, so the gateway plans any other itself.

#include "reader/reader.h"

namespace gridse::protocol {

struct VersionFeeder {
  std::shared_ptr<const grid::FeederPlan> plan;
  // Ascending indices into Directory.stream_names.
  std::vector<Index> streams;
  Index area = 0;
};

// By feeder ID.
using VersionFeeders = std::map<Id, VersionFeeder>;

// Returns at least the feeders that match `filter`, and none of another area. Fails with NotFoundError if the filter
// names an ID that the version lacks.
Future<VersionFeeders> load_version_feeders(Reader& reader, const TopologyRecord& record, const EstimateFilter& filter);

}  // namespace gridse::protocol
