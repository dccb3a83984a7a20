#pragma once

// Writes and reads replicated, content-addressed blobs. A role owns one BlobClient and passes it every message that it
// receives. Each callback runs exactly once, never inside the call that registered it.

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "blob_store/segment_summary.h"
#include "blob_store/store_channel.h"
#include "cluster/environment.h"

namespace gridse::protocol {

// Computes the digest of `content`. Thread-safe, so a compute task can call it.
Blob make_blob(std::string content, std::int64_t snapshot_id, const std::vector<std::string>& stores);

// The longest time for which a store postpones a background read. A snapshot's writes normally take less.
inline constexpr Duration kBackgroundReadDelayLimit{700};

enum class ReadPurpose : std::uint8_t {
  kDefault,
  // For a repair or a backup. Runs in the background, and skips a blob that all of its stores report as absent.
  kCopy,
  // Skips a blob that a majority of its stores report as absent, once the others have had about 400 ms to return it.
  // For an acknowledged blob that takes a lost disk, a missed write and a failed store together. The coordinators are
  // asked to replace it.
  kRecomputable,
};

enum class HintUse : std::uint8_t { kAllowed, kForbidden };

class BlobClient {
 public:
  using StatusCallback = std::function<void(std::map<std::string, StoreStatus>)>;
  // After `durable == false`, any of the blobs may still have been stored.
  using PutCallback = std::function<void(bool durable)>;
  // One entry per reference, in order. std::nullopt means that no store returned the blob before the timeout; it
  // does not mean that the blob does not exist.
  using GetCallback = std::function<void(std::vector<std::optional<std::string>> contents)>;

  explicit BlobClient(Environment& environment) : channel_(environment) {}

  // Sends each blob to all of its stores, one message per store, with retries. Succeeds as soon as every blob is
  // fsynced on a write quorum of its stores (separation.h), and each other copy of a permanent blob is fsynced too or
  // is in etcd (handoff.h), if `hints` allows that. Fails after `timeout`.
  void put_blobs(std::vector<Blob> blobs, Duration timeout, PutCallback callback, HintUse hints = HintUse::kAllowed);
  // The same for expiring blobs, of which none waits for another's stores. `on_durable` receives the index of each at
  // most once.
  void put_independent_blobs(std::vector<Blob> blobs, Duration timeout, std::function<void(std::size_t)> on_durable);

  // Writes the blobs only to `store`, or to all of their current stores once it is drained.
  void put_copies(const std::string& store, std::vector<Blob> blobs, Duration timeout, PutCallback callback);

  // Requests each blob from one of its stores, and from the next if that store is slow, lacks the blob or returns
  // content with a wrong digest. Retries until all blobs have arrived or `timeout` has passed. A read of
  // several megabytes of permanent blobs, as by a starting node, continues in the background.
  void get_blobs(std::vector<BlobReference> references, Duration timeout, GetCallback callback,
                 ReadPurpose purpose = ReadPurpose::kDefault);
  // The same for the parts of the blobs that pass `filter`. Only the stores check the digests.
  void get_filtered_blobs(std::vector<BlobReference> references, ElementFilter filter, Duration timeout,
                          GetCallback callback);
  // Like a read for ReadPurpose::kCopy, but each content that a store has intact is empty.
  void check_blobs(std::vector<BlobReference> references, Duration timeout, GetCallback callback);

  // Receives the status of each of `stores` that answered within `timeout`, by name.
  void get_store_statuses(const std::vector<std::string>& stores, Duration timeout, StatusCallback callback);

  // Keeps `content` for a few more calls of this function, during which a read of only such blobs asks no store.
  void cache_blob(std::string content);
  // Returns nullptr unless the blob is cached.
  [[nodiscard]] const std::string* find_cached_blob(const BlobReference& reference) const;

  // Caches the root blob of a RecordNotice, and ignores every other message that is not a reply to this client.
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  StoreChannel channel_;
  std::deque<Blob> cached_blobs_;
};

}  // namespace gridse::protocol
