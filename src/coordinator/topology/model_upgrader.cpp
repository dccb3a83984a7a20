#include "coordinator/topology/model_upgrader.h"

#include <spdlog/spdlog.h>

#include <variant>

#include "cluster/record_codec.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

void ModelUpgrader::advance_upgrader() {
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (!head || is_cancelled_) {
    return;
  }
  if (head->record.compiler_version() == kCompilerVersion) {
    const TopologyRecord* current = is_upgrading_
                                        ? context_.view.find_topology_record(context_.view.get_decided_snapshot_id() +
                                                                             context_.cluster.period.count())
                                        : nullptr;
    // After a long stop, no snapshot is decided until a frame confirms the time, and only a ready gateway gets one.
    is_upgrading_ &=
        context_.is_time_confirmed() && (current == nullptr || current->compiler_version() != kCompilerVersion);
    return;
  }
  is_upgrading_ = true;
  if (request_) {
    writer_.add_own_request(*request_);
  } else if (!has_attempt_ || unwritable_stores_ != context_.store_monitor.get_unwritable_stores()) {
    unwritable_stores_ = context_.store_monitor.get_unwritable_stores();
    has_attempt_ = true;
    model_version_ = head->record.model_version();
    read_blobs({head->record.model()},
               [this](const auto& contents) { read_network(decode_record<Model>(contents.front())); });
  }
}

bool ModelUpgrader::uses_outdated_model(SnapshotId undecided_snapshot_id) const {
  const TopologyRecord* record = context_.view.find_topology_record(undecided_snapshot_id);
  return !is_cancelled_ && record != nullptr && record->compiler_version() != kCompilerVersion;
}

void ModelUpgrader::fill_report(NodeReport& report) const {
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (!failure_reason_.empty() && head && head->record.compiler_version() != kCompilerVersion) {
    report.add_problems(describe_failure());
  }
}

std::string ModelUpgrader::describe_failure() const {
  return fmt::format(
      "cannot compile the model of topology version {} again: {}; {} until `gridse model activate` has run",
      model_version_, failure_reason_,
      is_cancelled_ ? "estimates use the plans of an earlier release, and may be wrong," : "snapshots are skipped");
}

void ModelUpgrader::read_blobs(std::vector<BlobReference> references,
                               std::function<void(std::vector<std::string>)> callback) {
  context_.blobs.get_blobs(std::move(references), kModelTransferTimeout,
                           [this, callback = std::move(callback)](auto results) {
                             std::vector<std::string> contents;
                             for (std::optional<std::string>& content : results) {
                               if (!content) {
                                 has_attempt_ = false;
                                 failure_reason_ = "no store returns one of its blobs";
                                 return;
                               }
                               contents.push_back(*std::move(content));
                             }
                             callback(std::move(contents));
                           });
}

void ModelUpgrader::read_network(const Model& model) {
  if (is_too_large_to_load(model)) {
    cancel_upgrade(fmt::format("its file exceeds {} MiB", kLoadableNetworkMib));
    return;
  }
  using BlobsOrError = std::variant<std::vector<Blob>, std::string>;
  const auto compile_chunks =
      [options = grid::PlannerOptions{model.target_zone_size(), model.target_area_size()}, stores = context_.stores,
       unwritable_stores = unwritable_stores_](const std::vector<std::string>& chunks) -> BlobsOrError {
    try {
      return make_model_blobs(compile_model(join_chunks(chunks), options), stores, unwritable_stores);
    } catch (const InputError& error) {
      return error.what();
    }
  };
  read_blobs(
      {model.network_chunks().begin(), model.network_chunks().end()}, [=, this](std::vector<std::string> chunks) {
        run_task(context_.environment, std::bind_front(compile_chunks, std::move(chunks)), [this](BlobsOrError result) {
          if (const std::string* error = std::get_if<std::string>(&result)) {
            cancel_upgrade(*error);
          } else {
            store_model(std::get<std::vector<Blob>>(std::move(result)));
          }
        });
      });
}

void ModelUpgrader::store_model(std::vector<Blob> blobs) {
  failure_reason_.clear();
  TopologyRequest request;
  request.set_request_id(fmt::format("gridse-upgrade-{}", model_version_));
  request.set_model_version(model_version_);
  *request.mutable_model() = blobs.back().reference();
  request.set_network_digest(decode_record<Model>(blobs.back().content()).network_digest());
  context_.blobs.put_blobs(std::move(blobs), kModelTransferTimeout, [this, request](bool is_durable) {
    if (is_durable) {
      request_ = request;
    } else {
      has_attempt_ = false;
    }
    context_.trigger.schedule_run();
  });
}

void ModelUpgrader::cancel_upgrade(std::string_view reason) {
  failure_reason_ = reason;
  is_cancelled_ = true;
  spdlog::warn("{}", describe_failure());
  is_upgrading_ = false;
}

}  // namespace gridse::protocol
