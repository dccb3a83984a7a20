#pragma once

// Reads blobs of one type in batches, decodes them off the main thread, and caches them by digest.

#include <fmt/format.h>

#include "blob_store/blob_client.h"
#include "cluster/scheduling.h"
#include "cluster/timeouts.h"
#include "common/digest.h"
#include "common/input_error.h"
#include "reader/future_cache.h"
#include "reader/task_queue.h"

namespace gridse::protocol {

using BlobContents = std::vector<std::optional<std::string>>;

enum class DecodingTime : std::uint8_t { kNow, kAtFirstRead };

auto call_decoder(const auto& decode) try { return decode(); } catch (const InputError& error) {
  // Not the reader's input, so not an InputError.
  throw std::runtime_error(fmt::format("cannot decode a stored blob: {}", error.what()));
}

// Returns decode(contents), which runs as one of `tasks`. A blob that no store returned has no content.
template <typename Decode, typename Result = std::invoke_result_t<Decode, const BlobContents&>>
Future<Result> read_and_decode_blobs(BlobClient& blobs, TaskQueue& tasks, std::vector<BlobReference> references,
                                     const Decode& decode, const std::optional<ElementFilter>& filter = std::nullopt,
                                     ReadPurpose purpose = ReadPurpose::kDefault) {
  Future<Result> result;
  const auto decode_contents = [&tasks, result, decode](BlobContents contents) {
    result.set_result(tasks.run_task(
        [decode, contents = std::move(contents)] { return call_decoder([&] { return decode(contents); }); }));
  };
  if (filter) {
    blobs.get_filtered_blobs(std::move(references), *filter, kForegroundTransferTimeout, decode_contents);
  } else {
    blobs.get_blobs(std::move(references), kForegroundTransferTimeout, decode_contents, purpose);
  }
  return result;
}

// No store has returned the blob in time, which does not show that it is lost.
class MissingBlobError : public UnavailableError {
 public:
  explicit MissingBlobError(const BlobReference& reference)
      : UnavailableError(fmt::format("none of the stores {} returned blob {}", fmt::join(reference.stores(), ", "),
                                     encode_hex(reference.digest()))),
        reference_(std::make_shared<const BlobReference>(reference)) {}

  [[nodiscard]] const BlobReference& get_reference() const { return *reference_; }

 private:
  std::shared_ptr<const BlobReference> reference_;
};

[[noreturn]] inline void throw_missing_blob(const BlobReference& reference) { throw MissingBlobError(reference); }

template <typename Value>
class BlobLoader {
 public:
  using Pointer = std::shared_ptr<const Value>;
  using Decoder = Value (*)(std::string_view content);

  // `capacity_bytes` limits the stored size of the cached blobs.
  BlobLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, Decoder decoder, std::size_t capacity_bytes,
             ReadPurpose purpose = ReadPurpose::kDefault)
      : blobs_(blobs),
        tasks_(tasks),
        decoder_(decoder),
        purpose_(purpose),
        cache_(environment, capacity_bytes),
        copies_(environment, capacity_bytes),
        misses_(environment, Duration(0), [this](const std::vector<Miss>& misses) { read_blobs(misses); }),
        undecoded_copies_(environment, Duration(0),
                          [this](const std::vector<Copy>& copies) { decode_copies(copies); }) {}

  void set_capacity(std::size_t capacity_bytes) {
    cache_.set_capacity(capacity_bytes);
    copies_.set_capacity(capacity_bytes);
  }
  void set_idle_timeout(Duration timeout) {
    cache_.set_idle_timeout(timeout);
    copies_.set_idle_timeout(timeout);
  }

  // Fails with UnavailableError if no store returns the blob.
  Future<Pointer> load_blob(const BlobReference& reference) {
    // A digest may be stored under several snapshot IDs, of which only some are available.
    const Digest& digest = reference.digest();
    const auto pending = pending_snapshot_ids_.find(digest);
    const bool has_other_address = pending != pending_snapshot_ids_.end() && pending->second != reference.snapshot_id();
    return cache_.find_or_load(has_other_address ? digest + std::to_string(reference.snapshot_id()) : digest, [&] {
      if (std::optional<Content> copy = copies_.take_value(digest)) {
        return decode_copy(std::move(*copy));
      }
      Future<SizedValue<Pointer>> future;
      if (pending_snapshot_ids_.try_emplace(digest, reference.snapshot_id()).second) {
        future.on_ready([this, digest](const auto&) { pending_snapshot_ids_.erase(digest); });
      }
      misses_.add_item({reference, future});
      return future;
    });
  }

  // Caches a blob ahead of its reads. The key is computed here, so wrong content cannot answer a read.
  void cache_blob(std::string content, DecodingTime decoding_time) {
    const Digest digest = compute_digest(content);
    const auto copy = std::make_shared<const std::string>(std::move(content));
    if (decoding_time == DecodingTime::kNow) {
      cache_.find_or_load(digest, [&] { return decode_copy(copy); });
    } else {
      copies_.find_or_load(digest, [&] { return Future(SizedValue<Content>{copy, copy->size()}); });
    }
  }

  // Returns `items` with `member` of each set to the blob that find_reference(item) points to, unless that is null.
  template <typename Item, typename Function>
  Future<std::vector<Item>> attach_blobs(std::vector<Item> items, Pointer Item::* member, Function find_reference) {
    std::vector<Future<Pointer>> blobs;
    for (const Item& item : items) {
      const BlobReference* reference = find_reference(item);
      blobs.push_back(reference != nullptr ? load_blob(*reference) : Future(item.*member));
    }
    return join_futures(blobs).then([items = std::move(items), member](const std::vector<Pointer>& values) mutable {
      for (std::size_t index = 0; index < values.size(); ++index) {
        items[index].*member = values[index];
      }
      return std::move(items);
    });
  }

 private:
  struct Miss {
    BlobReference reference;
    Future<SizedValue<Pointer>> future;
  };
  using Batch = std::vector<SizedValue<Pointer>>;
  using Content = std::shared_ptr<const std::string>;

  struct Copy {
    Content content;
    Future<SizedValue<Pointer>> future;
  };

  // Decoding this much takes about 20 times as long as starting a task.
  static constexpr std::size_t kCopyBytesPerTask = std::size_t{128} << 10;

  Future<SizedValue<Pointer>> decode_copy(Content content) {
    Future<SizedValue<Pointer>> future;
    undecoded_copies_.add_item({std::move(content), future});
    return future;
  }

  void decode_copies(const std::vector<Copy>& copies) {
    for (auto next = copies.begin(); next != copies.end();) {
      const auto first = next;
      std::vector<Content> contents;
      for (std::size_t byte_count = 0; next != copies.end() && byte_count < kCopyBytesPerTask; ++next) {
        byte_count += contents.emplace_back(next->content)->size();
      }
      const auto decode_contents = [decoder = decoder_, contents = std::move(contents)] {
        Batch values;
        for (const Content& content : contents) {
          values.push_back({std::make_shared<const Value>(decoder(*content)), content->size()});
        }
        return values;
      };
      const Future<Batch> batch = tasks_.run_task([decode_contents] { return call_decoder(decode_contents); });
      for (auto copy = first; copy != next; ++copy) {
        copy->future.set_result(batch.then([index = copy - first](const Batch& values) { return values[index]; }));
      }
    }
  }

  void read_blobs(const std::vector<Miss>& misses) {
    std::vector<BlobReference> references(misses.size());
    std::ranges::transform(misses, references.begin(), &Miss::reference);
    const Future<Batch> batch = read_and_decode_blobs(blobs_, tasks_, std::move(references),
                                                      std::bind_front(decode_blobs, decoder_), std::nullopt, purpose_);
    for (std::size_t index = 0; index < misses.size(); ++index) {
      misses[index].future.set_result(batch.then([index, reference = misses[index].reference](const Batch& values) {
        if (!values[index].value) {
          throw_missing_blob(reference);
        }
        return values[index];
      }));
    }
  }

  static Batch decode_blobs(Decoder decoder, const BlobContents& contents) {
    Batch values(contents.size());
    for (std::size_t index = 0; index < contents.size(); ++index) {
      if (const std::optional<std::string>& content = contents[index]) {
        values[index] = {std::make_shared<const Value>(decoder(*content)), content->size()};
      }
    }
    return values;
  }

  BlobClient& blobs_;
  TaskQueue& tasks_;
  Decoder decoder_;
  ReadPurpose purpose_;
  FutureCache<Pointer> cache_;
  // The contents that are decoded at their first read.
  FutureCache<Content> copies_;
  // Of the loads whose cache key is the digest alone.
  std::unordered_map<Digest, std::int64_t> pending_snapshot_ids_;
  Batcher<Miss> misses_;
  Batcher<Copy> undecoded_copies_;
};

}  // namespace gridse::protocol
