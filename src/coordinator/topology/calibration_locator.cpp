#include "coordinator/topology/calibration_locator.h"

#include <numeric>

#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "cluster/timeouts.h"
#include "records/calibration/selection.h"

namespace gridse::protocol {
namespace {

// Returns ascending pairs of an element's ID and an area whose part has that element.
std::vector<std::pair<Id, Index>> list_element_areas(const ModelParts& parts) {
  std::vector<std::pair<Id, Index>> pairs;
  for (Index area = 0; std::cmp_less(area, parts.get_directory()->areas_size()); ++area) {
    for (const grid::PlanningModel part = parts.decode_part(area); const auto& element : part.elements) {
      pairs.emplace_back(element.id, area);
    }
  }
  std::ranges::sort(pairs);
  return pairs;
}

// `contents` has the parts of the model, and the proposals of the entries that have another model_version.
std::string encode_located_index(CalibrationIndex index, const CalibrationLocator::Request& request,
                                 ModelContents contents) {
  std::map<Digest, std::vector<Id>> element_ids;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    if (const auto content = contents.extract(entry.proposals().digest())) {
      element_ids[content.key()] = list_proposal_elements(decode_proposals(content.mapped()));
    }
  }
  const auto pairs = list_element_areas({request.model, request.directory, std::move(contents)});
  for (CalibrationIndex::Entry& entry : *index.mutable_entries()) {
    if (entry.model_version() == request.model_version) {
      continue;
    }
    std::set<Index> areas;
    for (const Id id : element_ids.at(entry.proposals().digest())) {
      for (const auto& pair : std::ranges::equal_range(pairs, id, {}, &std::pair<Id, Index>::first)) {
        areas.insert(pair.second);
      }
    }
    entry.set_model_version(request.model_version);
    entry.mutable_areas()->Assign(areas.begin(), areas.end());
  }
  return encode_record(std::move(index));
}

}  // namespace

std::optional<BlobReference> CalibrationLocator::find_index(const Request& request) const {
  const auto index = indices_.find(request.index.digest());
  return index != indices_.end() && has_same_model(request) ? std::optional(index->second) : std::nullopt;
}

void CalibrationLocator::store_index(Request request, Callback on_finished) {
  if (!has_same_model(request)) {
    indices_.clear();
  }
  request_ = std::move(request);
  on_finished_ = std::move(on_finished);
  read_blobs({request_.index}, std::bind_front(&CalibrationLocator::read_sources, this));
}

void CalibrationLocator::read_sources(const ModelContents& index_contents) {
  const auto index = decode_record<CalibrationIndex>(index_contents.at(request_.index.digest()));
  std::vector<BlobReference> references;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    if (entry.model_version() != request_.model_version) {
      references.push_back(entry.proposals());
    }
  }
  if (references.empty()) {
    finish_request(request_.index);
    return;
  }
  std::vector<Index> areas(request_.directory->areas_size());
  std::iota(areas.begin(), areas.end(), 0U);
  std::ranges::copy(list_part_blobs(request_.model, *request_.directory, areas), std::back_inserter(references));
  read_blobs(std::move(references), [this, index](ModelContents contents) {
    scope_.run_task(
        [index, request = request_, loaded = std::move(contents)]() mutable {
          return encode_located_index(index, request, std::move(loaded));
        },
        std::bind_front(&CalibrationLocator::write_index, this));
  });
}

void CalibrationLocator::write_index(std::string content) {
  std::vector blobs{
      make_blob(std::move(content), kPermanentSnapshotId, context_.store_monitor.select_stores(kManifestKey))};
  const auto on_written = [this, index = blobs.front().reference()](bool is_durable) {
    finish_request(is_durable ? index : request_.index);
  };
  context_.blobs.put_blobs(std::move(blobs), kModelTransferTimeout, scope_.guard_callback(on_written));
}

void CalibrationLocator::read_blobs(std::vector<BlobReference> references,
                                    std::function<void(ModelContents)> callback) {
  read_model_blobs(context_.blobs, scope_, std::move(references),
                   [this, callback = std::move(callback)](std::optional<ModelContents> contents) {
                     if (contents) {
                       callback(*std::move(contents));
                     } else {
                       finish_request(request_.index);
                     }
                   });
}

void CalibrationLocator::finish_request(const BlobReference& index) {
  indices_[request_.index.digest()] = index;
  std::exchange(on_finished_, {})();
}

bool CalibrationLocator::has_same_model(const Request& request) const {
  return request.model_version == request_.model_version &&
         request.model.directory().digest() == request_.model.directory().digest();
}

}  // namespace gridse::protocol
