#pragma once

#include <map>

#include "client/cluster_client.h"
#include "client/selection.h"
#include "common/file_io.h"

namespace gridse::client {

struct CsvExportOptions {
  // Both are inclusive, and are clamped to the retained snapshots that have an outcome.
  std::int64_t from_ms = 0;
  std::int64_t to_ms = std::numeric_limits<std::int64_t>::max();
  std::string table = "buses";
  Selection selection;
};

// By table name: the suffix of the estimate's path that has the table.
const std::map<std::string, std::string>& get_table_paths();

// Writes one header and the rows of each snapshot. A skipped snapshot, or one that expires meanwhile, is one row with
// only its ID and, if the table has that column, its status. Throws InputError if no snapshot in the range was
// published.
void export_csv(ClusterClient& client, const CsvExportOptions& options, const ByteSink& sink);

}  // namespace gridse::client
