#include "records/model/model_parts.h"

#include <numeric>

#include "cluster/record_codec.h"
#include "cluster/timeouts.h"
#include "common/compression.h"
#include "common/parallel_for.h"
#include "conductors/conductor_plan.h"
#include "grid/network_json.h"
#include "grid/planning/model_division.h"

namespace gridse::protocol {
namespace {

// Bounds the bytes that a hedged read requests twice.
constexpr std::ptrdiff_t kBlobsPerRead = 16;

}  // namespace

std::vector<std::string> compress_chunks(std::string_view content, unsigned thread_count) {
  std::vector<std::string> chunks((content.size() + kModelChunkBytes - 1) / kModelChunkBytes);
  visit_in_parallel(chunks.size(), thread_count, [&](std::size_t index) {
    chunks[index] = compress_content(content.substr(index * kModelChunkBytes, kModelChunkBytes));
  });
  return chunks;
}

std::string join_chunks(std::span<const std::string> chunks) {
  std::string content;
  for (const std::string& chunk : chunks) {
    content += decompress_content(chunk);
  }
  return content;
}

std::map<Id, Index> map_substation_areas(const Directory& directory) {
  std::map<Id, Index> areas;
  for (int area = 0; area < directory.areas_size(); ++area) {
    for (const Id substation_id : directory.areas(area).substation_ids()) {
      areas.emplace(substation_id, area);
    }
  }
  return areas;
}

std::vector<BlobReference> list_element_blobs(const Model& model) {
  const auto& chunks = model.element_chunks().empty() ? model.planner_chunks() : model.element_chunks();
  return {chunks.begin(), chunks.end()};
}

std::vector<BlobReference> list_part_blobs(const Model& model, const Directory& directory,
                                           std::span<const Index> areas) {
  std::vector<BlobReference> references(model.planner_chunks().begin(), model.planner_chunks().end());
  if (model.is_three_phase()) {
    std::ranges::copy(model.network_chunks(), std::back_inserter(references));
  }
  for (const Index area : areas) {
    std::ranges::copy(directory.areas().at(static_cast<int>(area)).planner_chunks(), std::back_inserter(references));
  }
  return references;
}

std::vector<BlobReference> list_planner_blobs(const Model& model, const Directory& directory) {
  std::vector<Index> areas(directory.areas_size());
  std::iota(areas.begin(), areas.end(), 0U);
  std::vector<BlobReference> references = list_part_blobs(model, directory, areas);
  std::ranges::copy(model.element_chunks(), std::back_inserter(references));
  return references;
}

void read_model_blobs(BlobClient& blobs, const CancellationScope& scope, std::vector<BlobReference> references,
                      std::function<void(std::optional<ModelContents>)> callback, ModelContents contents) {
  if (references.empty()) {
    callback(std::move(contents));
    return;
  }
  const std::vector batch(references.end() - std::min(kBlobsPerRead, std::ssize(references)), references.end());
  references.resize(references.size() - batch.size());
  auto continue_reading = [&blobs, &scope, batch, references = std::move(references), callback = std::move(callback),
                           contents = std::move(contents)](std::vector<std::optional<std::string>> results) mutable {
    for (auto reference = batch.begin(); std::optional<std::string> & content : results) {
      if (!content) {
        callback(std::nullopt);
        return;
      }
      contents[reference++->digest()] = *std::move(content);
    }
    read_model_blobs(blobs, scope, std::move(references), std::move(callback), std::move(contents));
  };
  blobs.get_blobs(batch, kModelTransferTimeout, scope.guard_callback(std::move(continue_reading)));
}

ModelParts::ModelParts(Model model, std::shared_ptr<const Directory> directory, ModelContents contents)
    : model_(std::move(model)), directory_(std::move(directory)), contents_(std::move(contents)) {
  if (is_divided(*directory_)) {
    return;
  }
  grid::PlanningModel whole = grid::decode_planning_model([this, index = 0]() mutable {
    check_stored_index("planner chunk", index, model_.planner_chunks_size());
    return decompress_content(contents_.at(model_.planner_chunks(index++).digest()));
  });
  contents_.clear();
  whole.layout.assign_areas(map_substation_areas(*directory_));
  parts_.resize(directory_->areas_size());
  elements_ = std::make_shared<const grid::ElementTable>(grid::divide_model(
      whole, parts_.size(), 1, [this](Index area, grid::PlanningModel part) { parts_[area] = std::move(part); }));
}

ModelParts ModelParts::from_blobs(std::span<const Blob> model_blobs) {
  std::map<Digest, const std::string*> all_contents;
  for (const Blob& blob : model_blobs) {
    all_contents[blob.reference().digest()] = &blob.content();
  }
  const auto model = decode_record<Model>(model_blobs.back().content());
  const auto directory = decode_shared_record<Directory>(*all_contents.at(model.directory().digest()));
  ModelContents contents;
  for (const BlobReference& reference : list_planner_blobs(model, *directory)) {
    contents[reference.digest()] = *all_contents.at(reference.digest());
  }
  return {model, directory, std::move(contents)};
}

std::string ModelParts::join_blobs(const google::protobuf::RepeatedPtrField<BlobReference>& chunks) const {
  std::string content;
  content.reserve(chunks.size() > 1 ? chunks.size() * kModelChunkBytes : 0);
  for (const BlobReference& chunk : chunks) {
    content += decompress_content(contents_.at(chunk.digest()));
  }
  return content;
}

std::shared_ptr<const grid::ElementTable> ModelParts::decode_elements() const {
  return elements_ ? elements_ : std::make_shared<const grid::ElementTable>(join_blobs(model_.element_chunks()));
}

grid::PlanningModel ModelParts::decode_part(Index area) const {
  return elements_
             ? parts_.at(area)
             : grid::decode_model_part(join_blobs(directory_->areas().at(static_cast<int>(area)).planner_chunks()));
}

std::unique_ptr<grid::PlanExpander> ModelParts::make_expander() const {
  return model_.is_three_phase()
             ? conductors::make_plan_expander(grid::parse_network(join_blobs(model_.network_chunks())))
             : nullptr;
}

}  // namespace gridse::protocol
