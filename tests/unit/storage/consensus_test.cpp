// The consensus role and the etcd client, on real etcd processes.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <map>
#include <numeric>

#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/consensus/member_disk.h"
#include "storage/etcd/checksum.h"
#include "storage/etcd/database_file.h"
#include "storage/etcd/http_client.h"
#include "storage/etcd/wal_file.h"
#include "storage/etcd/wal_reader.h"
#include "unit/storage/etcd_cluster.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using protocol::DeleteOperation;
using protocol::LogSummary;
using protocol::PutOperation;
using protocol::RangeOperation;
using protocol::TransactionResult;
using Members = std::vector<int>;

enum class DiskFault { kEmpty, kOld, kCorruptLog, kCorruptDatabase, kCorruptValues };

class ConsensusTest : public testing::Test {
 protected:
  explicit ConsensusTest(int member_count = 3) : member_count_(member_count), cluster_(member_count) {}

  [[nodiscard]] Members list_members() const {
    Members members(member_count_);
    std::iota(members.begin(), members.end(), 0);
    return members;
  }

  void start_members(const Members& members) {
    std::ranges::for_each(members, [this](int index) { cluster_.start_member(index); });
  }

  void kill_members(const Members& members) {
    std::ranges::for_each(members, [this](int index) { cluster_.kill_member(index); });
  }

  void wait_until_voting(const Members& members) {
    const auto is_voting = [this](int index) { return cluster_.is_voting(index); };
    if (!cluster_.run_until([&] { return std::ranges::all_of(members, is_voting); })) {
      throw std::runtime_error(fmt::format("members {} are not all voting", fmt::join(members, ", ")));
    }
  }

  void start_and_wait(const Members& members) {
    start_members(members);
    wait_until_voting({0, 1, 2});
  }

  std::optional<TransactionResult> try_transaction(const protocol::Transaction& transaction, int attempt_count) {
    std::optional<TransactionResult> result;
    for (int attempt = 0; attempt < attempt_count && !result; ++attempt) {
      bool is_finished = false;
      client_.run_transaction(transaction, [&](std::optional<TransactionResult> value) {
        result = std::move(value);
        is_finished = true;
      });
      cluster_.run_until([&] { return is_finished; });
    }
    return result;
  }

  TransactionResult run_transaction(const protocol::Transaction& transaction) {
    return try_transaction(transaction, 90).value();
  }

  bool accepts_writes() { return try_transaction({.on_success = {PutOperation{"probe", ""}}}, 2).has_value(); }

  void write_keys(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string key = fmt::format("key/{}", acknowledged_values_.size());
      const std::string value = "original value of " + key;
      run_transaction({.on_success = {PutOperation{key, value}}});
      acknowledged_values_[key] = value;
    }
  }

  void expect_acknowledged_values() {
    const auto result = run_transaction({.on_success = {PutOperation{"probe", ""}, RangeOperation{"key/", "key0"}}});
    std::map<std::string, std::string> values;
    for (const protocol::KeyValue& entry : result.ranges.at(0)) {
      values[entry.key] = entry.value;
    }
    EXPECT_EQ(values, acknowledged_values_);
  }

  fs::path get_backup_directory(int index) { return cluster_.get_data_directory(index) += ".old"; }

  void back_up_disk(int index) {
    fs::remove_all(get_backup_directory(index));
    fs::copy(cluster_.get_data_directory(index), get_backup_directory(index), fs::copy_options::recursive);
  }

  static void corrupt_values(const fs::path& path) {
    write_file_atomically(path, boost::replace_all_copy(read_file(path), "original", "modified"));
  }

  void inject_fault(int index, DiskFault fault) {
    const fs::path directory = cluster_.get_data_directory(index);
    const fs::path database_path = directory / "etcd-v2/member/snap/db";
    if (fault == DiskFault::kEmpty || fault == DiskFault::kOld) {
      fs::remove_all(directory);
    }
    if (fault == DiskFault::kOld) {
      fs::copy(get_backup_directory(index), directory, fs::copy_options::recursive);
    } else if (fault == DiskFault::kCorruptLog) {
      corrupt_values(directory / "etcd-v2/member/wal/0000000000000000-0000000000000000.wal");
    } else if (fault == DiskFault::kCorruptDatabase) {
      write_file_atomically(database_path, std::string(fs::file_size(database_path), 'x'));
    } else if (fault == DiskFault::kCorruptValues) {
      corrupt_values(database_path);
    }
  }

  // The etcd of each member that starts from now on runs for 20 ms at a time, between pauses of 200 to 400 ms.
  void starve_new_members() {
    const fs::path script_path = cluster_.get_data_directory(0).parent_path() / "starved-etcd";
    write_file_atomically(script_path, fmt::format(R"(#!/bin/sh
while kill -STOP $$ && sleep "$(shuf -n 1 -i 200-400)e-3" && kill -CONT $$; do sleep 0.02; done 2>/dev/null &
exec '{}/libexec/etcd' "$@"
)",
                                                   fs::read_symlink("/proc/self/exe").parent_path().string()));
    fs::permissions(script_path, fs::perms::owner_all);
    cluster_.set_etcd_path(script_path);
  }

  // Repeats the call to member `index` until it succeeds.
  Json call_etcd(int index, const std::string& path, const Json& request = Json::object()) {
    EtcdHttpClient gateway(cluster_.get_loop(), cluster_.get_client_options().urls[index], std::nullopt);
    std::optional<GatewayResult> result;
    for (int attempt = 0; attempt < 90 && !(result && result->body); ++attempt) {
      gateway.post_json(path, request, 1s, [&](const GatewayResult& response) { result = response; });
      cluster_.run_until([&] { return result && result->body; }, 1s);
    }
    return result.value().body.value();
  }

  // etcd writes its database every 100 ms.
  void wait_for_database_flush() {
    cluster_.run_until([] { return false; }, 300ms);
  }

  int member_count_;
  EtcdCluster cluster_;
  EtcdClient client_{cluster_.get_loop(), cluster_.get_client_options()};
  std::map<std::string, std::string> acknowledged_values_;
};

class SingleMemberTest : public ConsensusTest {
 protected:
  SingleMemberTest() : ConsensusTest(1) { start_members({0}); }
};

TEST_F(SingleMemberTest, ComparesAndAppliesEitherBranch) {
  const std::string bytes("\0\xff\"\n", 4);
  const protocol::Transaction creation{.comparisons = {{"a", 0}},
                                       .on_success = {PutOperation{"a", bytes}, PutOperation{"b", ""}},
                                       .on_failure = {RangeOperation{"absent"}, RangeOperation{"a", "c", 1}}};
  const TransactionResult created = run_transaction(creation);
  const TransactionResult refused = run_transaction(creation);
  EXPECT_FALSE(refused.succeeded);
  EXPECT_THAT(refused.ranges.at(0), testing::IsEmpty());
  EXPECT_THAT(refused.ranges.at(1), testing::ElementsAre(testing::FieldsAre("a", bytes, created.revision)));

  const TransactionResult deleted = run_transaction(
      {.comparisons = {{"b", created.revision}}, .on_success = {DeleteOperation{"a"}, RangeOperation{"a", "c"}}});
  EXPECT_TRUE(deleted.succeeded);
  EXPECT_THAT(deleted.ranges.at(0), testing::ElementsAre(testing::FieldsAre("b", "", created.revision)));
}

TEST_F(SingleMemberTest, RestartsWithItsValuesButNeverReturnsCorruptOnes) {
  write_keys(3);
  kill_members({0});
  start_members({0});
  expect_acknowledged_values();
  wait_for_database_flush();
  kill_members({0});
  inject_fault(0, DiskFault::kCorruptValues);
  start_members({0});
  write_keys(1);
  const auto result = try_transaction({.on_success = {RangeOperation{"key/0"}}}, 1);
  EXPECT_TRUE(!result || result->ranges.at(0).at(0).value == acknowledged_values_["key/0"]);
}

TEST_F(SingleMemberTest, LogSummaryDistinguishesTornFromCorruptRecords) {
  const MemberDisk disk(cluster_.get_data_directory(0));
  write_keys(20);
  run_transaction({.on_success = {PutOperation{"large", std::string(2000, 'L')}}});
  kill_members({0});
  const LogSummary intact = disk.summarize_log();
  EXPECT_EQ(intact.last_term(), 2);
  EXPECT_GT(intact.last_index(), 21);

  const fs::path path = disk.get_etcd_directory() / "member/wal/0000000000000000-0000000000000000.wal";
  std::string bytes = read_file(path);
  write_file_atomically(path, bytes.replace(bytes.rfind(std::string(2000, 'L')), 2000, 2000, '\0'));
  EXPECT_EQ(read_log_summary(disk.get_etcd_directory()).last_index(), intact.last_index() - 1);

  inject_fault(0, DiskFault::kCorruptLog);
  EXPECT_EQ(disk.summarize_log().condition(), LogSummary::CORRUPT);
}

class LostEntriesTest : public SingleMemberTest {
 protected:
  // Leaves a stopped member that has applied `marked_value_` and then `later_key_count` other writes.
  void write_history(int later_key_count) {
    write_keys(5);
    run_transaction({.on_success = {PutOperation{"large", marked_value_}}});
    write_keys(later_key_count);
    const std::uint64_t last_index = decode_member_status({call_etcd(0, kStatusPath)}).applied_index;
    ASSERT_TRUE(cluster_.run_until([&] {
      std::uint64_t recorded_index = 0;
      std::ifstream(progress_path_) >> recorded_index;
      return read_applied_index(disk_.get_etcd_directory()) >= last_index && recorded_index >= last_index;
    }));
    kill_members({0});
    ASSERT_EQ(disk_.summarize_log().condition(), LogSummary::READABLE);
  }

  void zero_log_from_marked_value(std::size_t byte_count) const {
    std::string bytes = read_file(log_path_);
    write_file_atomically(log_path_, bytes.replace(bytes.rfind(marked_value_), byte_count, byte_count, '\0'));
  }

  std::string marked_value_ = std::string(2000, 'L');
  MemberDisk disk_{cluster_.get_data_directory(0)};
  fs::path log_path_ = disk_.get_etcd_directory() / "member/wal/0000000000000000-0000000000000000.wal";
  fs::path progress_path_ = cluster_.get_data_directory(0) / "etcd.progress";
};

TEST_F(LostEntriesTest, ZeroedBlockBeforeSyncedRecordsIsCorruption) {
  write_history(10);
  zero_log_from_marked_value(marked_value_.size());
  EXPECT_EQ(read_log_summary(disk_.get_etcd_directory()).condition(), LogSummary::CORRUPT);
}

TEST_F(LostEntriesTest, LogThatEndsBeforeTheDatabaseIsCorrupt) {
  write_history(3);
  zero_log_from_marked_value(1 << 20);
  fs::remove(progress_path_);
  EXPECT_EQ(read_log_summary(disk_.get_etcd_directory()).condition(), LogSummary::READABLE);
  EXPECT_EQ(disk_.summarize_log().condition(), LogSummary::CORRUPT);
}

TEST_F(LostEntriesTest, LogThatEndsBeforeTheRecordedProgressIsCorrupt) {
  write_history(3);
  zero_log_from_marked_value(1 << 20);
  fs::remove(disk_.get_etcd_directory() / "member/snap/db");
  EXPECT_EQ(disk_.summarize_log().condition(), LogSummary::CORRUPT);
}

TEST_F(LostEntriesTest, TornEndThatWasNeverAppliedIsReadable) {
  write_history(0);
  const std::uint64_t last_index = disk_.summarize_log().last_index();
  zero_log_from_marked_value(marked_value_.size());
  fs::remove(disk_.get_etcd_directory() / "member/snap/db");
  fs::remove(progress_path_);
  const LogSummary summary = disk_.summarize_log();
  EXPECT_EQ(summary.condition(), LogSummary::READABLE);
  EXPECT_EQ(summary.last_index(), last_index - 1);
}

TEST_F(SingleMemberTest, LogOfTheFirstReleaseIsRefusedWithFourMembers) {
  write_keys(1);
  const fs::path directory = cluster_.get_data_directory(0);
  ASSERT_TRUE(cluster_.run_until([&] { return !fs::exists(directory / "etcd.unused"); }));
  kill_members({0});
  ASSERT_TRUE(fs::remove(directory / "member-count-1"));
  EXPECT_NO_THROW(MemberDisk(directory).check_member_count(3));
  EXPECT_THROW(MemberDisk(directory).check_member_count(4), InputError);
}

TEST_F(SingleMemberTest, ClearsASpaceAlarm) {
  write_keys(1);
  const Json response =
      call_etcd(0, "/v3/maintenance/alarm", {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", "1"}});
  ASSERT_EQ(response.at("alarms").size(), 1);
  write_keys(1);
  expect_acknowledged_values();
}

class DiskFaultTest : public ConsensusTest, public testing::WithParamInterface<DiskFault> {};

// Unsupervised, members 1 and 2 elect a leader in this history and lose all 50 writes.
TEST_P(DiskFaultTest, FaultyAndLaggingMembersWaitForTheThird) {
  start_and_wait({0, 1, 2});
  write_keys(5);
  back_up_disk(1);
  kill_members({2});
  write_keys(50);
  wait_for_database_flush();
  kill_members({0, 1});
  inject_fault(1, GetParam());

  start_members({1, 2});
  EXPECT_FALSE(accepts_writes());
  start_and_wait({0});
  kill_members({0});
  expect_acknowledged_values();
}

INSTANTIATE_TEST_SUITE_P(AllFaults, DiskFaultTest,
                         testing::Values(DiskFault::kEmpty, DiskFault::kOld, DiskFault::kCorruptLog,
                                         DiskFault::kCorruptDatabase, DiskFault::kCorruptValues));

TEST_F(ConsensusTest, ReplacesEveryDiskInTurnWithoutLosingTheQuorum) {
  start_and_wait({0, 1, 2});
  back_up_disk(1);
  for (const auto& [index, fault] :
       std::map<int, DiskFault>{{0, DiskFault::kEmpty}, {1, DiskFault::kOld}, {2, DiskFault::kCorruptDatabase}}) {
    kill_members({index});
    inject_fault(index, fault);
    write_keys(10);
    start_and_wait({index});
  }
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, CorruptValuesOfARunningMemberDoNotSpreadToARejoiningOne) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  for (int corrupt_index = 0; corrupt_index < 3; ++corrupt_index) {
    wait_for_database_flush();
    const fs::path path = cluster_.get_data_directory(corrupt_index) / "etcd-v2/member/snap/db";
    const std::string bytes = read_file(path);
    std::fstream database(path);
    for (auto offset = bytes.find("original"); offset != std::string::npos;
         offset = bytes.find("original", offset + 1)) {
      database.seekp(static_cast<std::streamoff>(offset)) << "modified" << std::flush;
    }
    const int restarted_index = (corrupt_index + 1) % 3;
    kill_members({restarted_index});
    start_and_wait({restarted_index});
    EXPECT_GT(fs::remove_all(cluster_.get_data_directory(corrupt_index) / "etcd.corrupt"), 0);
    EXPECT_FALSE(fs::exists(cluster_.get_data_directory(restarted_index) / "etcd.corrupt"));
    expect_acknowledged_values();
  }
}

// Each value keeps a valid checksum, as in a database that has applied other entries.
TEST_F(ConsensusTest, MemberWhoseDatabaseDiffersIsReplaced) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  const std::uint64_t last_index = decode_member_status({call_etcd(1, kStatusPath)}).committed_index;
  const MemberDisk disk(cluster_.get_data_directory(1));
  ASSERT_TRUE(cluster_.run_until([&] { return read_applied_index(disk.get_etcd_directory()) >= last_index; }));
  kill_members({1});
  const auto add_checksum = [](const std::string& value) {
    return fmt::format("{}{:08x}", value, extend_checksum(extend_checksum(0, "key/0"), value));
  };
  const fs::path path = disk.get_etcd_directory() / "member/snap/db";
  write_file_atomically(path, boost::replace_all_copy(read_file(path), add_checksum("original value of key/0"),
                                                      add_checksum("modified value of key/0")));
  start_members({1});
  ASSERT_TRUE(cluster_.run_until([&] { return fs::exists(cluster_.get_data_directory(1) / "etcd.corrupt"); }));
  wait_until_voting({0, 1, 2});
  EXPECT_FALSE(fs::exists(cluster_.get_data_directory(0) / "etcd.corrupt"));
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, OperatorIsToldWhatContinuingDrops) {
  start_and_wait({0, 1, 2});
  write_keys(1);
  const std::int64_t write_time_s = std::time(nullptr);
  kill_members({0, 1, 2});
  inject_fault(1, DiskFault::kEmpty);
  start_members({1, 2});
  const MemberDisk disk(cluster_.get_data_directory(2));
  ASSERT_TRUE(cluster_.run_until([&] { return disk.read_exclusion_effect().has_value(); }));
  const ExclusionEffect effect = disk.read_exclusion_effect().value();
  EXPECT_TRUE(effect.has_lost_log);
  EXPECT_THAT(effect.description,
              testing::ContainsRegex("the log of 2 lacks.* until [0-9: -]+ UTC.*log of 1 is EMPTY"));
  EXPECT_NEAR(static_cast<double>(disk.summarize_log().last_vote_time_ms()) / 1000, write_time_s, 100);
}

TEST_F(ConsensusTest, SurvivorTakesPartInRecoveryWhenTwoMembersRestart) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  kill_members({0, 1});
  inject_fault(0, DiskFault::kEmpty);
  start_and_wait({0, 1});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, StarvedMemberRejoins) {
  start_and_wait({0, 1, 2});
  kill_members({0});
  write_keys(10);
  starve_new_members();
  start_and_wait({0});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, StarvedMembersRecover) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  kill_members({0, 1, 2});
  starve_new_members();
  start_and_wait({0, 1, 2});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, OperatorCanContinueWithoutAMemberWhichRejoinsLater) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  kill_members({0, 1});
  start_members({1});
  EXPECT_FALSE(accepts_writes());

  MemberDisk(cluster_.get_data_directory(2)).write_exclusion_request({"0"});
  write_keys(10);
  start_and_wait({0});
  expect_acknowledged_values();
}

TEST(MemberDiskTest, NodeOfAnotherUserCanReadAnExclusionRequest) {
  const TemporaryDirectory directory;
  const mode_t previous_mask = ::umask(S_IRWXG | S_IRWXO);
  MemberDisk(directory.get_path()).write_exclusion_request({"0"});
  ::umask(previous_mask);
  EXPECT_NE(fs::status(directory.get_path() / "continue-without").permissions() & fs::perms::others_read,
            fs::perms::none);
}

TEST_F(ConsensusTest, TwoLostDisksNeedTheOperator) {
  start_and_wait({0, 1, 2});
  kill_members({0});
  write_keys(10);
  kill_members({1, 2});
  inject_fault(0, DiskFault::kEmpty);
  inject_fault(1, DiskFault::kEmpty);
  start_members({0, 1, 2});
  EXPECT_FALSE(accepts_writes());

  MemberDisk(cluster_.get_data_directory(2)).write_exclusion_request({"0"});
  wait_until_voting({0, 1, 2});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, RestartedProcessResumesWhileAnotherMemberIsDown) {
  start_and_wait({0, 1, 2});
  kill_members({2});
  for (const int index : {0, 1}) {
    write_keys(10);
    cluster_.kill_process(index);
    start_members({index});
    expect_acknowledged_values();
  }
}

TEST_F(ConsensusTest, DiskThatIsRestoredWithoutARebootDoesNotResume) {
  start_and_wait({0, 1, 2});
  cluster_.kill_process(2);
  back_up_disk(1);
  write_keys(1);
  cluster_.kill_process(1);
  kill_members({0});
  inject_fault(1, DiskFault::kOld);
  start_members({1, 2});
  EXPECT_FALSE(accepts_writes());
  start_and_wait({0});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, DiskThatIsLostWhileItsMemberWaitsDoesNotResume) {
  start_and_wait({0, 1, 2});
  cluster_.kill_process(2);
  write_keys(1);
  cluster_.kill_process(1);
  kill_members({0});
  start_members({1});
  inject_fault(1, DiskFault::kEmpty);
  start_members({2});
  EXPECT_FALSE(accepts_writes());
}

TEST_F(ConsensusTest, TwoOfThreeResumeAfterARebootIfDisksAreNeverRestored) {
  cluster_.set_disks_never_restored();
  start_and_wait({0, 1, 2});
  kill_members({2});
  write_keys(10);
  kill_members({0, 1});
  start_members({1, 2});
  write_keys(10);

  kill_members({1, 2});
  inject_fault(1, DiskFault::kEmpty);
  start_members({0, 1});
  EXPECT_FALSE(accepts_writes());
  start_and_wait({2});
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, LogWithRecordsThatTheOperatorDroppedIsKept) {
  start_and_wait({0, 1, 2});
  write_keys(5);
  back_up_disk(1);
  kill_members({2});
  const auto surviving_values = acknowledged_values_;
  write_keys(20);
  kill_members({1});
  cluster_.kill_process(0);
  inject_fault(1, DiskFault::kOld);
  start_members({1, 2});
  MemberDisk(cluster_.get_data_directory(2)).write_exclusion_request({"0"});
  wait_until_voting({1, 2});

  start_and_wait({0});
  const std::optional<fs::path> lost_log = MemberDisk(cluster_.get_data_directory(0)).find_lost_log();
  ASSERT_TRUE(lost_log);
  EXPECT_NE(read_file(*lost_log / "member/wal/0000000000000000-0000000000000000.wal").find("key/24"),
            std::string::npos);
  kill_members({1});
  acknowledged_values_ = surviving_values;
  expect_acknowledged_values();
}

TEST_F(ConsensusTest, ForcedRecoveryRewritesALogOfSeveralFiles) {
  start_and_wait({0, 1, 2});
  kill_members({0});
  for (int index = 0; index < 66; ++index) {
    call_etcd(1, "/v3/kv/deleterange", {{"key", std::string(1'333'332, 'x')}});  // 1 MB in Base64.
  }
  write_keys(10);
  kill_members({1, 2});
  ASSERT_GT(list_files(get_wal_directory(cluster_.get_data_directory(1) / "etcd-v2"), ".wal").size(), 1);
  start_members({1, 2});
  MemberDisk(cluster_.get_data_directory(2)).write_exclusion_request({"0"});
  expect_acknowledged_values();
  EXPECT_FALSE(fs::exists(cluster_.get_data_directory(1) / "etcd.corrupt"));
}

// Release 0.1.0 replaced a restarted member by a learner, and could be stopped before the promotion.
TEST_F(ConsensusTest, RecoversWhileAMemberIsALearner) {
  start_and_wait({0, 1, 2});
  write_keys(10);
  kill_members({1});
  const Json members = call_etcd(0, "/v3/cluster/member/list").at("members");
  const Json member = *std::ranges::find(members, "1", [](const Json& entry) { return entry.value("name", ""); });
  write_keys(1);
  call_etcd(0, "/v3/cluster/member/remove", {{"ID", member.at("ID")}});
  call_etcd(0, "/v3/cluster/member/add", {{"peerURLs", member.at("peerURLs")}, {"isLearner", true}});
  write_keys(10);
  kill_members({0, 2});
  start_and_wait({0, 1, 2});
  kill_members({0});
  expect_acknowledged_values();
}

class ColdStartTest : public testing::WithParamInterface<std::tuple<int, DiskFault>>, public ConsensusTest {
 protected:
  ColdStartTest() : ConsensusTest(std::get<int>(GetParam())) {}
};

// Only members 0, 1 and 2 have the last writes. The first stays down, and the second has a faulty disk.
TEST_P(ColdStartTest, RecoversWithoutOneMemberAndWithOneFaultyDisk) {
  const Members members = list_members();
  start_members(members);
  wait_until_voting(members);
  back_up_disk(1);
  kill_members({members.begin() + 3, members.end()});
  write_keys(50);
  kill_members({0, 1, 2});
  inject_fault(1, std::get<DiskFault>(GetParam()));

  start_members({members.begin() + 1, members.end()});
  expect_acknowledged_values();
  start_members({0});
  wait_until_voting(members);
}

INSTANTIATE_TEST_SUITE_P(FourAndFiveMembers, ColdStartTest,
                         testing::Combine(testing::Values(4, 5), testing::Values(DiskFault::kEmpty, DiskFault::kOld)));

class RandomCrashTest : public testing::WithParamInterface<int>, public ConsensusTest {
 protected:
  RandomCrashTest() : ConsensusTest(GetParam()) {}
};

// --gtest_shuffle --gtest_repeat=N runs other histories.
TEST_P(RandomCrashTest, RandomCrashesDuringRecoveryLoseNothing) {
  std::mt19937 random_generator(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0);
  start_members(list_members());
  wait_until_voting(list_members());
  for (int index = 0; index < GetParam(); ++index) {
    back_up_disk(index);
  }
  for (int round = 0; round < 4; ++round) {
    write_keys(5);
    const auto faulty_step = random_generator() % 4;
    for (unsigned step = 0; step < 4; ++step) {
      Members members = list_members();
      std::ranges::shuffle(members, random_generator);
      members.resize(1 + random_generator() % members.size());
      kill_members(members);
      if (step == 0 && members.size() == 1) {
        write_keys(5);
      }
      if (step == faulty_step) {
        inject_fault(members[0], random_generator() % 2 == 0 ? DiskFault::kEmpty : DiskFault::kOld);
      }
      start_members(members);
      cluster_.run_until([] { return false; }, 1ms * (random_generator() % 700));
    }
    wait_until_voting(list_members());
    expect_acknowledged_values();
  }
}

INSTANTIATE_TEST_SUITE_P(ThreeAndFiveMembers, RandomCrashTest, testing::Values(3, 5));

}  // namespace
}  // namespace gridse::storage
