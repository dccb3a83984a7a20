#include "client/csv_export.h"

#include "api/http/request.h"
#include "client/progress.h"

namespace gridse::client {
namespace {

constexpr std::string_view kSkipHeader = "snapshot_id,status,reason\r\n";

// Returns the part of a skipped snapshot's row that follows its ID.
std::string format_skip_fields(std::string_view header) {
  const std::vector<std::string> columns = api::split_text(header, ',');
  std::string fields;
  for (std::size_t index = 1; index < columns.size(); ++index) {
    fields += columns[index] == "status" ? ",skipped" : ",";
  }
  return fields + "\r\n";
}

}  // namespace

const std::map<std::string, std::string>& get_table_paths() {
  static const std::map<std::string, std::string> paths = {{"buses", ""},
                                                           {"zones", ""},
                                                           {"branches", "/flows"},
                                                           {"three_winding_transformers", "/flows"},
                                                           {"injections", "/flows"},
                                                           {"appliances", "/flows"},
                                                           {"rejected", "/sensors"},
                                                           {"unchecked", "/sensors"},
                                                           {"readings", "/inputs"}};
  return paths;
}

void export_csv(ClusterClient& client, const CsvExportOptions& options, const ByteSink& sink) {
  const api::Json range = client.fetch_json("/v1/snapshots");
  const std::int64_t period_ms = range.at("period_ms");
  const std::int64_t oldest_id = range.at("first_snapshot_id");
  const std::int64_t newest_id = range.at("last_snapshot_id");
  const std::int64_t first_id = std::max(oldest_id, (options.from_ms + period_ms - 1) / period_ms * period_ms);
  const std::int64_t last_id = std::min(newest_id, options.to_ms);

  Progress progress("snapshots", ((last_id - first_id) / period_ms) + 1);
  // The first published snapshot determines the columns, so the rows of earlier skips are deferred until then.
  std::optional<std::string> skip_fields;
  bool has_rows = false;
  for (std::int64_t snapshot_id = first_id; snapshot_id <= last_id; snapshot_id += period_ms) {
    const std::string csv = client.fetch_body(
        fmt::format("/v1/estimates/{}{}?table={}&{}", snapshot_id, get_table_paths().at(options.table), options.table,
                    options.selection.format_parameters()),
        "text/csv");
    const std::string_view header(csv.data(), csv.find('\n') + 1);
    if (header != kSkipHeader && !skip_fields) {
      sink(header);
      skip_fields = format_skip_fields(header);
      for (std::int64_t skipped_id = first_id; skipped_id < snapshot_id; skipped_id += period_ms) {
        sink(std::to_string(skipped_id) + *skip_fields);
      }
    }
    if (header != kSkipHeader) {
      sink(std::string_view(csv).substr(header.size()));
      has_rows |= csv.size() > header.size();
    } else if (skip_fields) {
      sink(std::to_string(snapshot_id) + *skip_fields);
    }
    progress.complete_item();
  }
  if (!skip_fields) {
    throw InputError("no snapshot between --from and --to was published; the cluster has outcomes from {} to {}",
                     format_time(oldest_id), format_time(newest_id));
  }
  if (!has_rows) {
    fmt::print(stderr, "warning: no row of the table {} matches in this range\n", options.table);
  }
}

}  // namespace gridse::client
