// Generated networks with several areas, on a simulated cluster that grows with the network.

#include <gtest/gtest-spi.h>

#include <cstring>
#include <random>

#include "cluster/node_tree.h"
#include "cluster/record_codec.h"
#include "grid/network_json.h"
#include "records/topology_record.h"
#include "synthetic/frame_encoder.h"
#include "synthetic/generator/snapshot_generator.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

constexpr int kPresetBusCount = 40'000;

// Sent and received by one node.
struct Traffic {
  double message_count = 0;
  double byte_count = 0;
  std::size_t max_manifest_size = 0;
  std::set<std::string> peers;
};

class GeneratedCluster : public ServiceCluster {
 public:
  // Has two gateways, two stores, two area nodes and six workers for each `area_size` buses.
  GeneratedCluster(int area_count, int area_size, std::optional<int> worker_count = std::nullopt,
                   int large_range_boundary_count = protocol::ClusterDescription().large_range_boundary_count)
      : generator_({.scale = static_cast<double>(area_count) * area_size / kPresetBusCount}) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, worker_count.value_or(6 * area_count),
                                              2 * area_count, std::max(3, 2 * area_count), 2 * area_count);
    cluster.large_range_boundary_count = large_range_boundary_count;
    grid::Network network = generator_.get_network();
    network.tolerances.fill(0);
    start_services(network, {.target_area_size = static_cast<Index>(area_size)});
    areas = get_json("/v1/areas").at("areas");
    for (synthetic::EncodedFrame& frame :
         synthetic::encode_frames(grid::SensorCatalog(generator_.get_network()),
                                  generator_.generate_snapshot(0).scenario.sensors, synthetic::WireFormat::kBinary)) {
      frames_[frame.stream] = std::move(frame.body);
    }
  }

  static int get_gateway(const Json& url) { return std::stoi(url.get<std::string>().substr(std::strlen("gateway-"))); }

  // Sends each frame to the gateways of its area, or else to `only_gateway`.
  SnapshotId send_generated_snapshot(std::optional<int> only_gateway = std::nullopt) {
    const SnapshotId snapshot_id = last_snapshot_id_ = begin_snapshot();
    simulation.run_for(frame_delay);
    for (const Json& area : areas) {
      for (const std::string stream : area.at("streams")) {
        for (const Json& url : stream == failed_stream ? Json::array() : area.at("gateways")) {
          const auto send_frame = [=, this, gateway = only_gateway.value_or(get_gateway(url))] {
            start_request(
                {"POST", fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream), {}, frames_[stream]},
                gateway);
          };
          if (stream_delays.contains(stream)) {
            simulation.schedule_event(stream_delays.at(stream), send_frame);
          } else {
            send_frame();
          }
        }
      }
    }
    return snapshot_id;
  }

  SnapshotId publish_generated_snapshot(std::optional<int> only_gateway = std::nullopt) {
    const SnapshotId snapshot_id = send_generated_snapshot(only_gateway);
    for (const Json& area : areas) {
      const Json estimate = read_estimate(snapshot_id, fmt::format("table=zones&area={}", area.at("id").dump()),
                                          get_gateway(area.at("gateways").front()));
      EXPECT_EQ(estimate.at("missing_streams"), Json::array());
      EXPECT_THAT(estimate.dump(), testing::Not(testing::HasSubstr("stale")));
    }
    return snapshot_id;
  }

  Json read_estimate(SnapshotId snapshot_id, const std::string& parameters, int gateway = 0) {
    return send_request({.target = fmt::format("/v1/estimates/{}?wait_ms=2000&{}", snapshot_id, parameters)}, gateway)
        .parse_body();
  }

  // Returns the traffic of one period with a switch, by node name.
  std::map<std::string, Traffic> measure_traffic() {
    publish_generated_snapshot();
    publish_generated_snapshot();
    const auto traffic = std::make_shared<std::map<std::string, Traffic>>();
    simulation.get_fault_model().get_message_delays = [traffic](const auto& sender, const auto& receiver,
                                                                const protocol::Envelope& message) {
      for (const auto& [node, peer] : {std::tie(sender, receiver), std::tie(receiver, sender)}) {
        Traffic& entry = (*traffic)[node];
        ++entry.message_count;
        entry.byte_count += static_cast<double>(message.ByteSizeLong());
        entry.max_manifest_size = std::max(entry.max_manifest_size, message.proposed_publication().manifest().size());
        entry.peers.insert(peer);
      }
      return std::vector{Duration(1)};
    };
    open_line(generator_.get_network().lines.back().id);
    publish_generated_snapshot();
    return *traffic;
  }

  // Opens a line inside one feeder.
  void publish_switched_snapshot() {
    const std::vector<grid::Line>& lines = generator_.get_network().lines;
    open_line(lines[lines.size() / 2].id);
    publish_generated_snapshot();
  }

  void open_line_in_area(int area) {
    const std::set<Id> bus_ids = read_estimate(last_snapshot_id_, fmt::format("area={}", area))["buses"]["id"];
    const auto lines = std::views::reverse(generator_.get_network().lines);
    open_line(std::ranges::find_if(lines, [&](const grid::Line& line) {
                return line.from_status && line.to_status && bus_ids.contains(line.from_node) &&
                       bus_ids.contains(line.to_node);
              })->id);
  }

  std::ptrdiff_t count_stale_zones(SnapshotId snapshot_id) {
    const Json zones = read_estimate(snapshot_id, "table=zones").at("zones");
    return std::count_if(zones.begin(), zones.end(), [](const Json& zone) { return zone.at("status") == "stale"; });
  }

  Json areas;
  Duration frame_delay{0};
  // They add to `frame_delay`.
  std::map<std::string, Duration> stream_delays;
  std::string failed_stream;

 private:
  synthetic::SnapshotGenerator generator_;
  SnapshotId last_snapshot_id_ = 0;
  std::map<std::string, net::SharedBytes> frames_;
};

// Returns the most messages, peers and bytes of any node with `role`.
std::array<double, 3> find_peak_traffic(const std::map<std::string, Traffic>& traffic, std::string_view role) {
  std::array<double, 3> peaks{};
  auto& [message_count, peer_count, byte_count] = peaks;
  for (const auto& [name, node] : traffic) {
    if (name.starts_with(role)) {
      message_count = std::max(message_count, node.message_count);
      peer_count = std::max(peer_count, static_cast<double>(node.peers.size()));
      byte_count = std::max(byte_count, node.byte_count);
    }
  }
  fmt::print("{}: at most {} messages, {} peers and {:.0f} bytes\n", role, message_count, peer_count, byte_count);
  return peaks;
}

TEST(AreasTest, RegionsHaveDifferentHostsAndEachHostHasOnePosition) {
  for (const auto& [area_count, node_count] : {std::pair<Index, int>(25, 18), {100, 100}, {100, 200}}) {
    const protocol::NodeTree tree(protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, 2, 3, node_count));
    std::set<std::string> region_hosts;
    std::map<std::string, std::size_t> positions;
    for (const protocol::AreaRange range : protocol::list_ranges(area_count)) {
      for (std::size_t position = 0; const std::string& host : tree.get_hosts(range, area_count)) {
        EXPECT_TRUE(range.count == 1 || region_hosts.insert(host).second) << host;
        EXPECT_EQ(positions.try_emplace(host, position).first->second, position) << host;
        ++position;
      }
    }
  }
}

TEST(AreasTest, TrafficPerNodeDoesNotGrowWithTheNetwork) {
  constexpr int kAreaSize = 10'000;
  constexpr int kGrowth = 4;
  const auto small = GeneratedCluster(6, kAreaSize).measure_traffic();
  const auto large = GeneratedCluster(6 * kGrowth, kAreaSize).measure_traffic();
  for (const std::string_view role : {"gateway", "worker", "store", "area", "coordinator"}) {
    const auto [small_message_count, small_peer_count, small_byte_count] = find_peak_traffic(small, role);
    const auto [message_count, peer_count, byte_count] = find_peak_traffic(large, role);
    // Substations differ in size, so the maximum over more nodes is somewhat higher.
    EXPECT_LE(message_count, 2 * small_message_count) << role;
    // A coordinator announces the retention limit to every store.
    EXPECT_LE(peer_count, (role == "coordinator" ? kGrowth : 2) * small_peer_count) << role;
    EXPECT_LE(byte_count, 2 * small_byte_count) << role;
  }
  // Expected failure: K24 of docs/known-issues.md.
  const std::size_t manifest_size = large.at("coordinator-0").max_manifest_size;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(manifest_size, 2 * small.at("coordinator-0").max_manifest_size), "manifest_size");
}

TEST(AreasTest, SwitchStoresAndLoadsOnlyTheChangedFeederOfAGroup) {
  std::set<Digest> stored_digests;
  std::set<Digest> loaded_digests;
  GeneratedCluster cluster(4, 4000);
  const auto outlives_snapshot = [&cluster](const protocol::BlobReference& reference) {
    return get_expiry_id(reference) > cluster.simulation.get_time_ms();
  };
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_message_delays = [&](const std::string& sender, const std::string&,
                                                                const protocol::Envelope& message) {
    for (const protocol::Blob& blob : message.store().put_request().blobs()) {
      if (outlives_snapshot(blob.reference())) {
        stored_digests.insert(blob.reference().digest());
      }
    }
    for (const protocol::BlobReference& reference : message.store().get_request().references()) {
      if (outlives_snapshot(reference) && !sender.starts_with("store")) {
        loaded_digests.insert(reference.digest());
      }
    }
    return std::vector{Duration(1)};
  };
  cluster.publish_switched_snapshot();
  // The plans of the feeder and of its group, the Layout and the LayoutIndex.
  EXPECT_EQ(stored_digests.size(), 4);
  EXPECT_THAT(loaded_digests, testing::IsSubsetOf(stored_digests));
}

TEST(AreasTest, AreasPartitionTheEstimateOfAnUndividedCluster) {
  GeneratedCluster undivided(1, 16'000);
  const Json expected = undivided.read_estimate(undivided.publish_generated_snapshot(), "");
  GeneratedCluster divided(4, 4000);
  ASSERT_GE(divided.areas.size(), 3);
  const SnapshotId snapshot_id = divided.publish_generated_snapshot();
  const Json buses = divided.read_estimate(snapshot_id, "").at("buses");
  ASSERT_EQ(buses.at("id"), expected["buses"].at("id"));
  EXPECT_EQ(buses.at("status"), expected["buses"].at("status"));
  for (const auto& [column, tolerance] : {std::pair("u_pu", 1e-5), {"u_angle", 1e-5}, {"u_sigma_pu", 1e-6}}) {
    EXPECT_THAT(
        buses.at(column).get<std::vector<double>>(),
        testing::Pointwise(testing::DoubleNear(tolerance), expected["buses"].at(column).get<std::vector<double>>()));
  }
  std::multiset<Id> bus_ids;
  for (const Json& area : divided.areas) {
    const std::vector<Id> ids = divided.read_estimate(snapshot_id, "area=" + area.at("id").dump())["buses"]["id"];
    EXPECT_EQ(ids.size(), area.at("bus_count"));
    bus_ids.insert(ids.begin(), ids.end());
  }
  EXPECT_EQ(Json(bus_ids), buses.at("id"));
  EXPECT_EQ(divided.get_json("/v1/topology/1"), undivided.get_json("/v1/topology/1"));
  EXPECT_EQ(divided.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
}

TEST(AreasTest, DuplicatedAndReorderedMessagesOfADeepTreeChangeNoBit) {
  GeneratedCluster cluster(40, 3000);
  ASSERT_GT(cluster.areas.size(), 4 * estimation::kAreaFanInLimit);
  const Json expected = cluster.read_estimate(cluster.publish_generated_snapshot(), "area=7").at("buses");
  std::minstd_rand random;
  cluster.simulation.get_fault_model().get_message_delays = [&](const auto&, const auto&, const auto&) {
    return std::vector{Duration(1 + (random() % 5)), Duration(1 + (random() % 30))};
  };
  const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=7").at("buses"), expected);
  EXPECT_EQ(cluster.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
}

TEST(AreasTest, TwinOfATreeNodeFinishesWithoutRetransmission) {
  using protocol::Envelope;
  GeneratedCluster cluster(4, 4000);
  const Json expected = cluster.read_estimate(cluster.publish_generated_snapshot(), "area=1").at("buses");
  for (const bool is_correction : {false, true}) {
    SCOPED_TRACE(is_correction);
    // The first area node that sends a factor, or to which a coordinator sends a correction, is cut off.
    const auto failed_node = std::make_shared<std::string>();
    cluster.simulation.get_fault_model().get_message_delays = [=](const auto& sender, const auto& receiver,
                                                                  const Envelope& message) {
      if (failed_node->empty() &&
          !(is_correction ? message.range().request().solve_digest() : message.range().result().factor()).empty()) {
        *failed_node = is_correction ? receiver : sender;
      }
      return std::vector(sender == *failed_node || receiver == *failed_node ? 0 : 1, Duration(1));
    };
    const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
    EXPECT_THAT(*failed_node, testing::StartsWith("area"));
    EXPECT_LT(cluster.simulation.get_time_ms() - snapshot_id, cluster.cluster.cutoffs.get_resend_interval().count());
    EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=1").at("buses"), expected);
  }
}

TEST(AreasTest, EachHostOfASlowTreeReceivesEachLargeFactorAndCorrectionOnce) {
  GeneratedCluster cluster(20, 3000, std::nullopt, /*large_range_boundary_count=*/0);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("area") ? 30 : 1);
  };
  const auto counts = std::make_shared<std::map<std::string, int>>();
  cluster.simulation.get_fault_model().get_message_delays = [=](auto&&, const auto& receiver, const auto& message) {
    const protocol::RangeMessage& body = message.range();
    for (const std::string& content : {body.result().factor(), body.request().correction()}) {
      (*counts)[receiver + content] += content.empty() ? 0 : 1;
    }
    return std::vector{Duration(1)};
  };
  cluster.publish_generated_snapshot();
  EXPECT_GT(counts->size(), 100);
  EXPECT_EQ(std::ranges::max(std::views::values(*counts)), 1);
}

TEST(AreasTest, SlowTreeFinishesTheEstimateWithoutAFailedStreamBeforeTheInputCutoff) {
  GeneratedCluster cluster(12, 3000);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("gateway") ? 1 : 65);
  };
  const auto commit_time_ms = std::make_shared<std::int64_t>();
  cluster.simulation.get_fault_model().get_message_delays = [&cluster, commit_time_ms](auto&&, auto&&, auto&& message) {
    *commit_time_ms = message.has_commit_notice() ? cluster.simulation.get_time_ms() : *commit_time_ms;
    return std::vector{Duration(1)};
  };
  cluster.failed_stream = cluster.areas.back().at("streams").back();
  const SnapshotId snapshot_id = cluster.send_generated_snapshot();
  const Json estimate = cluster.read_estimate(snapshot_id, "table=zones");
  ASSERT_EQ(estimate.value("reason", ""), "");
  EXPECT_EQ(estimate.at("missing_streams"), Json::array({cluster.failed_stream}));
  EXPECT_THAT(*commit_time_ms - snapshot_id - cluster.cluster.cutoffs.inputs.count(),
              testing::AllOf(testing::Ge(0), testing::Le(100)));
  EXPECT_EQ(cluster.count_stale_zones(snapshot_id), 0);
  EXPECT_EQ(cluster.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
}

// Calls `on_speculation` when a snapshot without a failed stream is finished except for its confirmation.
Json run_speculative_snapshot(GeneratedCluster& cluster, const std::function<void(SnapshotId)>& on_speculation) {
  cluster.publish_generated_snapshot();
  cluster.failed_stream = cluster.areas.back().at("streams").back();
  const SnapshotId snapshot_id = cluster.send_generated_snapshot();
  cluster.simulation.run_for(cluster.cluster.cutoffs.inputs - Duration(50));
  on_speculation(snapshot_id);
  return cluster.read_estimate(snapshot_id, "table=zones");
}

TEST(AreasTest, SpeculativeEstimateNeedsNoDiskAndNoCorrectionAfterTheInputCutoff) {
  GeneratedCluster cluster(12, 3000);
  int correction_count = 0;
  const Json estimate = run_speculative_snapshot(cluster, [&](SnapshotId) {
    cluster.simulation.get_fault_model().get_disk_duration = [](auto&&) { return Duration(600); };
    cluster.simulation.get_fault_model().get_message_delays = [&](auto&&, auto&&, const protocol::Envelope& message) {
      correction_count += message.range().request().correction().empty() ? 0 : 1;
      return std::vector{Duration(1)};
    };
  });
  ASSERT_EQ(estimate.value("reason", ""), "");
  EXPECT_EQ(estimate.at("missing_streams"), Json::array({cluster.failed_stream}));
  EXPECT_EQ(correction_count, 0);
}

TEST(AreasTest, ConflictAfterASpeculativeAttemptIsNamed) {
  GeneratedCluster cluster(12, 3000);
  const Json& area = cluster.areas.front();
  const std::string stream = area.at("streams").front();
  const Json estimate = run_speculative_snapshot(cluster, [&](SnapshotId snapshot_id) {
    cluster.start_request({"POST",
                           fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                           {},
                           net::share_bytes(grid::encode_binary_frame({}))},
                          GeneratedCluster::get_gateway(area.at("gateways").front()));
  });
  EXPECT_EQ(estimate.at("conflicting_streams"), Json::array({stream}));
}

TEST(AreasTest, SpeculationIsRepeatedAfterAnUnexpectedlyLateFrame) {
  GeneratedCluster cluster(12, 3000);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("gateway") ? 1 : 25);
  };
  std::int64_t commit_time_ms = 0;
  cluster.simulation.get_fault_model().get_message_delays = [&](auto&&, auto&&, const protocol::Envelope& message) {
    commit_time_ms =
        commit_time_ms == 0 && message.has_commit_notice() ? cluster.simulation.get_time_ms() : commit_time_ms;
    return std::vector{Duration(1)};
  };
  const Json& streams = cluster.areas.back().at("streams");
  cluster.failed_stream = streams.back();
  cluster.stream_delays[streams.front()] = Duration(600);
  const SnapshotId snapshot_id = cluster.send_generated_snapshot();
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "table=zones").at("missing_streams"),
            Json::array({cluster.failed_stream}));
  EXPECT_LE(commit_time_ms - snapshot_id - cluster.cluster.cutoffs.inputs.count(), 50);
}

TEST(AreasTest, SlowGroupIsFreshWithoutAStreamThatUsuallyArrivesAtTheInputCutoff) {
  GeneratedCluster cluster(4, 4000);
  const std::string stream = cluster.areas.back().at("streams").back();
  cluster.stream_delays[stream] = cluster.cluster.cutoffs.inputs - Duration(20);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("worker") ? 200 : 1);
  };
  cluster.failed_stream = stream;
  const SnapshotId snapshot_id = cluster.send_generated_snapshot();
  // A stale estimate would be replaced by a complete one until its delay has ended.
  cluster.simulation.run_for(cluster.cluster.cutoffs.get_skip_cutoff() - Duration(150));
  EXPECT_EQ(cluster.get_json("/v1/estimates/latest?table=zones").at("snapshot_id"), snapshot_id);
  EXPECT_EQ(cluster.count_stale_zones(snapshot_id), 0);
}

TEST(AreasTest, WorseOfferOfATwinStartsNoSecondSolveWhileTheFirstTakesItsUsualTime) {
  GeneratedCluster cluster(4, 4000);
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("worker") ? 200 : 1);
  };
  cluster.publish_generated_snapshot();
  std::set<Digest> solve_digests;
  cluster.simulation.get_fault_model().get_message_delays = [&](auto&&, const std::string& receiver,
                                                                const protocol::Envelope& message) {
    if (message.has_correction_batch()) {
      solve_digests.insert(message.correction_batch().solve_digest());
    }
    return std::vector(receiver == "area-0" && message.has_factor_batch() ? 0 : 1, Duration(1));
  };
  cluster.frame_delay = Duration(800);
  cluster.publish_generated_snapshot();
  EXPECT_EQ(solve_digests.size(), 1);
}

TEST(AreasTest, EarlyCutoffsOfASlowTreeAwaitTheUsualFramesAndTheirPasses) {
  GeneratedCluster cluster(12, 3000);
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("gateway") ? 1 : 85);
  };
  cluster.stream_delays[cluster.areas.back().at("streams").back()] = Duration(620);
  std::set<Digest> solve_digests;
  cluster.simulation.get_fault_model().get_message_delays = [&](auto&&, auto&&, const protocol::Envelope& message) {
    if (message.has_correction_batch()) {
      solve_digests.insert(message.correction_batch().solve_digest());
    }
    return std::vector{Duration(1)};
  };
  cluster.send_generated_snapshot();
  cluster.publish_generated_snapshot();
  solve_digests.clear();
  cluster.publish_generated_snapshot();
  EXPECT_EQ(solve_digests.size(), 1);
}

TEST(AreasTest, PassesThatEndTooLateForASlowTreeStartNoFurtherSolve) {
  GeneratedCluster cluster(12, 3000);
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("gateway") ? 1 : 85);
  };
  cluster.publish_generated_snapshot();
  std::set<Digest> solve_digests;
  // From the third area on, the factors arrive in turn, from 940 ms.
  cluster.simulation.get_fault_model().get_message_delays = [&](auto&&, auto&&, const protocol::Envelope& message) {
    if (const Digest& digest = message.range().request().solve_digest(); !digest.empty()) {
      solve_digests.insert(digest);
    }
    std::int64_t delay_ms = 1;
    for (const protocol::FactorReport& report : message.factor_batch().reports()) {
      if (report.area() >= 2) {
        delay_ms = std::max<std::int64_t>(
            delay_ms, report.snapshot_id() + 880 + (30 * report.area()) - cluster.simulation.get_time_ms());
      }
    }
    return std::vector{Duration(delay_ms)};
  };
  EXPECT_EQ(cluster.read_estimate(cluster.send_generated_snapshot(), "table=zones").value("reason", ""), "");
  EXPECT_EQ(solve_digests.size(), 1);
}

// Late frames delay the speculation, in their own snapshot and in the next.
TEST(AreasTest, SlowSpeculativeAttemptsMoveTheCutoffsBeforeASkip) {
  GeneratedCluster cluster(12, 3000);
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("area") || name.starts_with("coordinator") ? 110 : 1);
  };
  for (int area = 0; const int frame_delay_ms : {0, 0, 0, 600, 0}) {
    cluster.frame_delay = Duration(frame_delay_ms);
    cluster.failed_stream = cluster.areas.at(area++).at("streams").back();
    EXPECT_EQ(cluster.read_estimate(cluster.send_generated_snapshot(), "area=0").value("reason", ""), "") << area;
  }
}

TEST(AreasTest, TwinReplacesAPartnerThatFallsSilentAfterItsAcceptance) {
  GeneratedCluster cluster(20, 3000, std::nullopt, /*large_range_boundary_count=*/0);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return Duration(name.starts_with("area") ? 30 : 1);
  };
  const SnapshotId first_id = cluster.publish_generated_snapshot();
  const Duration usual_wait(cluster.simulation.get_time_ms() - first_id);
  // Each coordinator loses its partner in another half of the network.
  const auto silent_hosts = std::make_shared<std::map<std::string, std::string>>();
  cluster.simulation.get_fault_model().get_message_delays = [=](const auto& sender, const auto& receiver,
                                                                const protocol::Envelope& message) {
    const auto hosts = std::views::values(*silent_hosts);
    const bool is_lost = std::ranges::count(hosts, sender) + std::ranges::count(hosts, receiver) > 0;
    if (message.range().has_accepted_request_digest() &&
        receiver == (message.range().sender_first_area() == 0 ? "coordinator-0" : "coordinator-1")) {
      silent_hosts->try_emplace(receiver, sender);
    }
    return std::vector(is_lost ? 0 : 1, Duration(1));
  };
  const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
  EXPECT_EQ(silent_hosts->size(), 2);
  EXPECT_LT(Duration(cluster.simulation.get_time_ms() - snapshot_id),
            usual_wait + (2 * cluster.cluster.cutoffs.get_resend_interval()));
}

// Returns the shed fraction after three snapshots that are skipped because tasks take these durations.
double measure_shedding(int worker_task_ms, int area_task_ms) {
  GeneratedCluster cluster(4, 2000);
  cluster.publish_generated_snapshot();
  cluster.simulation.get_fault_model().get_compute_duration = [=](const std::string& name) {
    return Duration(name.starts_with("worker") ? worker_task_ms : name.starts_with("area") ? area_task_ms : 1);
  };
  const auto record = std::make_shared<protocol::CommitRecord>();
  cluster.simulation.get_fault_model().get_message_delays = [record](auto&&, auto&&, auto&& message) {
    if (message.has_commit_notice()) {
      *record = protocol::decode_record<protocol::CommitRecord>(message.commit_notice().record());
    }
    return std::vector{Duration(1)};
  };
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(cluster.read_estimate(cluster.send_generated_snapshot(), "").at("status"), "skipped");
  }
  double fraction = record->load_shedding().shed_fraction();
  for (const protocol::LoadShedding& state : record->area_shedding()) {
    fraction = std::max(fraction, state.shed_fraction());
  }
  return fraction;
}

TEST(AreasTest, SlowWorkersShedFeeders) { EXPECT_GT(measure_shedding(750, 1), 0); }

TEST(AreasTest, SlowTreeShedsNoFeeder) { EXPECT_EQ(measure_shedding(140, 570), 0); }

TEST(AreasTest, GroupWhoseFactorNeverReachesTheTreeIsStale) {
  GeneratedCluster cluster(4, 4000);
  cluster.publish_generated_snapshot();
  const auto lost_digest = std::make_shared<Digest>();
  cluster.simulation.get_fault_model().get_message_delays = [=](const auto&, const auto&,
                                                                const protocol::Envelope& message) {
    if (lost_digest->empty() && message.has_factor_batch()) {
      *lost_digest = message.factor_batch().reports(0).pass_digest();
    }
    const bool is_lost =
        std::ranges::count(message.factor_batch().reports(), *lost_digest, &protocol::FactorReport::pass_digest) > 0;
    return std::vector(is_lost ? 0 : 1, Duration(1));
  };
  const SnapshotId snapshot_id = cluster.send_generated_snapshot();
  const Json zones = cluster.read_estimate(snapshot_id, "table=zones").at("zones");
  const auto stale_count =
      std::count_if(zones.begin(), zones.end(), [](const Json& zone) { return zone.at("status") == "stale"; });
  EXPECT_GT(stale_count, 0);
  EXPECT_LT(stale_count, zones.size() / 2);
  EXPECT_EQ(cluster.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
}

// Each pair runs an area, and is the parent of gateways, workers and stores. The first is also the parent of eight
// other area nodes. With the others, the hosts of the region above their area fail too.
TEST(AreasTest, RangesWhoseHostsHaveAllFailedStayFreshAndFollowSwitching) {
  for (const int pair : {0, 1, 7}) {
    SCOPED_TRACE(pair);
    GeneratedCluster cluster(12, 3000);
    ASSERT_EQ(cluster.areas.size(), 12);
    cluster.publish_generated_snapshot();
    for (const int twin : {0, 1}) {
      cluster.simulation.get_node(fmt::format("area-{}", (2 * pair) + twin)).kill();
    }
    const protocol::NodeTree tree(cluster.cluster);
    for (const std::string& name : tree.get_hosts(protocol::find_parent_range({static_cast<Index>(pair), 1}, 12), 12)) {
      if (pair > 0) {
        cluster.simulation.get_node(name).kill();
      }
    }
    cluster.publish_generated_snapshot();
    cluster.open_line_in_area(pair);
    cluster.publish_generated_snapshot();
    const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
    EXPECT_EQ(cluster.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
    EXPECT_EQ(cluster.send_request({.target = "/readyz"}, 2 * pair).status, 200);
  }
}

TEST(AreasTest, CoordinatorsRunEveryRangeOnceAllAreaNodesHaveFailed) {
  GeneratedCluster cluster(3, 3000);
  ASSERT_GE(cluster.areas.size(), 2);
  cluster.publish_generated_snapshot();
  for (const std::string& name : cluster.cluster.get_node_names(protocol::NodeRole::kArea)) {
    cluster.simulation.get_node(name).kill();
  }
  for (int count = 0; count < 3; ++count) {
    cluster.publish_generated_snapshot();
  }
}

TEST(AreasTest, RoundStartsWithoutAnyReportOfTheRootsChildren) {
  constexpr Index kAreaCount = 12;
  GeneratedCluster cluster(kAreaCount, 3000);
  ASSERT_EQ(cluster.areas.size(), kAreaCount);
  cluster.publish_generated_snapshot();
  const protocol::NodeTree tree(cluster.cluster);
  for (const protocol::AreaRange child : protocol::AreaRange{0, kAreaCount}.list_children()) {
    for (const std::string& name : tree.get_hosts(child, kAreaCount)) {
      cluster.simulation.get_node(name).kill();
    }
  }
  for (int count = 0; count < 3; ++count) {
    cluster.publish_generated_snapshot();
  }
}

TEST(AreasTest, AreaThatNoNodeCanRunIsStaleAndLeavesTheOthersFresh) {
  GeneratedCluster cluster(4, 4000);
  ASSERT_GE(cluster.areas.size(), 3);
  const SnapshotId fresh_id = cluster.publish_generated_snapshot();
  // They run area 2, and their substitutes get none of its factors.
  for (const char* name : {"area-4", "area-5"}) {
    cluster.simulation.get_node(name).kill();
  }
  cluster.simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const protocol::Envelope& message) {
    return std::vector(
        std::ranges::count(message.factor_batch().reports(), 2U, &protocol::FactorReport::area) > 0 ? 0 : 1,
        Duration(1));
  };
  for (int count = 0; count < 2; ++count) {
    const SnapshotId snapshot_id = cluster.send_generated_snapshot();
    const Json zones = cluster.read_estimate(snapshot_id, "table=zones&area=2").at("zones");
    for (const Json& zone : zones) {
      EXPECT_EQ(zone.at("last_fresh_snapshot_id"), fresh_id);
    }
    EXPECT_EQ(cluster.count_stale_zones(snapshot_id), zones.size());
    EXPECT_EQ(cluster.get_json(fmt::format("/v1/estimates/{}/audit", snapshot_id)).at("confirmed"), true);
  }
}

TEST(AreasTest, BackupRunsThePassesOfAPrimaryThatFailsAfterItsReports) {
  GeneratedCluster cluster(4, 10'000, /*worker_count=*/3);
  cluster.publish_generated_snapshot();
  const auto has_failed = std::make_shared<bool>();
  cluster.simulation.get_fault_model().get_message_delays = [=](const auto& sender, const auto& receiver,
                                                                const protocol::Envelope& message) {
    *has_failed |= !message.range().request().offer_digest().empty();
    return std::vector(*has_failed && (sender == "worker-0" || receiver == "worker-0") ? 0 : 1, Duration(1));
  };
  // The attempt waits for a missing frame until the input cutoff, long after the backups have omitted their passes.
  cluster.areas.back().at("streams").erase(0);
  EXPECT_EQ(cluster.count_stale_zones(cluster.send_generated_snapshot()), 0);
  EXPECT_TRUE(*has_failed);
}

TEST(AreasTest, SecondAttemptDoesNotBeatAFirstOneWhoseShardIsSlow) {
  GeneratedCluster cluster(4, 4000);
  cluster.publish_generated_snapshot();
  const auto first_report = std::make_shared<protocol::ShardReport>();
  // The report of one group's shard of the first solve takes until 1,200 ms.
  cluster.simulation.get_fault_model().get_message_delays = [=, &cluster](const auto&, const auto& receiver,
                                                                          const protocol::Envelope& message) {
    const auto& reports = message.shard_batch().reports();
    if (first_report->snapshot_id() == 0 && !reports.empty()) {
      *first_report = reports[0];
    }
    const bool is_slow = receiver.starts_with("area") && std::ranges::any_of(reports, [&](const auto& report) {
                           return report.feeder_id() == first_report->feeder_id();
                         });
    const std::int64_t delay_ms = first_report->snapshot_id() + 1200 - cluster.simulation.get_time_ms();
    return std::vector{Duration(is_slow ? std::max<std::int64_t>(delay_ms, 1) : 1)};
  };
  EXPECT_EQ(cluster.count_stale_zones(cluster.send_generated_snapshot()), 0);
}

TEST(AreasTest, AnyGatewayServesEveryArea) {
  GeneratedCluster cluster(4, 4000);
  const Json expected = cluster.read_estimate(cluster.publish_generated_snapshot(), "");
  const SnapshotId snapshot_id = cluster.publish_generated_snapshot(0);
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "", 2).at("buses"), expected.at("buses"));
  for (const Json topology = cluster.get_json("/v1/topology/1"); const Json& feeder : topology.at("feeders")) {
    const std::string filter = "feeder=" + feeder.at("id").dump();
    EXPECT_EQ(cluster.read_estimate(snapshot_id, filter, 1).at("zones").size(), feeder.at("zone_ids").size());
    EXPECT_EQ(cluster.get_json("/v1/topology/1?" + filter).at("feeders"), Json::array({feeder}));
  }
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=99").at("status"), 404);
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=99&allow_absent=true").at("status"), 404);
}

TEST(AreasTest, ReadOfAnAbsentFeederInOneAreaLoadsNoOtherArea) {
  GeneratedCluster cluster(4, 4000);
  const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
  const int gateway = cluster.get_gateway(cluster.areas.front().at("gateways").front());
  int request_count = 0;
  cluster.simulation.get_fault_model().get_message_delays = [&](const std::string& sender, const std::string&,
                                                                const protocol::Envelope& message) {
    request_count += sender == fmt::format("gateway-{}", gateway) && message.store().has_get_request() ? 1 : 0;
    return std::vector{Duration(1)};
  };
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=0&allow_absent=true&feeder=-1", gateway).at("zones"),
            Json::array());
  EXPECT_EQ(request_count, 0);
  EXPECT_EQ(cluster.read_estimate(snapshot_id, "area=0&feeder=-1", gateway).at("status"), 404);
  EXPECT_GT(request_count, 0);
}

TEST(AreasTest, EachAreaRaisesItsOwnAlarms) {
  // Each of 11 to 20 areas is synchronized with etcd in every second period.
  GeneratedCluster cluster(20, 2000);
  ASSERT_GT(cluster.areas.size(), 10);
  const std::string settings =
      R"({"voltage_levels": [{"low_pu": 0.5, "high_pu": 0.6}], "loading_limit": 9, "delay_ms": 0})";
  ASSERT_EQ(cluster.send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(settings)}).status, 200);
  cluster.publish_generated_snapshot();
  cluster.simulation.run_for(2 * cluster.cluster.period);
  std::multiset<Json> feeder_ids;
  const Json alarms = cluster.get_json("/v1/alarms").at("alarms");
  for (const Json& alarm : alarms) {
    feeder_ids.insert(alarm.at("feeder_id"));
  }
  for (const Json topology = cluster.get_json("/v1/topology/1"); const Json& feeder : topology.at("feeders")) {
    EXPECT_EQ(feeder_ids.count(feeder.at("id")), 1);
  }
  const std::string target = fmt::format("/v1/alarms/{}/acknowledgement", alarms.at(0).at("id").dump());
  EXPECT_EQ(cluster.post_body(target, "").parse_body().at("feeder_id"), alarms.at(0).at("feeder_id"));
  const SnapshotId snapshot_id = cluster.publish_generated_snapshot();
  for (int period = 0; period < 4; ++period) {
    const Json list = cluster.get_json("/v1/alarms");
    EXPECT_LT(list.at("complete_snapshot_id"), list.at("evaluated_snapshot_id"));
    for (const Json& alarm : list.at("alarms")) {
      ASSERT_LE(alarm.at("observed_snapshot_id"), list.at("evaluated_snapshot_id"));
    }
    cluster.simulation.run_for(cluster.cluster.period);
  }
  const Json acknowledged = cluster.get_json("/v1/alarms").at("alarms").at(0);
  EXPECT_EQ(acknowledged.at("acknowledged"), true);
  EXPECT_EQ(acknowledged.at("observed_snapshot_id"), snapshot_id);
}

}  // namespace
}  // namespace gridse::api
