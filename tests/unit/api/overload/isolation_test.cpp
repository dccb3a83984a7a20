// Nodes of a cluster with many areas get five times the work that fits before the commit cutoff.

#include "cluster/load_shedding.h"
#include "cluster/log_keys.h"
#include "cluster/node_tree.h"
#include "cluster/record_codec.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

class OverloadedCluster : public SubstationCluster {
 public:
  struct Result {
    bool has_unserved_area = false;
    int complete_count = 0;
    int skip_count = 0;
    // Of the published snapshots: those in which an area that no overloaded node serves lacks a zone or a stream.
    int disturbed_count = 0;
    // The snapshots after the overload before the first of three that are complete.
    int recovery_count = 0;
    std::set<Index> shed_areas;
  };

  OverloadedCluster(int area_count, int substations_per_area) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, area_count, area_count, area_count, area_count);
    const auto indices = std::views::iota(0, area_count * substations_per_area);
    grid::Network model = make_network({indices.begin(), indices.end()});
    for (grid::Link& link : model.links) {
      link.id += 50'000;  // From 11 substations on, the IDs of the two kinds of ties overlap.
    }
    for (grid::Line& line : model.lines) {
      line.i_n = 100;  // No alarms.
    }
    start_substations(model, substations_per_area * kSubstationBusCount);
    areas_ = get_json("/v1/areas").at("areas");
    for (const auto& [stream, sensor_ids] : model.streams) {
      frames_[stream] = encode_frame(model, sensor_ids);
    }
    protocol::FaultModel& faults = simulation.get_fault_model();
    faults.get_compute_duration = [this](const std::string& name) { return reserve_node(name); };
    faults.get_message_delays = [this](const auto& sender, const auto& receiver, const protocol::Envelope& message) {
      observe_message(sender, receiver, message);
      if (message.store().has_put_request()) {
        return std::vector{reserve_node(receiver, message.store().put_request().blobs_size())};
      }
      return std::vector{queues_messages ? reserve_node(receiver) : Duration(1)};
    };
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(run_snapshot(), std::set<Index>());
    }
  }

  // Returns the areas that lack a zone or a stream, or std::nullopt for a skip.
  std::optional<std::set<Index>> run_snapshot() {
    const SnapshotId snapshot_id = begin_snapshot();
    end_times_.clear();  // The roles cancel the tasks of an expired snapshot, and a transport drops its messages.
    const bool omits_stream = omits_stream_while_shedding && select_area_shedding(head_, 0).shed_fraction() > 0;
    const std::string omitted_stream = omits_stream ? areas_[0].at("streams").at(0).get<std::string>() : "";
    for (const Json& area : areas_) {
      for (const std::string stream : area.at("streams")) {
        if (stream == omitted_stream) {
          continue;
        }
        for (const std::string url : area.at("gateways")) {
          start_request({"POST", fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream), {}, frames_[stream]},
                        std::stoi(url.substr(url.find('-') + 1)));
        }
      }
    }
    simulation.run_for(cluster.cutoffs.get_deadline());
    if (head_.last_publication().snapshot_id() != snapshot_id) {
      return std::nullopt;
    }
    const auto manifest =
        protocol::decode_record<protocol::Manifest>(manifests_.at(head_.last_publication().manifest().digest()));
    if (omits_stream) {
      ++omission_count;
      missing_count += std::ranges::count(manifest.missing_streams(), omitted_stream);
      absence_count = manifest.absent_streams().at(0).estimate_count();
    }
    std::set<Index> incomplete_areas;
    for (Index area = 0; area < areas_.size(); ++area) {
      const auto is_missing = [&](const std::string& stream) {
        return std::ranges::count(manifest.missing_streams(), stream) > 0;
      };
      if (manifest.areas(static_cast<int>(area)).lists_zones() ||
          std::ranges::any_of(areas_[area].at("streams"), is_missing)) {
        incomplete_areas.insert(area);
      }
    }
    return incomplete_areas;
  }

  Result overload_nodes(const std::set<std::string>& names, int snapshot_count, double factor = 5) {
    item_counts_.clear();
    EXPECT_EQ(run_snapshot(), std::set<Index>());
    std::set<Index> served_areas;
    for (const std::string& name : names) {
      item_durations_[name] = factor * cluster.cutoffs.commit / item_counts_.at(name);
      served_areas.merge(std::set(served_areas_[name]));
    }
    Result result{.has_unserved_area = served_areas.size() < areas_.size()};
    for (int count = 0; count < snapshot_count; ++count) {
      const std::optional<std::set<Index>> areas = run_snapshot();
      result.complete_count += areas == std::set<Index>() ? 1 : 0;
      result.skip_count += areas ? 0 : 1;
      result.disturbed_count += areas && !std::ranges::includes(served_areas, *areas) ? 1 : 0;
      for (const protocol::LoadShedding& state : head_.area_shedding()) {
        if (state.shed_fraction() > 0) {
          result.shed_areas.insert(state.area());
        }
      }
      EXPECT_EQ(head_.load_shedding().shed_fraction(), 0);
    }
    for (Index area = 0; checks_backpressure && area < areas_.size(); ++area) {
      EXPECT_EQ(is_late_frame_answered_at_once(area), select_area_shedding(head_, area).shed_fraction() == 0) << area;
    }
    EXPECT_TRUE(std::ranges::includes(served_areas, result.shed_areas));
    item_durations_.clear();
    for (int count = 0; count < result.recovery_count + 3 && count < 40; ++count) {
      result.recovery_count = run_snapshot() == std::set<Index>() ? result.recovery_count : count + 1;
    }
    fmt::print("{} serve {} of {} areas: {} complete, {} of {} skipped, {} disturbed, {} areas shed, {} to recover\n",
               fmt::join(names, " and "), served_areas.size(), areas_.size(), result.complete_count, result.skip_count,
               snapshot_count, result.disturbed_count, result.shed_areas.size(), result.recovery_count);
    return result;
  }

  // Sends the area's first frame again, after the snapshot's outcome.
  bool is_late_frame_answered_at_once(Index area) {
    const std::string stream = areas_[area].at("streams").at(0);
    const std::string url = areas_[area].at("gateways").at(0);
    const Exchange& exchange = start_request(
        {"POST", fmt::format("/v1/snapshots/{}/streams/{}", head_.snapshot_id(), stream), {}, frames_[stream]},
        std::stoi(url.substr(url.find('-') + 1)));
    simulation.run_for(Duration(10));
    return exchange.status != 0;
  }

  // Those with `prefix` that serve `area`.
  [[nodiscard]] std::set<std::string> list_area_nodes(std::string_view prefix, Index area) const {
    std::set<std::string> names;
    for (const auto& [name, areas] : served_areas_) {
      if (name.starts_with(prefix) && areas.contains(area)) {
        names.insert(name);
      }
    }
    return names;
  }

  // Whether received messages wait in a node's queue too, as its tasks do.
  bool queues_messages = false;
  // At the end of an overload.
  bool checks_backpressure = false;
  // The first stream of area 0. The counts are of the estimates without its frame, of those that name it as missing,
  // and the newest one's count of its absences.
  bool omits_stream_while_shedding = false;
  std::uint32_t omission_count = 0;
  std::uint32_t missing_count = 0;
  std::uint32_t absence_count = 0;

 private:
  using FractionalDuration = std::chrono::duration<double, std::milli>;

  static net::SharedBytes encode_frame(const grid::Network& model, const std::vector<Id>& sensor_ids) {
    std::vector<grid::SensorUpdate> frame;
    for (const Id id : sensor_ids) {
      const grid::Component component = std::ranges::find(model.sensors, id, &grid::Sensor::id)->component;
      const bool is_power = component == grid::Component::kSymPowerSensor;
      frame.push_back({id, component, {{.measured = {is_power ? 20e3 : 10e3, is_power ? 0 : std::nan("")}}}});
    }
    return net::share_bytes(grid::encode_binary_frame(frame));
  }

  // An overloaded node serves its work in FIFO order. Returns the time until the new item ends.
  Duration reserve_node(const std::string& name, int item_count = 1) {
    item_counts_[name] += item_count;
    const auto duration = item_durations_.find(name);
    if (duration == item_durations_.end()) {
      return Duration(1);
    }
    const FractionalDuration time(simulation.get_time_ms() - protocol::Simulation::kStartTimeMs);
    FractionalDuration& end_time = end_times_[name];
    end_time = std::max(end_time, time) + (item_count * duration->second);
    return std::clamp(std::chrono::ceil<Duration>(end_time - time), Duration(1), cluster.cutoffs.get_deadline());
  }

  void observe_message(const std::string& sender, const std::string& receiver, const protocol::Envelope& message) {
    if (message.has_commit_notice()) {
      auto record = protocol::decode_record<protocol::CommitRecord>(message.commit_notice().record());
      head_ = record.snapshot_id() > head_.snapshot_id() ? std::move(record) : head_;
    } else if (message.has_proposed_publication()) {
      const protocol::ProposedPublication& proposal = message.proposed_publication();
      manifests_[proposal.publication().manifest().digest()] = proposal.manifest();
    }
    for (const protocol::SliceBatch::Entry& entry : message.slice_batch().entries()) {
      const protocol::FeederLayout& feeder = entry.feeder();
      served_areas_[sender].insert(feeder.area());
      served_areas_[receiver].insert(feeder.area());
      for (const std::string& store : feeder.plan().stores()) {
        served_areas_[store].insert(feeder.area());
      }
    }
    for (const protocol::FactorReport& report : message.factor_batch().reports()) {
      served_areas_[receiver].insert(report.area());
    }
    if (const protocol::RangeMessage& range = message.range(); range.has_report()) {
      const auto areas = std::views::iota(range.first_area(), range.first_area() + range.area_count());
      served_areas_[receiver].insert(areas.begin(), areas.end());
    }
  }

  Json areas_;
  std::map<std::string, net::SharedBytes> frames_;
  protocol::CommitRecord head_;
  // By digest.
  std::map<Digest, std::string> manifests_;
  // The following are by node name.
  std::map<std::string, std::set<Index>> served_areas_;
  std::map<std::string, int> item_counts_;
  std::map<std::string, FractionalDuration> item_durations_;
  std::map<std::string, FractionalDuration> end_times_;
};

struct OverloadCase {
  const char* node_name;
  int area_count;
  int snapshot_count;
};

class NodeOverloadTest : public testing::TestWithParam<OverloadCase> {};

TEST_P(NodeOverloadTest, EveryAreaStaysFresh) {
  OverloadedCluster cluster(GetParam().area_count, /*substations_per_area=*/2);
  cluster.queues_messages = true;
  const OverloadedCluster::Result result = cluster.overload_nodes({GetParam().node_name}, GetParam().snapshot_count);
  EXPECT_EQ(result.complete_count, GetParam().snapshot_count);
  EXPECT_EQ(result.recovery_count, 0);
}

auto make_overload_cases(int area_count, int snapshot_count) {
  std::vector<OverloadCase> cases;
  for (const char* name : {"worker-1", "gateway-1", "store-1", "area-1", "coordinator-0"}) {
    cases.push_back({name, area_count, snapshot_count});
  }
  return testing::ValuesIn(cases);
}

INSTANTIATE_TEST_SUITE_P(TenAreas, NodeOverloadTest, make_overload_cases(10, 5));
// These take minutes. Run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_HundredAreas, NodeOverloadTest, make_overload_cases(100, 30));

// overload_nodes checks that no other area sheds.
TEST(OverloadIsolationTest, OnlyTheAreasOfOverloadedWorkersShedFeeders) {
  OverloadedCluster cluster(/*area_count=*/14, /*substations_per_area=*/8);
  const std::set<std::string> workers = cluster.list_area_nodes("worker", 0);
  std::size_t shed_area_count = 0;
  for (const double factor : {1.3, 2.0}) {
    const OverloadedCluster::Result result = cluster.overload_nodes(workers, /*snapshot_count=*/5, factor);
    EXPECT_TRUE(result.has_unserved_area);
    EXPECT_EQ(result.disturbed_count, 0);
    EXPECT_LT(result.recovery_count, 5);
    shed_area_count += result.shed_areas.size();
  }
  EXPECT_GT(shed_area_count, 0);
}

TEST(OverloadIsolationTest, OverloadedGatewaysOfOneAreaCostNoOtherArea) {
  OverloadedCluster cluster(/*area_count=*/6, /*substations_per_area=*/4);
  const OverloadedCluster::Result result =
      cluster.overload_nodes(cluster.list_area_nodes("gateway", 0), /*snapshot_count=*/5);
  EXPECT_EQ(result.complete_count, 0);
  EXPECT_EQ(result.skip_count + result.disturbed_count, 0);
  EXPECT_LT(result.recovery_count, 5);
}

// The coordinators then learn of the commit from their poll.
TEST(OverloadIsolationTest, LostResponseToACommitCausesNoTransactionOfAnAreaNode) {
  OverloadedCluster cluster(/*area_count=*/6, /*substations_per_area=*/2);
  int lost_count = 0;
  int area_transaction_count = 0;
  cluster.simulation.get_fault_model().get_transaction_delays = [&](const std::string& name,
                                                                    const protocol::Transaction& transaction) {
    area_transaction_count += name.starts_with("area") ? 1 : 0;
    protocol::FaultModel::TransactionDelays delays;
    if (std::ranges::count(transaction.comparisons, protocol::kCommitLog.get_head_key(), &protocol::Comparison::key) >
        0) {
      delays.reply.reset();
      ++lost_count;
    }
    return delays;
  };
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(cluster.run_snapshot(), std::set<Index>());
  }
  EXPECT_GE(lost_count, 3);
  EXPECT_EQ(area_transaction_count, 0);
}

TEST(OverloadIsolationTest, OverloadedWorkersOfOneAreaCostNoSnapshot) {
  OverloadedCluster cluster(/*area_count=*/14, /*substations_per_area=*/8);
  const std::set<std::string> workers = cluster.list_area_nodes("worker", 0);
  for (const double factor : {1.3, 2.0, 5.0}) {
    ASSERT_EQ(cluster.overload_nodes(workers, /*snapshot_count=*/3, factor).skip_count, 0);
  }
}

TEST(OverloadIsolationTest, AreasThatShareOverloadedStoresShedTogether) {
  OverloadedCluster cluster(/*area_count=*/4, /*substations_per_area=*/8);
  const OverloadedCluster::Result result =
      cluster.overload_nodes({"store-0", "store-1", "store-2", "store-3"}, /*snapshot_count=*/24, /*factor=*/2);
  EXPECT_LE(result.skip_count, 8);
  EXPECT_LE(result.recovery_count, 2);
}

TEST(OverloadIsolationTest, OnlyAnAreaThatShedsWithholdsItsRepliesToLateFrames) {
  OverloadedCluster cluster(/*area_count=*/14, /*substations_per_area=*/4);
  cluster.checks_backpressure = true;
  const OverloadedCluster::Result result =
      cluster.overload_nodes(cluster.list_area_nodes("worker", 0), /*snapshot_count=*/3, /*factor=*/2);
  EXPECT_FALSE(result.shed_areas.empty());
  EXPECT_TRUE(result.has_unserved_area);
}

// Backpressure keeps the frames of an overloaded area out.
TEST(OverloadIsolationTest, StreamOfShedFeedersIsNotCountedAsAbsent) {
  OverloadedCluster cluster(/*area_count=*/2, /*substations_per_area=*/8);
  cluster.omits_stream_while_shedding = true;
  cluster.overload_nodes(cluster.list_area_nodes("store", 0), /*snapshot_count=*/8, /*factor=*/1.3);
  EXPECT_GT(cluster.omission_count, cluster.missing_count);
  EXPECT_EQ(cluster.absence_count, cluster.missing_count);
}

// Open bugs. tests/system/test_known_protocol_issues.py expects these tests to fail.
TEST(OverloadIsolationTest, DISABLED_OverloadedHostsOfOneAreaCostNoSnapshot) {
  OverloadedCluster cluster(/*area_count=*/6, /*substations_per_area=*/4);
  EXPECT_EQ(cluster.overload_nodes(cluster.list_area_nodes("area", 0), /*snapshot_count=*/5).skip_count, 0);
}

TEST(OverloadIsolationTest, DISABLED_OverloadedStoresOfOneAreaCostNoSnapshot) {
  OverloadedCluster cluster(/*area_count=*/14, /*substations_per_area=*/2);
  EXPECT_EQ(cluster.overload_nodes(cluster.list_area_nodes("store", 0), /*snapshot_count=*/3).skip_count, 0);
}

}  // namespace
}  // namespace gridse::api
