#include "client/csv_export.h"

#include <boost/algorithm/string/replace.hpp>

#include "client/progress.h"
#include "wire/parameters.h"

namespace gridse::client {
namespace {

constexpr std::string_view kSkipHeader = "snapshot_id,status,reason\r\n";

struct SnapshotCsv {
  std::int64_t snapshot_id = 0;
  std::string_view status;
  std::string text;  // with a header; empty unless the snapshot is published
};

std::string get_header(const std::string& text) { return text.substr(0, text.find('\n') + 1); }

// A row of a skip needs the column `status`. No field has a line break.
std::string add_status_column(std::string text) {
  const std::vector<std::string> columns = api::split_text(text.substr(0, text.find('\r')), ',');
  if (std::ranges::count(columns, "status") > 0) {
    return text;
  }
  boost::replace_all(text, "\r\n", ",published\r\n");
  boost::replace_first(text, ",published\r\n", ",status\r\n");
  return text;
}

std::string fetch_table(ClusterClient& client, std::string_view snapshot, const CsvExportOptions& options,
                        bool allows_absent_buses) {
  return add_status_column(
      client.fetch_body(fmt::format("/v1/estimates/{}{}?table={}&{}", snapshot, get_table_paths().at(options.table),
                                    options.table, options.selection.format_parameters(allows_absent_buses)),
                        "text/csv"));
}

SnapshotCsv fetch_csv(ClusterClient& client, std::int64_t snapshot_id, const CsvExportOptions& options,
                      bool allows_absent_buses) try {
  std::string text = fetch_table(client, std::to_string(snapshot_id), options, allows_absent_buses);
  return text.starts_with(kSkipHeader) ? SnapshotCsv{snapshot_id, "skipped"}
                                       : SnapshotCsv{snapshot_id, "published", std::move(text)};
} catch (const ExpiredError&) {
  return {snapshot_id, "expired"};
}

// Exports the rows that exist if a snapshot's model lacks a selected bus, unless no model has ever had that bus.
class CsvLoader {
 public:
  CsvLoader(ClusterClient& client, const CsvExportOptions& options) : client_(client), options_(options) {}

  SnapshotCsv load_snapshot(std::int64_t snapshot_id) {
    try {
      return fetch_csv(client_, snapshot_id, options_, are_buses_checked_);
    } catch (const api::HttpError& error) {
      if (error.status != 404 || are_buses_checked_) {
        throw;
      }
    }
    for (const Id bus_id : options_.selection.bus_ids) {
      client_.fetch_body(fmt::format("/v1/buses/{0}/history?from={1}&to={1}&newest_ids=false", bus_id, snapshot_id));
    }
    are_buses_checked_ = true;
    return load_snapshot(snapshot_id);
  }

 private:
  ClusterClient& client_;
  const CsvExportOptions& options_;
  bool are_buses_checked_ = false;
};

void write_rows(const SnapshotCsv& csv, std::string_view header, const ByteSink& sink) {
  if (!csv.text.empty()) {
    if (!csv.text.starts_with(header)) {
      throw InputError(
          "snapshot {} has other columns than the earlier ones, since its model changes "
          "gridse.three_phase; export the ranges before and from it separately",
          csv.snapshot_id);
    }
    sink(std::string_view(csv.text).substr(header.size()));
    return;
  }
  std::vector<std::string> fields = api::split_text(header, ',');
  for (std::string& field : fields) {
    field = field == "status" ? csv.status : "";
  }
  fields.front() = std::to_string(csv.snapshot_id);
  sink(fmt::format("{}\r\n", fmt::join(fields, ",")));
}

}  // namespace

const std::map<std::string, std::string>& get_table_paths() {
  static const std::map<std::string, std::string> paths = {{"buses", ""},
                                                           {"zones", ""},
                                                           {"phases", ""},
                                                           {"branches", "/flows"},
                                                           {"three_winding_transformers", "/flows"},
                                                           {"injections", "/flows"},
                                                           {"appliances", "/flows"},
                                                           {"rejected", "/sensors"},
                                                           {"unchecked", "/sensors"},
                                                           {"rejected_states", "/states"},
                                                           {"readings", "/inputs"}};
  return paths;
}

void export_csv(ClusterClient& client, const CsvExportOptions& options, const ByteSink& sink) {
  client.prefer_area_gateways(options.selection.area_ids);
  const api::Json range = client.fetch_json("/v1/snapshots");
  const std::int64_t period_ms = range.at("period_ms");
  const std::int64_t oldest_id = range.at("first_retained_snapshot_id");
  const std::int64_t newest_id = range.at("last_snapshot_id");
  const std::int64_t first_id = std::max(oldest_id, (options.from_ms + period_ms - 1) / period_ms * period_ms);
  const std::int64_t last_id = std::min(newest_id, options.to_ms);

  Progress progress("snapshots", ((last_id - first_id) / period_ms) + 1);
  // The first published snapshot determines the columns, so the rows of earlier skips are deferred until then.
  std::string header;
  std::vector<SnapshotCsv> unwritten;
  bool has_rows = false;
  CsvLoader loader(client, options);
  for (std::int64_t snapshot_id = first_id; snapshot_id <= last_id; snapshot_id += period_ms) {
    const std::string& text = unwritten.emplace_back(loader.load_snapshot(snapshot_id)).text;
    if (header.empty() && !text.empty()) {
      header = get_header(text);
      sink(header);
    }
    has_rows |= text.size() > header.size();
    if (!header.empty()) {
      for (const SnapshotCsv& csv : std::exchange(unwritten, {})) {
        write_rows(csv, header, sink);
      }
    }
    progress.complete_item();
  }
  if (first_id > last_id) {
    throw InputError("no snapshot between --from and --to is retained; the cluster retains outcomes from {} to {}",
                     format_time(oldest_id), format_time(newest_id));
  }
  if (header.empty()) {
    header = get_header(fetch_table(client, "latest", options, /*allows_absent_buses=*/true));
    sink(header);
    for (const SnapshotCsv& csv : unwritten) {
      write_rows(csv, header, sink);
    }
  }
  if (!has_rows) {
    fmt::print(stderr, "warning: no row of the table {} matches in this range\n", options.table);
  }
}

}  // namespace gridse::client
