#pragma once

// Reads blobs of one type in batches, decodes them off the main thread, and caches them by digest.

#include <fmt/format.h>

#include "common/digest.h"
#include "common/input_error.h"
#include "protocol/reader/future_cache.h"
#include "protocol/reader/task_queue.h"
#include "protocol/scheduling.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {

template <typename Value>
class BlobLoader {
 public:
  using Pointer = std::shared_ptr<const Value>;
  using Decoder = Value (*)(std::string_view content);

  // `capacity_bytes` limits the stored size of the cached blobs.
  BlobLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, Decoder decoder, std::size_t capacity_bytes)
      : blobs_(blobs),
        tasks_(tasks),
        decoder_(decoder),
        cache_(environment, capacity_bytes),
        misses_(environment, Duration(0), [this](const std::vector<Miss>& misses) { read_blobs(misses); }) {}

  // Fails with UnavailableError if no store returns the blob.
  Future<Pointer> load_blob(const BlobReference& reference) {
    return cache_.find_or_load(reference.digest(), [&] {
      Future<SizedValue<Pointer>> future;
      misses_.add_item({reference, future});
      return future;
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
  static constexpr Duration kReadTimeout{3000};

  struct Miss {
    BlobReference reference;
    Future<SizedValue<Pointer>> future;
  };
  using Contents = std::vector<std::optional<std::string>>;
  using Batch = std::vector<SizedValue<Pointer>>;

  void read_blobs(const std::vector<Miss>& misses) {
    std::vector<BlobReference> references(misses.size());
    std::ranges::transform(misses, references.begin(), &Miss::reference);
    blobs_.get_blobs(std::move(references), kReadTimeout, [this, misses](Contents contents) {
      const Future<Batch> batch = tasks_.run_task(
          [decoder = decoder_, contents = std::move(contents)] { return decode_blobs(decoder, contents); });
      for (std::size_t index = 0; index < misses.size(); ++index) {
        misses[index].future.set_result(batch.then([index, reference = misses[index].reference](const Batch& values) {
          if (!values[index].value) {
            throw UnavailableError(fmt::format("none of the stores {} returned blob {}",
                                               fmt::join(reference.stores(), ", "), encode_hex(reference.digest())));
          }
          return values[index];
        }));
      }
    });
  }

  static Batch decode_blobs(Decoder decoder, const Contents& contents) try {
    Batch values(contents.size());
    for (std::size_t index = 0; index < contents.size(); ++index) {
      if (const std::optional<std::string>& content = contents[index]) {
        values[index] = {std::make_shared<const Value>(decoder(*content)), content->size()};
      }
    }
    return values;
  } catch (const InputError& error) {
    // Not the reader's input, so not an InputError.
    throw std::runtime_error(fmt::format("cannot decode a stored blob: {}", error.what()));
  }

  BlobClient& blobs_;
  TaskQueue& tasks_;
  Decoder decoder_;
  FutureCache<Pointer> cache_;
  Batcher<Miss> misses_;
};

}  // namespace gridse::protocol
