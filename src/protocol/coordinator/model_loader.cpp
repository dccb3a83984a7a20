#include "protocol/coordinator/model_loader.h"

namespace gridse::protocol {
namespace {

constexpr Duration kBlobTimeout{30'000};

}  // namespace

void ModelLoader::start_loading(const BlobReference& model) {
  discard_model();
  digest_ = model.digest();
  context_.blobs.get_blobs({model}, kBlobTimeout,
                           scope_.guard_callback([this](std::vector<std::optional<std::string>> contents) {
                             if (std::optional<std::string>& content = contents.front()) {
                               create_planner(std::move(*content));
                             } else {
                               discard_model();
                             }
                           }));
}

void ModelLoader::start_loading(Blob model) {
  discard_model();
  digest_ = model.reference().digest();
  create_planner(std::move(*model.mutable_content()));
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
  if (const std::string* error = std::get_if<std::string>(&*result_)) {
    throw InputError("{}", *error);
  }
  return std::get<std::shared_ptr<TopologyPlanner>>(*result_);
}

void ModelLoader::create_planner(std::string network_json) {
  scope_.run_task(
      [network_json = std::move(network_json), stores = context_.stores, options = options_]() -> PlannerOrError {
        try {
          return std::make_shared<TopologyPlanner>(network_json, stores, options);
        } catch (const InputError& error) {
          return error.what();
        }
      },
      [this](PlannerOrError result) {
        result_ = std::move(result);
        decided_id_at_load_ = context_.view.get_decided_snapshot_id();
        context_.trigger.schedule_run();
      });
}

}  // namespace gridse::protocol
