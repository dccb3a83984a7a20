#pragma once

#include "client/case_export.h"
#include "common/file_io.h"
#include "offline/estimate_command.h"
#include "support/temporary_directory.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {

inline void export_case(SubstationCluster& service, SnapshotId snapshot_id, const std::filesystem::path& directory) {
  const auto fetch_body = [&service](const std::string& target, std::string_view media_type) {
    const Exchange& exchange =
        service.send_request({.target = target, .headers = {{"Accept", std::string(media_type)}}});
    EXPECT_EQ(exchange.status, 200) << target << ": " << exchange.body;
    return exchange.body;
  };
  client::export_case(fetch_body, std::to_string(snapshot_id), directory);
}

// Exports the snapshot and recomputes it as docs/clients.md describes. Expects the published zones, statuses, and
// magnitudes and standard deviations within `tolerance_pu`.
inline void expect_reproducible_case(SubstationCluster& service, SnapshotId snapshot_id, double tolerance_pu) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  export_case(service, snapshot_id, path);
  offline::EstimateOptions options{.network_path = path / "input.json",
                                   .updates_path = path / "updates.json",
                                   .output_path = path / "output.json",
                                   .solver = {.planner = {.target_zone_size = SubstationCluster::kZoneSize}}};
  if (std::filesystem::exists(path / "calibration.json")) {
    options.calibration_path = path / "calibration.json";
  }
  const Json published = Json::parse(read_file(path / "sym_output.json"));
  published.at("gridse").at("stale_zone_ids").get_to(options.solver.estimator.stale_zone_ids);
  offline::run_estimate(options);
  const Json output = Json::parse(read_file(options.output_path));
  const auto index_by_id = [](const Json& rows) {
    std::map<Id, Json> index;
    for (const Json& row : rows) {
      index[row.at("id").get<Id>()] = row;
    }
    return index;
  };
  const auto zones =
      index_by_id(service.get_json(fmt::format("/v1/estimates/{}?table=zones", snapshot_id)).at("zones"));
  EXPECT_TRUE(std::ranges::equal(std::views::keys(zones),
                                 std::views::keys(index_by_id(output.at("gridse").at("snapshots").at(0).at("zones")))));
  const auto recomputed = index_by_id(output.at("data").at(0).at("node"));
  for (const auto& [id, node] : index_by_id(published.at("data").at("node"))) {
    ASSERT_EQ(recomputed.at(id).at("status"), node.at("status")) << id;
    for (const char* column : {"u_pu", "u_sigma_pu"}) {
      if (node.at(column).is_number()) {
        ASSERT_NEAR(recomputed.at(id).at(column).get<double>(), node.at(column).get<double>(), tolerance_pu)
            << id << column;
      }
    }
  }
}

}  // namespace gridse::api
