#include "coordinator/topology/model_loader.h"

#include "cluster/record_codec.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

void ModelLoader::start_loading(const BlobReference& model, std::shared_ptr<const Directory> previous,
                                grid::ElementMapping mapping) {
  discard_model();
  digest_ = model.digest();
  read_blobs({model},
             [this, previous = std::move(previous), mapping = std::move(mapping)](const ModelContents& model_contents) {
               const auto record = decode_record<Model>(model_contents.begin()->second);
               read_blobs({record.directory()}, [=, this](const ModelContents& contents) {
                 read_parts(record, decode_shared_record<Directory>(contents.begin()->second), previous, mapping);
               });
             });
}

void ModelLoader::discard_model() {
  scope_.cancel_pending_work();
  digest_.clear();
  result_.reset();
}

std::shared_ptr<TopologyPlanner> ModelLoader::find_planner(const BlobReference& model) const {
  if (!has_model(model) || !result_) {
    return nullptr;
  }
  if (!result_->planner) {
    throw InputError("{}", result_->error);
  }
  return result_->planner;
}

bool ModelLoader::is_ready_for_activation(const BlobReference& model) const {
  if (!has_model(model) || !result_) {
    return false;
  }
  const std::int64_t time_ms = context_.get_time_ms();
  return context_.view.get_decided_snapshot_id() > decided_id_at_load_ || !context_.is_time_confirmed() ||
         context_.cluster.round_up_to_snapshot(time_ms) - time_ms >= kModelTransferTimeout.count();
}

void ModelLoader::read_blobs(std::vector<BlobReference> references, std::function<void(ModelContents)> callback) {
  read_model_blobs(context_.blobs, scope_, std::move(references),
                   [this, callback = std::move(callback)](std::optional<ModelContents> contents) {
                     if (contents) {
                       callback(*std::move(contents));
                     } else {
                       discard_model();
                     }
                   });
}

void ModelLoader::read_parts(const Model& model, const std::shared_ptr<const Directory>& directory,
                             const std::shared_ptr<const Directory>& previous, const grid::ElementMapping& mapping) {
  std::vector<BlobReference> references = previous ? list_planner_blobs(model, *directory) : list_element_blobs(model);
  if (previous) {
    std::ranges::copy(list_changed_catalogs(*previous, *directory, mapping), std::back_inserter(references));
  }
  const auto create_planner = [=](ModelContents contents) {
    LoadResult result;
    try {
      ChangedStreams changed_streams =
          previous ? find_changed_streams(*previous, *directory, mapping, contents) : ChangedStreams();
      ModelParts parts(model, directory, std::move(contents));
      result.planner = std::make_shared<TopologyPlanner>(parts);
      if (previous) {
        result.sources = std::make_shared<const ActivationSources>(std::move(parts), std::move(changed_streams));
      }
    } catch (const InputError& error) {
      result.error = error.what();
    }
    return result;
  };
  read_blobs(std::move(references), [this, create_planner](ModelContents contents) {
    scope_.run_task(
        [create_planner, loaded = std::move(contents)]() mutable { return create_planner(std::move(loaded)); },
        std::bind_front(&ModelLoader::set_result, this));
  });
}

void ModelLoader::set_result(LoadResult result) {
  result_ = std::move(result);
  decided_id_at_load_ = context_.view.get_decided_snapshot_id();
  context_.trigger.schedule_run();
}

}  // namespace gridse::protocol
