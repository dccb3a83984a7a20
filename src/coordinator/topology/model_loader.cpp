#include "coordinator/topology/model_loader.h"

#include "cluster/record_codec.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// Bounds the bytes that a hedged read requests twice.
constexpr std::ptrdiff_t kBlobsPerRead = 16;

}  // namespace

void ModelLoader::start_loading(const BlobReference& model) {
  discard_model();
  digest_ = model.digest();
  read_blobs({model}, [this](const std::vector<std::string>& contents) { read_model(contents.front()); });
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

bool ModelLoader::is_ready_for_activation(const BlobReference& model) const {
  if (!has_model(model) || !result_) {
    return false;
  }
  const std::int64_t time_ms = context_.get_time_ms();
  return context_.view.get_decided_snapshot_id() > decided_id_at_load_ || !context_.is_time_confirmed() ||
         context_.cluster.round_up_to_snapshot(time_ms) - time_ms >= kModelTransferTimeout.count();
}

void ModelLoader::read_blobs(std::vector<BlobReference> references,
                             std::function<void(std::vector<std::string>)> callback,
                             std::vector<std::string> contents) {
  if (contents.size() == references.size()) {
    callback(std::move(contents));
    return;
  }
  const auto first = references.begin() + std::ssize(contents);
  std::vector<BlobReference> batch(first, first + std::min(kBlobsPerRead, references.end() - first));
  auto continue_reading = [this, references = std::move(references), callback = std::move(callback),
                           contents = std::move(contents)](std::vector<std::optional<std::string>> results) mutable {
    for (std::optional<std::string>& content : results) {
      if (!content) {
        discard_model();
        return;
      }
      contents.push_back(*std::move(content));
    }
    read_blobs(std::move(references), std::move(callback), std::move(contents));
  };
  context_.blobs.get_blobs(std::move(batch), kModelTransferTimeout, scope_.guard_callback(std::move(continue_reading)));
}

void ModelLoader::read_model(std::string_view model_record) {
  const auto model = decode_record<Model>(model_record);
  read_blobs(list_planner_blobs(model), [this, model](std::vector<std::string> contents) {
    auto create_planner = [model, contents = std::move(contents)]() -> PlannerOrError {
      try {
        return std::make_shared<TopologyPlanner>(model,
                                                 std::vector<std::string_view>(contents.begin(), contents.end()));
      } catch (const InputError& error) {
        return error.what();
      }
    };
    scope_.run_task(std::move(create_planner), std::bind_front(&ModelLoader::set_result, this));
  });
}

void ModelLoader::set_result(PlannerOrError result) {
  result_ = std::move(result);
  decided_id_at_load_ = context_.view.get_decided_snapshot_id();
  context_.trigger.schedule_run();
}

}  // namespace gridse::protocol
