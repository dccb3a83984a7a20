#pragma once

// Decoded blobs by digest. A miss starts a load, and the owner looks the blob up again when notified.

#include <map>
#include <memory>

#include "common/digest.h"
#include "protocol/scheduling.h"
#include "protocol/store/blob_client.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {

template <typename Value>
class BlobCache {
 public:
  using Pointer = std::shared_ptr<const Value>;
  // Runs on a compute thread.
  using Decoder = std::function<Pointer(const std::string& content)>;

  // `on_load` runs after each load, whether it succeeded or timed out.
  BlobCache(Environment& environment, BlobClient& blobs, Decoder decoder, Callback on_load)
      : environment_(environment),
        scope_(environment),
        blobs_(blobs),
        decoder_(std::move(decoder)),
        on_load_(std::move(on_load)),
        misses_(environment, Duration(0), [this](const auto& references) { load_blobs(references); }) {}

  // Returns nullptr while the blob is loading.
  Pointer find_or_load(const BlobReference& reference) {
    const auto [entry, is_miss] = entries_.try_emplace(reference.digest());
    entry->second.last_use_time = environment_.get_monotonic_time();
    if (is_miss) {
      misses_.add_item(reference);
    }
    return entry->second.value;
  }

  // Keeps every value that is still referenced.
  void evict_idle_entries() {
    const Duration oldest_use_time = environment_.get_monotonic_time() - kIdleTimeout;
    std::erase_if(entries_, [oldest_use_time](const auto& entry) {
      return entry.second.value.use_count() == 1 && entry.second.last_use_time < oldest_use_time;
    });
  }

 private:
  static constexpr Duration kIdleTimeout{10'000};

  struct Entry {
    Pointer value;
    Duration last_use_time{};
  };

  void load_blobs(const std::vector<BlobReference>& references) {
    blobs_.get_blobs(references, kModelTransferTimeout,
                     scope_.guard_callback([this, references](std::vector<std::optional<std::string>> contents) {
                       for (std::size_t index = 0; index < references.size(); ++index) {
                         decode_blob(references[index].digest(), std::move(contents[index]));
                       }
                     }));
  }

  void decode_blob(const Digest& digest, std::optional<std::string> content) {
    if (!content) {
      entries_.erase(digest);
      on_load_();
      return;
    }
    scope_.run_task([decoder = decoder_, content = std::move(*content)] { return decoder(content); },
                    [this, digest](Pointer value) {
                      entries_.at(digest) = {std::move(value), environment_.get_monotonic_time()};
                      on_load_();
                    });
  }

  Environment& environment_;
  CancellationScope scope_;
  BlobClient& blobs_;
  Decoder decoder_;
  Callback on_load_;
  Batcher<BlobReference> misses_;
  std::map<Digest, Entry> entries_;
};

}  // namespace gridse::protocol
