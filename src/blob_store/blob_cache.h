#pragma once

// Decoded blobs by digest. A miss starts a load, and the owner looks the blob up again when notified.

#include <map>
#include <memory>
#include <set>

#include "blob_store/blob_client.h"
#include "cluster/scheduling.h"
#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::protocol {

template <typename Value>
class BlobCache {
 public:
  using Pointer = std::shared_ptr<const Value>;
  // Runs on a compute thread.
  using Decoder = std::function<Pointer(const std::string& content)>;

  // `on_load` runs after each load, whether it succeeded or failed. Expiring blobs count as recomputable, and
  // permanent ones are read with `permanent_purpose`.
  BlobCache(Environment& environment, BlobClient& blobs, Decoder decoder, Callback on_load,
            ReadPurpose permanent_purpose = ReadPurpose::kDefault)
      : environment_(environment),
        scope_(environment),
        blobs_(blobs),
        decoder_(std::move(decoder)),
        on_load_(std::move(on_load)),
        permanent_purpose_(permanent_purpose),
        misses_(environment, Duration(0), [this](const auto& references) { load_blobs(references); }) {}

  // Returns nullptr while the blob is loading.
  Pointer find_or_load(const BlobReference& reference) {
    Entry& entry = entries_[reference.digest()];
    entry.last_use_time = environment_.get_monotonic_time();
    if (!entry.value && entry.loading_snapshot_ids.insert(reference.snapshot_id()).second) {
      misses_.add_item(reference);
    }
    return entry.value;
  }

  // Keeps every value that is still referenced.
  void evict_idle_entries() {
    const Duration oldest_use_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
    std::erase_if(entries_, [oldest_use_time](const auto& entry) {
      return entry.second.value.use_count() == 1 && entry.second.last_use_time < oldest_use_time;
    });
  }

 private:
  struct Entry {
    Pointer value;
    Duration last_use_time{};
    // A digest may be stored under several snapshot IDs, of which only some are available.
    std::set<std::int64_t> loading_snapshot_ids;
  };

  void load_blobs(const std::vector<BlobReference>& references) {
    std::map<ReadPurpose, std::vector<BlobReference>> batches;
    for (const BlobReference& reference : references) {
      const bool is_permanent = reference.snapshot_id() == kPermanentSnapshotId;
      batches[is_permanent ? permanent_purpose_ : ReadPurpose::kRecomputable].push_back(reference);
    }
    for (const auto& [purpose, batch] : batches) {
      blobs_.get_blobs(batch, kModelTransferTimeout,
                       scope_.guard_callback(std::bind_front(&BlobCache::decode_batch, this, batch)), purpose);
    }
  }

  void decode_batch(const std::vector<BlobReference>& references, std::vector<std::optional<std::string>> contents) {
    for (std::size_t index = 0; index < references.size(); ++index) {
      decode_blob(references[index], std::move(contents[index]));
    }
  }

  void decode_blob(const BlobReference& reference, std::optional<std::string> content) {
    if (!content) {
      Entry& entry = entries_[reference.digest()];
      entry.loading_snapshot_ids.erase(reference.snapshot_id());
      if (!entry.value && entry.loading_snapshot_ids.empty()) {
        entries_.erase(reference.digest());
      }
      on_load_();
      return;
    }
    scope_.run_task([decoder = decoder_, content = std::move(*content)] { return decoder(content); },
                    [this, digest = reference.digest()](Pointer value) {
                      if (Entry& entry = entries_[digest]; !entry.value) {
                        entry = {std::move(value), environment_.get_monotonic_time()};
                      }
                      on_load_();
                    });
  }

  Environment& environment_;
  CancellationScope scope_;
  BlobClient& blobs_;
  Decoder decoder_;
  Callback on_load_;
  ReadPurpose permanent_purpose_;
  Batcher<BlobReference> misses_;
  std::map<Digest, Entry> entries_;
};

}  // namespace gridse::protocol
