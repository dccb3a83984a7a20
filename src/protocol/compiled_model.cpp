#include "protocol/compiled_model.h"

#include <fstream>

#include "common/compression.h"
#include "common/digest.h"
#include "grid/network_json.h"
#include "grid/planning/incremental_planner.h"
#include "protocol/areas.h"
#include "protocol/coordinator/network_division.h"
#include "protocol/placement.h"
#include "protocol/record_codec.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {
namespace {

// Below the limit of a Protobuf message.
constexpr std::size_t kMaxFileBytes = 2'100'000'000;

grid::NetworkPlan plan_all_feeders(const grid::IncrementalPlanner& planner) {
  grid::NetworkPlan plan;
  for (const Id feeder_id : planner.list_feeder_ids()) {
    if (std::optional<grid::PlannedFeeder> feeder = planner.plan_feeder(feeder_id)) {
      plan.feeders.push_back(*std::move(feeder));
    }
  }
  return plan;
}

Digest compute_checksum(const CompiledModel& compiled) {
  std::string bytes = compiled.model().SerializeAsString() + compiled.directory().SerializeAsString();
  for (const auto* contents : {&compiled.network_chunks(), &compiled.planner_chunks(), &compiled.catalogs()}) {
    for (const std::string& content : *contents) {
      bytes += compute_digest(content);
    }
  }
  return compute_digest(bytes);
}

}  // namespace

CompiledModel compile_model(std::string_view network_json, const grid::PlannerOptions& options) {
  const grid::Network network = grid::parse_network(network_json);
  const grid::SensorCatalog catalog(network);
  CompiledModel compiled;
  compiled.mutable_model()->set_network_digest(compute_digest(network_json));
  compiled.mutable_model()->set_target_zone_size(options.target_zone_size);
  compiled.mutable_model()->set_target_area_size(options.target_area_size);
  for (std::size_t offset = 0; offset < network_json.size(); offset += kNetworkChunkBytes) {
    compiled.add_network_chunks(compress_content(network_json.substr(offset, kNetworkChunkBytes)));
  }

  grid::PlanningModel model = grid::make_planning_model(network, options.target_zone_size);
  std::ranges::transform(catalog.get_entries(), std::back_inserter(model.sensor_streams),
                         &grid::SensorCatalog::Entry::stream);
  grid::encode_planning_model(model,
                              [&](const std::string& chunk) { compiled.add_planner_chunks(compress_content(chunk)); });

  NetworkDivision division =
      divide_network(plan_all_feeders(grid::IncrementalPlanner(std::move(model))), catalog, options.target_area_size);
  *compiled.mutable_directory() = std::move(division.directory);
  for (std::string& content : division.catalogs) {
    compiled.add_catalogs(std::move(content));
  }
  return compiled;
}

std::vector<Blob> make_model_blobs(CompiledModel compiled, std::span<const NodeDescription> stores) {
  std::vector<Blob> blobs;
  const auto add_blob = [&](std::string content, std::int64_t placement_key) {
    return blobs
        .emplace_back(
            make_blob(std::move(content), kPermanentSnapshotId, select_nodes(stores, placement_key, kCopyCount)))
        .reference();
  };
  Model& model = *compiled.mutable_model();
  for (std::string& chunk : *compiled.mutable_network_chunks()) {
    *model.add_network_chunks() = add_blob(std::move(chunk), std::ssize(blobs));
  }
  for (std::string& chunk : *compiled.mutable_planner_chunks()) {
    *model.add_planner_chunks() = add_blob(std::move(chunk), std::ssize(blobs));
  }
  for (int area = 0; area < compiled.catalogs_size(); ++area) {
    *compiled.mutable_directory()->mutable_areas(area)->mutable_catalog() =
        add_blob(std::move(*compiled.mutable_catalogs(area)), get_area_key(area));
  }
  *model.mutable_directory() = add_blob(encode_record(compiled.directory()), kLayoutIndexKey);
  add_blob(encode_record(model), kLayoutIndexKey);
  return blobs;
}

std::string join_network_chunks(std::span<const std::string> chunks) {
  std::string network_json;
  for (const std::string& chunk : chunks) {
    network_json += decompress_content(chunk);
  }
  return network_json;
}

std::string encode_model_file(CompiledModel compiled) {
  compiled.set_checksum(compute_checksum(compiled));
  if (const std::size_t byte_count = compiled.ByteSizeLong(); byte_count > kMaxFileBytes) {
    throw InputError("the compiled model has {} bytes, but the limit is {}", byte_count, kMaxFileBytes);
  }
  return encode_record(std::move(compiled));
}

// Parsing from a stream avoids a second copy of the file in memory.
CompiledModel read_model_file(const std::filesystem::path& path) {
  CompiledModel compiled;
  std::ifstream file(path, std::ios::binary);
  if (!compiled.ParseFromIstream(&file) || compiled.format_version() != kRecordFormatVersion ||
      compiled.checksum() != compute_checksum(compiled)) {
    throw InputError(
        "{} is unreadable, corrupt or from a newer release; copy it again from the output of `gridse init`",
        path.string());
  }
  return compiled;
}

}  // namespace gridse::protocol
