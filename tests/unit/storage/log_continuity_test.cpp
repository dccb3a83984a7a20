#include "storage/consensus/log_continuity.h"

#include <gtest/gtest.h>

#include "common/file_io.h"
#include "support/temporary_directory.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

class LogContinuityTest : public testing::Test {
 protected:
  LogContinuityTest() {
    fs::create_directories(options_.data_directory / "etcd-v2/member/wal");
    LogContinuity(options_).record_progress(3, 50);
  }

  bool verify_in_new_process(std::uint64_t term = 3, std::uint64_t last_index = 50) {
    protocol::LogSummary log;
    log.set_condition(protocol::LogSummary::READABLE);
    log.set_term(term);
    log.set_last_index(last_index);
    return LogContinuity(options_).verify_log(log);
  }

  static void replace_with_copy(const fs::path& path) {
    fs::rename(path, path.string() + ".original");
    fs::copy(path.string() + ".original", path, fs::copy_options::recursive);
  }

  TemporaryDirectory directory_;
  ConsensusOptions options_{.data_directory = directory_.get_path() / "data",
                            .boot_record_path = directory_.get_path() / "record"};
};

TEST_F(LogContinuityTest, RejectsALogThatWasRolledBackInPlace) {
  EXPECT_FALSE(verify_in_new_process(3, 49));
  EXPECT_FALSE(verify_in_new_process(2, 50));
  EXPECT_TRUE(verify_in_new_process(3, 52));
  EXPECT_FALSE(verify_in_new_process(3, 51));
}

TEST_F(LogContinuityTest, RejectsACopyOfEtcdsDirectory) {
  replace_with_copy(options_.data_directory / "etcd-v2");
  EXPECT_FALSE(verify_in_new_process());
}

TEST_F(LogContinuityTest, RejectsACopyThatReplacedTheFilesOfARunningMember) {
  LogContinuity continuity(options_);
  continuity.record_progress(3, 49);
  replace_with_copy(options_.data_directory);
  continuity.record_progress(3, 50);
  EXPECT_FALSE(verify_in_new_process());
}

TEST_F(LogContinuityTest, SurvivesARebootOnlyIfDisksAreNeverRestoredAndNoPlanWasAdopted) {
  fs::remove(options_.boot_record_path);
  EXPECT_FALSE(verify_in_new_process());
  options_.are_disks_never_restored = true;
  EXPECT_TRUE(verify_in_new_process());
  LogContinuity(options_).invalidate_log();
  EXPECT_FALSE(verify_in_new_process());
}

TEST_F(LogContinuityTest, DoesNotFollowALinkInPlaceOfTheRecord) {
  const fs::path target_path = directory_.get_path() / "target";
  write_file_atomically(target_path, "unchanged");
  fs::remove(options_.boot_record_path);
  fs::create_symlink(target_path, options_.boot_record_path);
  LogContinuity(options_).record_progress(3, 50);
  EXPECT_EQ(read_file(target_path), "unchanged");
  EXPECT_FALSE(verify_in_new_process());
}

}  // namespace
}  // namespace gridse::storage
