#include "protocol/coordinator/blob_upload.h"

#include "protocol/scheduling.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kBatchBytes = std::size_t{8} << 20;
constexpr int kMaxPendingBatchCount = 6;
constexpr Duration kBatchTimeout{30'000};

struct Upload : std::enable_shared_from_this<Upload> {
  Upload(Environment& environment, BlobClient& client) : environment(environment), client(client) {}

  void advance_upload() {
    const bool has_ended = is_source_exhausted || has_failed;
    if (!is_computing && !has_ended && pending_batch_count < kMaxPendingBatchCount) {
      is_computing = true;
      run_task(environment, std::bind_front(&Upload::compute_batch, shared_from_this()),
               std::bind_front(&Upload::put_batch, shared_from_this()));
    } else if (!is_computing && has_ended && pending_batch_count == 0) {
      callback(has_failed ? std::nullopt : last_reference);
    }
  }

  [[nodiscard]] std::vector<Blob> compute_batch() const {
    std::vector<Blob> batch;
    for (std::size_t byte_count = 0; byte_count < kBatchBytes;) {
      std::vector<Blob> blobs = source();
      if (blobs.empty()) {
        break;
      }
      for (Blob& blob : blobs) {
        byte_count += batch.emplace_back(std::move(blob)).content().size();
      }
    }
    return batch;
  }

  void put_batch(std::vector<Blob> batch) {
    is_computing = false;
    is_source_exhausted = batch.empty();
    if (!is_source_exhausted) {
      last_reference = batch.back().reference();
      ++pending_batch_count;
      client.put_blobs(std::move(batch), kBatchTimeout, [self = shared_from_this()](bool is_durable) {
        --self->pending_batch_count;
        self->has_failed |= !is_durable;
        self->advance_upload();
      });
    }
    advance_upload();
  }

  Environment& environment;
  BlobClient& client;
  BlobSource source;
  std::function<void(const std::optional<BlobReference>&)> callback;
  std::optional<BlobReference> last_reference;
  int pending_batch_count = 0;
  bool is_computing = false;
  bool is_source_exhausted = false;
  bool has_failed = false;
};

}  // namespace

void upload_blobs(Environment& environment, BlobClient& client, BlobSource source,
                  std::function<void(const std::optional<BlobReference>&)> callback) {
  const auto upload = std::make_shared<Upload>(environment, client);
  upload->source = std::move(source);
  upload->callback = std::move(callback);
  upload->advance_upload();
}

}  // namespace gridse::protocol
