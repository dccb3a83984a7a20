#pragma once

// Writes and reads the blobs of blocks. A block has the rows of one area for one interval, or for many once they are
// merged. It is divided into buckets by element, so that the years of one bus take few reads.

#include "aggregates/rows.h"
#include "aggregates/settings.h"
#include "reader/reader.h"

namespace gridse::aggregates {

using protocol::AggregateBlock;
using Losses = std::vector<protocol::SnapshotRange>;
using Blocks = std::vector<AggregateBlock>;
// Shared, because a Future copies its value into each Future that is chained to it.
using SharedRows = std::shared_ptr<std::vector<Row>>;

// A day of the default intervals.
inline constexpr int kIntervalsPerBlock = 144;
// Bounds the size of the newest page, which is in etcd.
inline constexpr int kBlocksPerPage = 128;
inline constexpr Index kIntervalBucketCount = 16;
inline constexpr Index kMergedBucketCount = 256;

struct BlockQuery {
  RowFilter filter;
  // Indices among kMergedBucketCount. They contain every series that `filter` matches.
  std::set<Index> buckets;
  // If `filter` matches only this element, the stores return only its series.
  std::optional<Id> element_id;
  // A read of more rows fails with InputError.
  std::size_t row_limit = std::numeric_limits<std::size_t>::max();
  // An operator has accepted them. The read omits the unreadable blobs of each block whose start times one includes.
  Losses accepted_losses;
};

// `entries` is the result of a read of kAcceptedLossKeyPrefix.
Losses parse_accepted_losses(const std::vector<protocol::KeyValue>& entries);

// Returns the buckets of one of `part_count` equal parts of the elements, which is a power of two.
std::set<Index> list_part_buckets(Index part, Index part_count);

// Throws UnavailableError if no store has returned `reference`, whose entry of `contents` is `index`.
std::string_view require_content(const protocol::BlobContents& contents, std::size_t index,
                                 const protocol::BlobReference& reference);

// A content is empty only if most of its stores have reported it absent. A timeout shows no loss, so the read fails.
Future<protocol::BlobContents> read_unless_absent(protocol::Reader& reader,
                                                  const std::vector<protocol::BlobReference>& references);

// Each operation fails with UnavailableError if the stores do not complete it.
class BlockStore {
 public:
  using References = std::shared_ptr<const std::vector<protocol::BlobReference>>;

  explicit BlockStore(protocol::Reader& reader) : reader_(reader) {}

  // The blobs expire with the snapshot `expiry_id`.
  Future<AggregateBlock> write_interval(std::function<std::vector<Row>()> list_rows, std::int64_t start_time_ms,
                                        protocol::SnapshotId expiry_id);
  Future<AggregateBlock> merge_blocks(const Blocks& blocks, const Losses& accepted_losses,
                                      protocol::SnapshotId expiry_id);
  // Writes a block whose only bucket is `content`. It is retained at least as long as the aggregates of `last_ms`.
  Future<AggregateBlock> write_single_bucket(std::string content, std::int64_t first_ms, std::int64_t last_ms);
  // Returns the newest page with `block`, which must not end before any other. A full page is written as a blob.
  Future<protocol::AggregatePage> append_block(protocol::AggregatePage page, const AggregateBlock& block);

  // Returns the unexpired blocks of `page` and of the earlier ones that have an interval of `filter`. The times of an
  // unreadable page are unknown, so it is omitted if a loss is accepted for the time 0.
  Future<Blocks> list_blocks(const protocol::AggregatePage& page, const RowFilter& filter,
                             const Losses& accepted_losses = {}, Blocks blocks = {});
  // `buckets` and `accepted_losses` are as in BlockQuery. The result omits the empty ones.
  Future<References> list_buckets(const Blocks& blocks, const std::set<Index>& buckets, const Losses& accepted_losses);
  struct BlockCheck {
    std::vector<protocol::BlobReference> readable_buckets;
    bool is_complete = false;
  };
  // The stores check the blobs of `buckets` in the background. It does not fail if one is unreadable.
  Future<BlockCheck> check_block(const AggregateBlock& block, const std::set<Index>& buckets);
  // The rows have no order.
  Future<SharedRows> read_rows(const Blocks& blocks, const BlockQuery& query);

  [[nodiscard]] bool has_expired(const protocol::BlobReference& reference) const {
    return reference.snapshot_id() < reader_.log.get_first_retained_id();
  }

 private:
  using SharedIndex = std::shared_ptr<protocol::AggregateIndex>;

  Future<std::monostate> write_buckets(std::function<std::vector<Row>()> list_rows, const SharedIndex& index,
                                       protocol::SnapshotId expiry_id);
  Future<std::monostate> merge_parts(const Blocks& blocks, const Losses& accepted_losses, Index part,
                                     const SharedIndex& index, protocol::SnapshotId expiry_id);
  Future<protocol::BlobReference> write_record(std::string content, protocol::SnapshotId expiry_id);
  Future<std::monostate> write_blobs(std::vector<protocol::Blob> blobs);
  Future<References> list_all_buckets(const Blocks& blocks, const std::set<Index>& buckets);
  Future<SharedRows> read_buckets(const References& references, std::size_t offset, const BlockQuery& query,
                                  const SharedRows& rows);
  [[nodiscard]] std::vector<std::string> select_random_stores() const;

  protocol::Reader& reader_;
};

}  // namespace gridse::aggregates
