#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/file_io.h"
#include "common/input_error.h"
#include "replay/record_file.h"
#include "replay/report.h"
#include "replay/routes.h"
#include "replay/stream_timing.h"
#include "replay/topology_tracker.h"
#include "replay/truth_file.h"
#include "support/temporary_directory.h"
#include "synthetic/generator/grid_generator.h"

namespace gridse::replay {
namespace {

using testing::HasSubstr;

grid::Network make_three_node_network() { return {.nodes = {{.id = 7}, {.id = 3}, {.id = 5}}}; }

class EstimateAssessment : public testing::Test {
 protected:
  [[nodiscard]] SnapshotRecord assess_snapshot(double wait_ms, const HitCriteria& criteria = {}) const {
    return combine_records({{assess_estimate(estimate_, wait_ms, criteria, grid::ElementIndex(network_), truth_)}}, 3);
  }

  grid::Network network_ = make_three_node_network();
  SnapshotTruth truth_{.voltages = {1, {0, 1}, 0}};
  ReceivedEstimate estimate_{.snapshot_id = 2500,
                             .topology_version = 4,
                             .zone_count = 2,
                             .buses = {{3, 1.04, std::numbers::pi / 2, 0.01}, {5, 0, 0, 0}, {7, 0.97, 0, 0.01}}};
};

TEST_F(EstimateAssessment, MeasuresErrorsOverEnergizedBusesMatchedById) {
  const SnapshotRecord record = assess_snapshot(20);
  EXPECT_NEAR(record.magnitude_errors.get_rms().value(), 0.05 / std::numbers::sqrt2, 1e-12);
  EXPECT_NEAR(record.phasor_errors.get_maximum().value(), 0.04, 1e-12);
  EXPECT_NEAR(record.published_sigmas.get_rms().value(), 0.01, 1e-12);
  EXPECT_EQ(format_snapshot_line(record),
            "00:00:02.500Z  snapshot 2500  hit   wait   20.0 ms  topology 4  2 zones  3 buses  error 3.5e-02 pu");
}

TEST_F(EstimateAssessment, MissesAfterTheDeadline) {
  EXPECT_TRUE(assess_snapshot(1500).is_hit);
  EXPECT_FALSE(assess_snapshot(1500.1).is_hit);
}

TEST_F(EstimateAssessment, MissesWithAStaleZone) {
  estimate_.stale_zone_count = 1;
  EXPECT_FALSE(assess_snapshot(20, {.allow_unobservable = true}).is_hit);
}

TEST_F(EstimateAssessment, MissesWithAnAbsentBus) {
  estimate_.buses.pop_back();
  EXPECT_EQ(assess_snapshot(20).withheld_bus_count, 1);
  EXPECT_FALSE(assess_snapshot(20).is_hit);
  EXPECT_FALSE(assess_snapshot(20, {.allow_unobservable = true}).is_hit);
  estimate_.buses[0].u_pu.reset();
  EXPECT_EQ(assess_snapshot(20).withheld_bus_count, 2);
}

TEST_F(EstimateAssessment, MissesWithAWithheldBusUnlessAllowed) {
  estimate_.buses[0].u_angle.reset();
  EXPECT_TRUE(assess_snapshot(20).is_hit);
  estimate_.buses[0].u_pu.reset();
  EXPECT_EQ(assess_snapshot(20).withheld_bus_count, 1);
  EXPECT_FALSE(assess_snapshot(20).is_hit);
  EXPECT_TRUE(assess_snapshot(20, {.allow_unobservable = true}).is_hit);
}

TEST_F(EstimateAssessment, ExcusesAWithheldBusOnlyIfItsWholeZoneHasNoReading) {
  estimate_.buses[0] = {.id = 3, .zone_id = 9};
  truth_.lacks_reading = {false, true, true};
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex(R"(hit .* 3 buses \(1 unmeasured\))"));
  estimate_.buses[2].zone_id = 9;
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex(R"(MISS .* 3 buses \(1 withheld\))"));
  estimate_.buses[2] = {.id = 7};
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex("MISS .*1 withheld.*1 unmeasured"));
}

TEST_F(EstimateAssessment, ExcusesAWithheldBusBesideReadingsOnlyIfTheyCannotDetermineIt) {
  estimate_.buses[0] = {.id = 3};
  truth_.lacks_reading = {false, true, true};
  truth_.undetermined_nodes = std::async(std::launch::deferred, [] { return std::vector{false, true, false}; });
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex(R"(hit .* 3 buses \(1 unmeasured\))"));
  estimate_.buses[2] = {.id = 7};
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex("MISS .*1 withheld.*1 unmeasured"));
  estimate_.buses[2] = {7, 0.97, 0, 0.01};
  truth_.has_all_readings = true;
  EXPECT_FALSE(assess_snapshot(20).is_hit);
}

TEST_F(EstimateAssessment, ExcusesAWithheldBusOfAnotherRegionOnlyIfAStreamOfAnotherRegionIsMissing) {
  const std::vector<std::string> known_streams{"a-meters", "a-rtu"};
  truth_.known_streams = known_streams;
  truth_.lacks_reading = {false, false, false};
  for (const Id zone_id : {estimate_.buses[2].zone_id, 99}) {
    estimate_.buses[0] = {.id = 99, .zone_id = zone_id};
    estimate_.missing_streams = {"a-meters"};
    EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex(R"(MISS .* \(1 withheld\))"));
    estimate_.missing_streams = {"a-meters", "b-meters"};
    EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex(R"(hit .* \(1 unmeasured\))"));
  }
  estimate_.buses[2] = {.id = 7};
  EXPECT_THAT(format_snapshot_line(assess_snapshot(20)), testing::ContainsRegex("MISS .*1 withheld.*1 unmeasured"));
}

TEST_F(EstimateAssessment, ReportsCoverageAndSuspectShareThroughARecordFile) {
  estimate_.buses[2].u_sigma_pu = 0.016;
  estimate_.suspect_zone_ids = {9};
  const TemporaryDirectory directory;
  const std::array paths{directory.get_path() / "0.jsonl"};
  RecordFileWriter writer(paths[0], {}, 3);
  writer.append_record(assess_snapshot(20));
  estimate_.snapshot_id += 2000;
  estimate_.buses[0].zone_id = 9;
  writer.append_record(assess_snapshot(20));

  ReplaySummary summary;
  for (const SnapshotRecord& record : merge_record_files(paths)) summary.add_record(record);
  const auto json = nlohmann::json::parse(summary.format_json());
  EXPECT_EQ(json.at("coverage"), 0.5);
  EXPECT_EQ(json.at("suspect_share"), 0.25);
  EXPECT_THAT(summary.format_text(), HasSubstr("intervals: 50.00%\nbuses in suspect zones: 25.00%"));
}

TEST(ReplaySummary, CountsASkippedSnapshotAsAMissWithAnInfiniteWait) {
  ReplaySummary summary;
  for (int wait_ms = 99; wait_ms > 0; --wait_ms) {
    summary.add_record({.outcome = Outcome::kPublished, .is_hit = true, .wait_ms = static_cast<double>(wait_ms)});
  }
  summary.add_record({.outcome = Outcome::kSkipped, .reason = R"(no "frame")"});
  EXPECT_THAT(summary.format_text(),
              testing::EndsWith("hit rate: 99.00% (99 of 100)\nwait: p50 50.0 ms, p99 99.0 ms, max inf ms"));
  const auto json = nlohmann::json::parse(summary.format_json());
  EXPECT_EQ(json.at("skipped_count"), 1);
  EXPECT_EQ(json.at("reason_counts"), nlohmann::json({{R"(no "frame")", 1}}));
  EXPECT_EQ(json.at("wait_p99_ms"), 99);
  EXPECT_TRUE(json.at("wait_max_ms").is_null());
}

TEST(ReplaySummary, IsValidWithoutSnapshots) {
  EXPECT_EQ(ReplaySummary().format_text(), "snapshots: 0 (0 published, 0 skipped, 0 not received)");
  EXPECT_TRUE(nlohmann::json::parse(ReplaySummary().format_json()).at("wait_p50_ms").is_null());
}

class PartRecords : public testing::Test {
 protected:
  // Returns the files of two parts of a network of 10 buses. The first part has a hit with 4 buses after 20 ms.
  std::vector<std::filesystem::path> write_files(const std::optional<SnapshotRecord>& second_record) {
    std::vector paths{directory_.get_path() / "0.jsonl", directory_.get_path() / "1.jsonl"};
    RecordFileWriter(paths[0], {0, 2}, 10).append_record(make_hit(20, 4));
    RecordFileWriter second(paths[1], {1, 2}, 10);
    if (second_record) second.append_record(*second_record);
    return paths;
  }

  std::string format_merged_line(const std::optional<SnapshotRecord>& second_record) {
    return format_snapshot_line(merge_record_files(write_files(second_record)).at(0));
  }

  static SnapshotRecord make_hit(double wait_ms, Index bus_count, std::int64_t topology_version = 3) {
    return {.outcome = Outcome::kPublished,
            .is_hit = true,
            .wait_ms = wait_ms,
            .topology_version = topology_version,
            .bus_count = bus_count};
  }

  TemporaryDirectory directory_;
};

TEST_F(PartRecords, GiveAHitWithTheLongestWait) {
  EXPECT_THAT(format_merged_line(make_hit(35, 6)), HasSubstr("hit   wait   35.0 ms  topology 3  0 zones  10 buses"));
}

TEST_F(PartRecords, GiveAMissUnlessEveryBusArrivesInTime) {
  SnapshotRecord late = make_hit(1600, 6);
  late.is_hit = false;
  EXPECT_THAT(format_merged_line(late), HasSubstr("MISS  wait 1600.0 ms"));
  EXPECT_THAT(format_merged_line(std::nullopt), HasSubstr(R"(MISS  not received: "part 1: no record")"));
  EXPECT_THAT(format_merged_line(make_hit(35, 5)), testing::ContainsRegex("MISS.*1 withheld"));
  EXPECT_THAT(format_merged_line(make_hit(35, 7)), HasSubstr("MISS"));
}

TEST_F(PartRecords, AreInconsistentWithDifferentLabels) {
  EXPECT_THAT(format_merged_line(make_hit(35, 6, 4)), HasSubstr(R"(MISS  inconsistent: "topology 3 and topology 4")"));
  EXPECT_THAT(format_merged_line(SnapshotRecord{.outcome = Outcome::kSkipped}), HasSubstr("MISS  inconsistent"));
}

TEST_F(PartRecords, AreRefusedUnlessEachPartHasOneValidFile) {
  const auto paths = write_files(make_hit(35, 6));
  EXPECT_THROW(merge_record_files({{paths[0]}}), InputError);
  EXPECT_THROW(merge_record_files({{paths[0], paths[0]}}), InputError);
  write_file_atomically(paths[1], read_file(paths[1]) + "[2000,0,1]\n");
  EXPECT_THROW(merge_record_files(paths), InputError);
}

TEST_F(PartRecords, OfVersion010AreReadWithoutCoverage) {
  const std::array paths{directory_.get_path() / "0.jsonl"};
  write_file_atomically(paths[0], R"({"network_bus_count":4,"part_count":1,"part_index":0,"version":1}
[2000,0,1,20.0,3,1,0,0,4,0,[4,4e-06,0.001],[4,4e-06,0.001],[4,4e-06,0.001]])");
  const SnapshotRecord record = merge_record_files(paths).at(0);
  EXPECT_TRUE(record.is_hit);
  EXPECT_EQ(record.coverage.get_fraction(), std::nullopt);
}

TEST(StreamTiming, AddsTheDelayAndTheJitterOfEachMatchingPattern) {
  using std::chrono::milliseconds;
  const StreamTiming timing{.delays = {{"*-meters", milliseconds(700)}, {"*", milliseconds(50)}},
                            .jitters = {{"*-meters", milliseconds(3)}},
                            .dead_patterns = {"A-F02-*"}};
  EXPECT_EQ(draw_frame_delay(timing, "A-rtu", 0), milliseconds(50));
  EXPECT_EQ(draw_frame_delay(timing, "A-F02-meters", 0), std::nullopt);
  std::set<std::int64_t> delays_ms;
  for (int index = 0; index < 100; ++index)
    delays_ms.insert(draw_frame_delay(timing, "A-F01-meters", index).value().count());
  EXPECT_THAT(delays_ms, testing::ElementsAre(750, 751, 752, 753));
}

TEST(Routes, FollowTheAreasOfThePartsSubstations) {
  constexpr std::string_view kAreas = R"({"areas": [
      {"id": 0, "gateways": ["a", "b"], "substation_ids": [1, 2], "streams": ["one", "two"]},
      {"id": 1, "gateways": ["c", "d"], "substation_ids": [3], "streams": ["three"]},
      {"id": 2, "gateways": ["e", "f"], "substation_ids": [4], "streams": ["four"]}]})";
  using Strings = std::vector<std::string>;
  EXPECT_THAT(
      plan_routes(kAreas, {.substations = {{2, {2, 20}, {"two"}}, {4, {4}, {"four"}}}}),
      testing::ElementsAre(
          testing::FieldsAre(Strings{"a", "b"}, Strings{"two"}, Strings{"&allow_absent=true&area=0&feeder=2,20"}),
          testing::FieldsAre(Strings{"e", "f"}, Strings{"four"}, Strings{"&allow_absent=true&area=2&feeder=4"})));
  EXPECT_THROW(plan_routes(kAreas, {.substations = {{2, {2}, {"five"}}}}), InputError);
}

TEST(TopologyTracker, ReachesEachStateFromAnAlreadyChangedCluster) {
  const auto [network, operations] = synthetic::generate_grid({.scale = 0.02});
  const grid::ElementIndex index(network);
  TopologyTracker tracker(network, index);
  grid::Network cluster = network;
  grid::apply_topology_change(synthetic::get_switching_state(operations, 13), index, cluster);
  tracker.record_change(synthetic::get_switching_state(operations, 13));

  for (std::uint64_t event_count = 0; event_count < 40; ++event_count) {
    const grid::TopologyChange deviation = synthetic::get_switching_state(operations, event_count);
    grid::Network expected = network;
    grid::apply_topology_change(deviation, index, expected);
    grid::apply_topology_change(tracker.advance_to_state(deviation), index, cluster);
    ASSERT_TRUE(cluster == expected) << event_count;
    EXPECT_TRUE(tracker.advance_to_state(deviation).empty());
  }
}

TEST(TopologyTracker, DoesNotRevertASensorExclusion) {
  const auto [network, operations] = synthetic::generate_grid({.scale = 0.02});
  const grid::ElementIndex index(network);
  TopologyTracker tracker(network, index);
  tracker.record_change({{network.sensors[0].id, network.sensors[0].component, {false}}});
  EXPECT_TRUE(tracker.advance_to_state({}).empty());
}

std::vector<Complex> parse_truth_nodes(std::string_view nodes, std::size_t scenario_count = 1) {
  const std::string json = fmt::format(R"({{"version": "1.0", "type": "sym_output", "is_batch": false,
      "attributes": {{"node": ["u_angle", "id", "u_pu"]}}, "data": {{"node": [{}]}}}})",
                                       nodes);
  return parse_true_voltages(json, make_three_node_network(), scenario_count).at(0);
}

TEST(TruthFile, ReadsCompactAndObjectElementsInAnyOrder) {
  EXPECT_THAT(parse_truth_nodes(R"([0, 3, 0.9], {"id": 5, "u_pu": 1.1, "u_angle": 0}, [0, 7, 1])"),
              testing::ElementsAre(1.0, 0.9, 1.1));
}

TEST(TruthFile, NamesWhatIsMissing) {
  const auto throws_message = [](const char* text) { return testing::ThrowsMessage<InputError>(HasSubstr(text)); };
  EXPECT_THAT([] { parse_truth_nodes("[0, 7, 1]"); }, throws_message("node 3 is missing"));
  EXPECT_THAT([] { parse_truth_nodes("[0, 7, null]"); }, throws_message("node 7: u_pu"));
  EXPECT_THAT([] { parse_truth_nodes("", 2); }, throws_message("expected 2 scenarios, got 1"));
}

}  // namespace
}  // namespace gridse::replay
