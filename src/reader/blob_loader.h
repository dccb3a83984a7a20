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

// Returns decode(contents), which runs as one of `tasks`. A blob that no store returned has no content.
template <typename Decode, typename Result = std::invoke_result_t<Decode, const BlobContents&>>
Future<Result> read_and_decode_blobs(BlobClient& blobs, TaskQueue& tasks, std::vector<BlobReference> references,
                                     const Decode& decode, const std::optional<ElementFilter>& filter = std::nullopt,
                                     ReadPurpose purpose = ReadPurpose::kDefault) {
  Future<Result> result;
  const auto decode_contents = [&tasks, result, decode](BlobContents contents) {
    result.set_result(tasks.run_task([decode, contents = std::move(contents)] {
      try {
        return decode(contents);
      } catch (const InputError& error) {
        // Not the reader's input, so not an InputError.
        throw std::runtime_error(fmt::format("cannot decode a stored blob: {}", error.what()));
      }
    }));
  };
  if (filter) {
    blobs.get_filtered_blobs(std::move(references), *filter, kForegroundTransferTimeout, decode_contents);
  } else {
    blobs.get_blobs(std::move(references), kForegroundTransferTimeout, decode_contents, purpose);
  }
  return result;
}

[[noreturn]] inline void throw_missing_blob(const BlobReference& reference) {
  throw UnavailableError(fmt::format("none of the stores {} returned blob {}", fmt::join(reference.stores(), ", "),
                                     encode_hex(reference.digest())));
}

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
        misses_(environment, Duration(0), [this](const std::vector<Miss>& misses) { read_blobs(misses); }) {}

  void set_capacity(std::size_t capacity_bytes) { cache_.set_capacity(capacity_bytes); }

  // Fails with UnavailableError if no store returns the blob.
  Future<Pointer> load_blob(const BlobReference& reference) {
    // A digest may be stored under several snapshot IDs, of which only some are available.
    const Digest& digest = reference.digest();
    const auto pending = pending_snapshot_ids_.find(digest);
    const bool has_other_address = pending != pending_snapshot_ids_.end() && pending->second != reference.snapshot_id();
    return cache_.find_or_load(has_other_address ? digest + std::to_string(reference.snapshot_id()) : digest, [&] {
      Future<SizedValue<Pointer>> future;
      if (pending_snapshot_ids_.try_emplace(digest, reference.snapshot_id()).second) {
        future.on_ready([this, digest](const auto&) { pending_snapshot_ids_.erase(digest); });
      }
      misses_.add_item({reference, future});
      return future;
    });
  }

  // Caches blobs ahead of their reads. The keys are computed here, so wrong content cannot answer a read.
  void cache_blobs(BlobContents contents) {
    const auto decode_contents = [decoder = decoder_](const BlobContents& blobs) {
      std::vector<Digest> digests(blobs.size());
      std::ranges::transform(blobs, digests.begin(), [](const auto& content) { return compute_digest(*content); });
      return std::pair(std::move(digests), decode_blobs(decoder, blobs));
    };
    tasks_.run_task(std::bind_front(decode_contents, std::move(contents)))
        .on_ready([this](const Future<std::pair<std::vector<Digest>, Batch>>& decoded) {
          if (decoded.get_error()) {
            return;
          }
          const auto& [digests, values] = decoded.get_value();
          for (std::size_t index = 0; index < digests.size(); ++index) {
            cache_.find_or_load(digests[index], [&value = values[index]] { return Future(value); });
          }
        });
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
  // Of the loads whose cache key is the digest alone.
  std::unordered_map<Digest, std::int64_t> pending_snapshot_ids_;
  Batcher<Miss> misses_;
};

}  // namespace gridse::protocol
