#include "records/log_reader.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace gridse::protocol {
namespace {

class StoredRecordsTest : public testing::Test {
 protected:
  StoredRecordsTest() {
    simulation_.get_fault_model().get_transaction_delays = [this](const auto&, const Transaction& transaction) {
      const auto& entries = simulation_.get_key_value_store().get_entries();
      ++transaction_count_;
      for (const Operation& operation : transaction.on_success) {
        const auto& range = std::get<RangeOperation>(operation);
        visited_key_count_ += std::distance(entries.lower_bound(range.key), entries.lower_bound(range.range_end));
      }
      return FaultModel::TransactionDelays();
    };
  }

  void put_value(const std::string& key, const std::string& value) {
    simulation_.get_key_value_store().apply_transaction({.on_success = {PutOperation{key, value}}});
  }

  void put_records(LogPosition first_position, LogPosition last_position) {
    for (LogPosition position = first_position; position <= last_position; ++position) {
      put_value(kTopologyLog.get_record_key(position), encode_record(TopologyRecord()));
    }
  }

  StoredRecords read_records(LogPosition first_position, std::size_t count_limit) {
    std::optional<StoredRecords> stored;
    read_stored_records(node_, {kTopologyLog, first_position, count_limit},
                        [&stored](std::optional<StoredRecords> result) { stored = std::move(result); });
    simulation_.run_for(Duration(1000));
    return stored.value();
  }

  // etcd visits every key of a range, whatever its limit.
  std::ptrdiff_t visited_key_count_ = 0;
  int transaction_count_ = 0;

 private:
  Simulation simulation_;
  SimulatedNode& node_ = simulation_.start_node("coordinator-0");
};

TEST_F(StoredRecordsTest, PageOfABacklogVisitsOnlyItsOwnKeys) {
  put_records(1, 20'000);
  EXPECT_EQ(read_records(1, 512).records.size(), 512);
  EXPECT_EQ(visited_key_count_, 512);
  EXPECT_EQ(transaction_count_, 3);
}

TEST_F(StoredRecordsTest, ReadOfArchivedVersionsVisitsNoRecord) {
  ArchiveRecord archive;
  archive.set_last_position(256);
  put_value(kTopologyLog.get_archive_key(256), encode_record(archive));
  put_records(257, 20'000);
  EXPECT_EQ(read_records(1, 256).next_archives.size(), 1);
  EXPECT_EQ(visited_key_count_, 1);
}

TEST_F(StoredRecordsTest, ReadPassesAGapAndEndsWithTheLog) {
  put_records(100, 109);
  put_records(1000, 1049);
  const StoredRecords stored = read_records(0, 512);
  ASSERT_EQ(stored.records.size(), 60);
  EXPECT_EQ(stored.records.back().key, kTopologyLog.get_record_key(1049));
  EXPECT_TRUE(read_records(kEndPosition - 1, 512).records.empty());
}

}  // namespace
}  // namespace gridse::protocol
