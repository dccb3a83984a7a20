#include "replay/record_file.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::replay {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxReasonSize = 80;

struct PartRecords {
  synthetic::Part part;
  Index network_bus_count = 0;
  std::map<std::int64_t, SnapshotRecord> records;  // by snapshot ID
};

std::string format_statistics(const ErrorStatistics& statistics) {
  return fmt::format("[{},{:.4g},{:.3g}]", statistics.sample_count, statistics.sum_of_squares, statistics.maximum);
}

ErrorStatistics parse_statistics(const Json& fields) { return {fields.at(0), fields.at(1), fields.at(2)}; }

std::string format_proportion(const Proportion& proportion) {
  return fmt::format("[{},{}]", proportion.match_count, proportion.sample_count);
}

Proportion parse_proportion(const Json& fields) { return {fields.at(0), fields.at(1)}; }

std::string format_record(const SnapshotRecord& record) {
  if (record.outcome != Outcome::kPublished) {
    return Json{record.snapshot_id, record.outcome, record.reason.substr(0, kMaxReasonSize)}.dump(
        -1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
  }
  return fmt::format("[{},{},{:d},{:.1f},{},{},{},{},{},{},{},{},{},{},{},{},{:d}]", record.snapshot_id,
                     static_cast<int>(record.outcome), record.is_hit, record.wait_ms, record.topology_version,
                     record.zone_count, record.stale_zone_count, record.suspect_zone_count, record.bus_count,
                     record.withheld_bus_count, format_statistics(record.magnitude_errors),
                     format_statistics(record.phasor_errors), format_statistics(record.published_sigmas),
                     record.unmeasured_bus_count, format_proportion(record.coverage),
                     format_proportion(record.suspect_share), record.has_lost_frame);
}

SnapshotRecord parse_record(const Json& fields) {
  const Outcome outcome = std::min(fields.at(1).get<Outcome>(), Outcome::kInconsistent);
  if (outcome != Outcome::kPublished) return {.snapshot_id = fields.at(0), .outcome = outcome, .reason = fields.at(2)};
  SnapshotRecord record{.snapshot_id = fields.at(0),
                        .outcome = outcome,
                        .is_hit = fields.at(2) == 1,
                        .wait_ms = fields.at(3),
                        .topology_version = fields.at(4),
                        .zone_count = fields.at(5),
                        .stale_zone_count = fields.at(6),
                        .suspect_zone_count = fields.at(7),
                        .bus_count = fields.at(8),
                        .withheld_bus_count = fields.at(9),
                        .magnitude_errors = parse_statistics(fields.at(10)),
                        .phasor_errors = parse_statistics(fields.at(11)),
                        .published_sigmas = parse_statistics(fields.at(12))};
  if (fields.size() == 13) return record;  // written by 0.1.0
  record.unmeasured_bus_count = fields.at(13);
  record.coverage = parse_proportion(fields.at(14));
  record.suspect_share = parse_proportion(fields.at(15));
  record.has_lost_frame = fields.at(16) == 1;
  return record;
}

PartRecords load_part_records(const std::filesystem::path& path) {
  std::istringstream lines(read_file(path));
  try {
    std::string line;
    std::getline(lines, line);
    const Json header = Json::parse(line);
    if (header.at("version") != kFormatVersion) {
      throw InputError("{}: version: expected {}, got {}", path.string(), kFormatVersion, header.at("version").dump());
    }
    PartRecords file{{header.at("part_index"), header.at("part_count")}, header.at("network_bus_count")};
    while (std::getline(lines, line)) {
      const SnapshotRecord record = parse_record(Json::parse(line));
      file.records.emplace(record.snapshot_id, record);
    }
    return file;
  } catch (const Json::exception& error) {
    throw InputError("{}: not a replay record: {}", path.string(), error.what());
  }
}

// Returns the files by part index.
std::vector<PartRecords> load_all_parts(std::span<const std::filesystem::path> paths) {
  std::vector<PartRecords> files(paths.size());
  std::set<Index> part_indices;
  for (const std::filesystem::path& path : paths) {
    PartRecords file = load_part_records(path);
    const auto [index, count] = file.part;
    if (count != paths.size() || index >= count) {
      throw InputError("{}: is part {}/{}, but {} records are given", path.string(), index, count, paths.size());
    }
    if (!part_indices.insert(index).second) throw InputError("{}: part {} is given twice", path.string(), index);
    files[index] = std::move(file);
  }
  return files;
}

}  // namespace

RecordFileWriter::RecordFileWriter(const std::filesystem::path& path, synthetic::Part part, Index network_bus_count)
    : stream_(path) {
  if (!stream_) throw InputError("{}: cannot create the file", path.string());
  stream_.exceptions(std::ios::badbit);
  const Json header{{"version", kFormatVersion},
                    {"part_index", part.index},
                    {"part_count", part.count},
                    {"network_bus_count", network_bus_count}};
  stream_ << header << '\n' << std::flush;
}

void RecordFileWriter::append_record(const SnapshotRecord& record) {
  stream_ << format_record(record) << '\n' << std::flush;
}

std::vector<SnapshotRecord> merge_record_files(std::span<const std::filesystem::path> paths) {
  const std::vector<PartRecords> files = load_all_parts(paths);
  std::set<std::int64_t> snapshot_ids;
  for (const PartRecords& file : files) {
    for (const auto& [snapshot_id, record] : file.records) snapshot_ids.insert(snapshot_id);
  }
  std::vector<SnapshotRecord> merged;
  for (const std::int64_t snapshot_id : snapshot_ids) {
    std::vector<SnapshotRecord> records(files.size(), {.snapshot_id = snapshot_id, .reason = "no record"});
    for (Index part = 0; part < files.size(); ++part) {
      if (files[part].records.contains(snapshot_id)) records[part] = files[part].records.at(snapshot_id);
      if (records[part].outcome == Outcome::kNotReceived)
        records[part].reason.insert(0, fmt::format("part {}: ", part));
    }
    merged.push_back(combine_records(records, files.front().network_bus_count));
  }
  return merged;
}

}  // namespace gridse::replay
