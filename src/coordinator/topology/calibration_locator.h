#pragma once

// Stores a copy of a CalibrationIndex whose entries have the areas of another model. It reads every proposal once, so
// that no worker has to (journal/bugs/calibration-of-all-areas.md).

#include "coordinator/coordinator_context.h"
#include "records/model/model_parts.h"

namespace gridse::protocol {

class CalibrationLocator {
 public:
  struct Request {
    BlobReference index;
    TopologyVersion model_version = 0;
    Model model;
    std::shared_ptr<const Directory> directory;
  };

  explicit CalibrationLocator(CoordinatorContext& context) : context_(context), scope_(context.environment) {}

  // Returns the durable result of store_index. That is `request.index` itself if its entries have the areas already, or
  // if a transfer has failed: the selection of proposals is correct without them.
  [[nodiscard]] std::optional<BlobReference> find_index(const Request& request) const;
  // No other call may be in flight. It discards the results for other models.
  void store_index(Request request, Callback on_finished);

 private:
  void read_sources(const ModelContents& index_contents);
  void write_index(std::string content);
  // Finishes with `request_.index` if a blob is unavailable.
  void read_blobs(std::vector<BlobReference> references, std::function<void(ModelContents)> callback);
  void finish_request(const BlobReference& index);
  [[nodiscard]] bool has_same_model(const Request& request) const;

  CoordinatorContext& context_;
  CancellationScope scope_;
  // The last one.
  Request request_;
  Callback on_finished_;
  // By the digest of Request::index, for the model of `request_`.
  std::map<Digest, BlobReference> indices_;
};

}  // namespace gridse::protocol
