#include "aggregates/block_store.h"

#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"
#include "records/aggregate_keys.h"

namespace gridse::aggregates {
namespace {

using protocol::AggregateIndex;
using protocol::AggregatePage;
using protocol::Blob;
using protocol::BlobContents;
using protocol::BlobReference;
using protocol::SnapshotId;

// A bucket of 40,000 buses has up to 500 kB, and a read has kForegroundTransferTimeout.
constexpr std::size_t kBucketsPerRead = 48;

std::shared_ptr<AggregateIndex> make_empty_index(Index bucket_count) {
  const auto index = std::make_shared<AggregateIndex>();
  for (Index bucket = 0; bucket < bucket_count; ++bucket) index->add_buckets();
  return index;
}

AggregateBlock make_block(std::int64_t first_start_ms, std::int64_t last_start_ms, const BlobReference& index) {
  AggregateBlock block;
  block.set_first_start_ms(first_start_ms);
  block.set_last_start_ms(last_start_ms);
  *block.mutable_index() = index;
  return block;
}

std::vector<BlobReference> select_buckets(const AggregateIndex& index, const std::set<Index>& merged_buckets) {
  std::set<int> buckets;
  for (const Index bucket : merged_buckets) buckets.insert(static_cast<int>(bucket) % index.buckets_size());
  std::vector<BlobReference> references;
  for (const int bucket : buckets) {
    if (index.buckets(bucket).has_rows()) references.push_back(index.buckets(bucket).rows());
  }
  return references;
}

// Transfers only the blobs that a check without contents has not found.
Future<std::vector<BlobReference>> remove_absent_blobs(protocol::Reader& reader,
                                                       const std::vector<BlobReference>& references) {
  if (references.empty()) return Future(references);
  const Future<BlobContents> checks;
  reader.blobs.check_blobs(references, protocol::kBackgroundTransferTimeout,
                           [checks](BlobContents contents) { checks.set_result(std::move(contents)); });
  return checks.then([&reader, references](const BlobContents& checked) {
    std::vector<BlobReference> present;
    std::vector<BlobReference> unconfirmed;
    for (std::size_t index = 0; index < checked.size(); ++index) {
      (checked[index] ? present : unconfirmed).push_back(references[index]);
    }
    return read_unless_absent(reader, unconfirmed).then([present, unconfirmed](const BlobContents& contents) mutable {
      for (std::size_t index = 0; index < contents.size(); ++index) {
        if (contents[index]) present.push_back(unconfirmed[index]);
      }
      return present;
    });
  });
}

Future<std::vector<BlobReference>> list_present_buckets(protocol::Reader& reader, const AggregateBlock& block,
                                                        const std::set<Index>& buckets) {
  return read_unless_absent(reader, {block.index()}).then([&reader, buckets](const BlobContents& index) {
    if (!index[0]) return Future(std::vector<BlobReference>());
    return remove_absent_blobs(reader, select_buckets(protocol::decode_record<AggregateIndex>(*index[0]), buckets));
  });
}

}  // namespace

std::string_view require_content(const BlobContents& contents, std::size_t index, const BlobReference& reference) {
  if (!contents[index]) protocol::throw_missing_blob(reference);
  return *contents[index];
}

Future<BlobContents> read_unless_absent(protocol::Reader& reader, const std::vector<BlobReference>& references) {
  if (references.empty()) return Future(BlobContents());
  const protocol::Duration deadline = reader.environment.get_monotonic_time() + protocol::kBackgroundTransferTimeout;
  const Future<BlobContents> result;
  reader.blobs.get_blobs(
      references, protocol::kBackgroundTransferTimeout,
      [result](BlobContents contents) { result.set_result(std::move(contents)); },
      protocol::ReadPurpose::kRecomputable);
  return result.then([&reader, references, deadline](const BlobContents& contents) {
    if (reader.environment.get_monotonic_time() >= deadline) {
      for (std::size_t index = 0; index < contents.size(); ++index) require_content(contents, index, references[index]);
    }
    return contents;
  });
}

Losses parse_accepted_losses(const std::vector<protocol::KeyValue>& entries) {
  Losses losses(entries.size());
  std::ranges::transform(entries, losses.begin(), protocol::parse_accepted_loss);
  return losses;
}

std::set<Index> list_part_buckets(Index part, Index part_count) {
  std::set<Index> buckets;
  for (Index bucket = part; bucket < kMergedBucketCount; bucket += part_count) buckets.insert(bucket);
  return buckets;
}

Future<AggregateBlock> BlockStore::write_interval(std::function<std::vector<Row>()> list_rows,
                                                  std::int64_t start_time_ms, SnapshotId expiry_id) {
  const SharedIndex index = make_empty_index(kIntervalBucketCount);
  return write_buckets(std::move(list_rows), index, expiry_id)
      .then(
          [this, index, expiry_id](std::monostate) { return write_record(protocol::encode_record(*index), expiry_id); })
      .then(std::bind_front(make_block, start_time_ms, start_time_ms));
}

Future<AggregateBlock> BlockStore::merge_blocks(const Blocks& blocks, const Losses& accepted_losses,
                                                SnapshotId expiry_id) {
  const SharedIndex index = make_empty_index(kMergedBucketCount);
  const auto [first, last] = std::ranges::minmax(blocks, {}, &AggregateBlock::first_start_ms);
  return merge_parts(blocks, accepted_losses, 0, index, expiry_id)
      .then(
          [this, index, expiry_id](std::monostate) { return write_record(protocol::encode_record(*index), expiry_id); })
      .then(std::bind_front(make_block, first.first_start_ms(), last.last_start_ms()));
}

// One part at a time, which bounds the memory.
Future<std::monostate> BlockStore::merge_parts(const Blocks& blocks, const Losses& accepted_losses, Index part,
                                               const SharedIndex& index, SnapshotId expiry_id) {
  if (part == kIntervalBucketCount) return Future(std::monostate());
  return read_rows(blocks,
                   {.buckets = list_part_buckets(part, kIntervalBucketCount), .accepted_losses = accepted_losses})
      .then([=, this](const SharedRows& rows) {
        return write_buckets([rows] { return std::move(*rows); }, index, expiry_id);
      })
      .then([=, this](std::monostate) { return merge_parts(blocks, accepted_losses, part + 1, index, expiry_id); });
}

Future<AggregateBlock> BlockStore::write_single_bucket(std::string content, std::int64_t first_ms,
                                                       std::int64_t last_ms) {
  const auto write_block = [this, content = std::move(content), last_ms](const protocol::TransactionResult& read) {
    // This gateway may not have recorded its own values yet.
    const AggregateSettings settings =
        apply_own_settings(decode_settings(read.ranges.at(0), reader_.cluster), reader_.cluster);
    // Each further expiry would be another segment in the stores.
    const std::int64_t span_ms = kIntervalsPerBlock * settings.interval_ms();
    const SnapshotId expiry_id = compute_expiry_id(settings, last_ms - (last_ms % span_ms) + span_ms);
    return write_record(content, expiry_id).then([this, expiry_id](const BlobReference& bucket) {
      AggregateIndex index;
      *index.add_buckets()->mutable_rows() = bucket;
      return write_record(protocol::encode_record(index), expiry_id);
    });
  };
  return run_transaction(reader_.environment,
                         {.on_success = {protocol::RangeOperation{protocol::kAggregateSettingsKey}}})
      .then(write_block)
      .then(std::bind_front(make_block, first_ms, last_ms));
}

Future<AggregatePage> BlockStore::append_block(AggregatePage page, const AggregateBlock& block) {
  *page.add_blocks() = block;
  if (page.blocks_size() < kBlocksPerPage) return Future(std::move(page));
  SnapshotId expiry_id = page.earlier_page().snapshot_id();
  for (const AggregateBlock& listed : page.blocks()) expiry_id = std::max(expiry_id, listed.index().snapshot_id());
  return write_record(protocol::encode_record(page), expiry_id).then([](const BlobReference& full_page) {
    AggregatePage empty_page;
    *empty_page.mutable_earlier_page() = full_page;
    return empty_page;
  });
}

Future<std::monostate> BlockStore::write_buckets(std::function<std::vector<Row>()> list_rows, const SharedIndex& index,
                                                 SnapshotId expiry_id) {
  const auto encode_buckets = [list_rows = std::move(list_rows), index, expiry_id, stores = select_random_stores()] {
    std::vector<std::vector<Row>> buckets(index->buckets_size());
    for (const Row& row : list_rows()) buckets[get_bucket(row.element_id, buckets.size())].push_back(row);
    std::vector<Blob> blobs;
    for (int bucket = 0; bucket < index->buckets_size(); ++bucket) {
      if (buckets[bucket].empty()) continue;
      normalize_rows(buckets[bucket]);
      blobs.push_back(protocol::make_blob(encode_bucket(buckets[bucket]), expiry_id, stores));
      *index->mutable_buckets(bucket)->mutable_rows() = blobs.back().reference();
    }
    return blobs;
  };
  return reader_.bulk_tasks.run_task(encode_buckets).then(std::bind_front(&BlockStore::write_blobs, this));
}

Future<BlobReference> BlockStore::write_record(std::string content, SnapshotId expiry_id) {
  const Blob blob = protocol::make_blob(std::move(content), expiry_id, select_random_stores());
  return write_blobs({blob}).then([reference = blob.reference()](std::monostate) { return reference; });
}

Future<std::monostate> BlockStore::write_blobs(std::vector<Blob> blobs) {
  if (blobs.empty()) return Future(std::monostate());
  for (Blob& blob : blobs) blob.set_may_use_reserve(true);
  const Future<bool> written;
  reader_.blobs.put_blobs(std::move(blobs), protocol::kBackgroundTransferTimeout,
                          [written](bool is_durable) { written.set_result(is_durable); });
  return written.then([](bool is_durable) {
    if (!is_durable) throw protocol::UnavailableError("no majority of the stores has saved the aggregates");
    return std::monostate();
  });
}

std::vector<std::string> BlockStore::select_random_stores() const {
  const auto key = static_cast<std::int64_t>(reader_.environment.generate_random_number() >> 1U);
  return protocol::select_stores(reader_.cluster.get_store_pool(), key);
}

Future<Blocks> BlockStore::list_blocks(const AggregatePage& page, const RowFilter& filter,
                                       const Losses& accepted_losses, Blocks blocks) {
  std::ranges::copy_if(page.blocks(), std::back_inserter(blocks), [&](const AggregateBlock& block) {
    return block.last_start_ms() >= filter.first_start_ms && block.first_start_ms() <= filter.last_start_ms &&
           !has_expired(block.index());
  });
  if (!page.has_earlier_page() || has_expired(page.earlier_page()) ||
      (!page.blocks().empty() && page.blocks(0).last_start_ms() < filter.first_start_ms)) {
    return Future(std::move(blocks));
  }
  const auto decode_page = [reference = page.earlier_page()](const BlobContents& contents) {
    return protocol::decode_record<AggregatePage>(require_content(contents, 0, reference));
  };
  const auto decode_present_page = [decode_page](const BlobContents& contents) {
    return contents[0] ? decode_page(contents) : AggregatePage();
  };
  return (find_loss(accepted_losses, 0, 0) == nullptr
              ? read_and_decode_blobs(reader_.blobs, reader_.bulk_tasks, {page.earlier_page()}, decode_page)
              : read_unless_absent(reader_, {page.earlier_page()}).then(decode_present_page))
      .then([=, this](const AggregatePage& earlier) { return list_blocks(earlier, filter, accepted_losses, blocks); });
}

Future<BlockStore::References> BlockStore::list_all_buckets(const Blocks& blocks, const std::set<Index>& buckets) {
  std::vector<BlobReference> indices(blocks.size());
  std::ranges::transform(blocks, indices.begin(), &AggregateBlock::index);
  const auto decode_indices = [indices, buckets](const BlobContents& contents) {
    const auto references = std::make_shared<std::vector<BlobReference>>();
    for (std::size_t block = 0; block < contents.size(); ++block) {
      const auto index = protocol::decode_record<AggregateIndex>(require_content(contents, block, indices[block]));
      std::ranges::move(select_buckets(index, buckets), std::back_inserter(*references));
    }
    return References(references);
  };
  return read_and_decode_blobs(reader_.blobs, reader_.bulk_tasks, indices, decode_indices);
}

Future<BlockStore::BlockCheck> BlockStore::check_block(const AggregateBlock& block, const std::set<Index>& buckets) {
  const Future<BlobContents> index_contents;
  reader_.blobs.get_blobs(
      {block.index()}, protocol::kBackgroundTransferTimeout,
      [index_contents](BlobContents contents) { index_contents.set_result(std::move(contents)); },
      protocol::ReadPurpose::kCopy);
  return index_contents.then([this, buckets](const BlobContents& index) {
    if (!index[0]) return Future(BlockCheck());
    const auto references = select_buckets(protocol::decode_record<AggregateIndex>(*index[0]), buckets);
    if (references.empty()) return Future(BlockCheck{.is_complete = true});
    const Future<BlockCheck> result;
    const auto list_readable = [references, result](const BlobContents& contents) {
      BlockCheck check;
      for (std::size_t bucket = 0; bucket < references.size(); ++bucket) {
        if (contents[bucket]) check.readable_buckets.push_back(references[bucket]);
      }
      check.is_complete = check.readable_buckets.size() == references.size();
      result.set_result(std::move(check));
    };
    reader_.blobs.check_blobs(references, protocol::kBackgroundTransferTimeout, list_readable);
    return Future(result);
  });
}

Future<BlockStore::References> BlockStore::list_buckets(const Blocks& blocks, const std::set<Index>& buckets,
                                                        const Losses& accepted_losses) {
  Blocks required_blocks;
  std::vector<Future<std::vector<BlobReference>>> checks;
  for (const AggregateBlock& block : blocks) {
    if (find_loss(accepted_losses, block.first_start_ms(), block.last_start_ms()) == nullptr) {
      required_blocks.push_back(block);
    } else {
      checks.push_back(list_present_buckets(reader_, block, buckets));
    }
  }
  return list_all_buckets(required_blocks, buckets).then([checks](const References& required) {
    return join_futures(checks).then([required](const std::vector<std::vector<BlobReference>>& results) {
      if (results.empty()) return required;
      const auto references = std::make_shared<std::vector<BlobReference>>(*required);
      std::ranges::copy(results | std::views::join, std::back_inserter(*references));
      return References(references);
    });
  });
}

Future<SharedRows> BlockStore::read_rows(const Blocks& blocks, const BlockQuery& query) {
  if (blocks.empty()) return Future(std::make_shared<std::vector<Row>>());
  return list_buckets(blocks, query.buckets, query.accepted_losses).then([this, query](const References& references) {
    return read_buckets(references, 0, query, std::make_shared<std::vector<Row>>());
  });
}

Future<SharedRows> BlockStore::read_buckets(const References& references, std::size_t offset, const BlockQuery& query,
                                            const SharedRows& rows) {
  if (rows->size() > query.row_limit) {
    throw InputError("the response would have over {} rows; select a shorter range, fewer buses or a part",
                     query.row_limit);
  }
  if (offset == references->size()) return Future(rows);
  const std::span batch =
      std::span(*references).subspan(offset, std::min(kBucketsPerRead, references->size() - offset));
  std::optional<protocol::ElementFilter> element_filter;
  if (query.element_id) {
    element_filter.emplace().add_field_numbers(protocol::AggregateBucket::kSeriesFieldNumber);
    element_filter->set_element_id(*query.element_id);
  }
  const auto decode_buckets = [references, offset, query, rows](const BlobContents& contents) {
    for (std::size_t index = 0; index < contents.size() && rows->size() <= query.row_limit; ++index) {
      decode_bucket(require_content(contents, index, (*references)[offset + index]), query.filter, *rows);
    }
    return offset + contents.size();
  };
  return read_and_decode_blobs(reader_.blobs, reader_.bulk_tasks, {batch.begin(), batch.end()}, decode_buckets,
                               element_filter)
      .then([=, this](std::size_t next_offset) { return read_buckets(references, next_offset, query, rows); });
}

}  // namespace gridse::aggregates
