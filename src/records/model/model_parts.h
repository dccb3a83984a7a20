#pragma once

// Reads what planning needs of a compiled model: its ElementTable, and one part of its PlanningModel per area. Releases
// up to 0.3.0 stored the PlanningModel undivided, so theirs is divided here.

#include "blob_store/blob_client.h"
#include "cluster/scheduling.h"
#include "common/digest.h"
#include "grid/planning/element_table.h"
#include "grid/planning/plan_expander.h"

namespace gridse::protocol {

using ModelContents = std::map<Digest, std::string>;

// The uncompressed size of each chunk of a model's file, table or part, except the last.
inline constexpr std::size_t kModelChunkBytes = std::size_t{4} << 20;

std::vector<std::string> compress_chunks(std::string_view content, unsigned thread_count = 1);
std::string join_chunks(std::span<const std::string> chunks);

// Returns the area of each substation, by its ID.
std::map<Id, Index> map_substation_areas(const Directory& directory);

inline bool is_divided(const Directory& directory) { return !directory.areas(0).planner_chunks().empty(); }
// Otherwise the parts need nothing of the Model, whose size grows with the network.
inline bool needs_model_record(const Directory& directory) {
  return !is_divided(directory) || directory.areas_size() == 1;
}

// Both return the blobs that the method of ModelParts with the same noun reads.
std::vector<BlobReference> list_element_blobs(const Model& model);
std::vector<BlobReference> list_part_blobs(const Model& model, const Directory& directory,
                                           std::span<const Index> areas);
// Those of the elements and of all parts.
std::vector<BlobReference> list_planner_blobs(const Model& model, const Directory& directory);

// Passes std::nullopt if a blob is unavailable.
void read_model_blobs(BlobClient& blobs, const CancellationScope& scope, std::vector<BlobReference> references,
                      std::function<void(std::optional<ModelContents>)> callback, ModelContents contents = {});

// Construction and decoding are slow, and throw InputError for a malformed blob. The methods are thread-safe.
class ModelParts {
 public:
  // For decode_part, `model` may be empty unless needs_model_record.
  ModelParts(Model model, std::shared_ptr<const Directory> directory, ModelContents contents);
  // `model_blobs` are those of make_model_blobs.
  static ModelParts from_blobs(std::span<const Blob> model_blobs);

  [[nodiscard]] const Model& get_model() const { return model_; }
  [[nodiscard]] const std::shared_ptr<const Directory>& get_directory() const { return directory_; }
  [[nodiscard]] std::shared_ptr<const grid::ElementTable> decode_elements() const;
  [[nodiscard]] grid::PlanningModel decode_part(Index area) const;
  // Returns nullptr unless the model is per phase. It reads the blobs of the parts.
  [[nodiscard]] std::unique_ptr<grid::PlanExpander> make_expander() const;

 private:
  [[nodiscard]] std::string join_blobs(const google::protobuf::RepeatedPtrField<BlobReference>& chunks) const;

  Model model_;
  std::shared_ptr<const Directory> directory_;
  ModelContents contents_;
  // Only of a model that was stored undivided.
  std::shared_ptr<const grid::ElementTable> elements_;
  std::vector<grid::PlanningModel> parts_;
};

}  // namespace gridse::protocol
