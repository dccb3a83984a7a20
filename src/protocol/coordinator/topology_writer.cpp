#include "protocol/coordinator/topology_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <variant>

#include "protocol/coordinator/log_writer.h"

namespace gridse::protocol {
namespace {

constexpr Duration kBlobTimeout{30'000};
constexpr Duration kRetryDelay{10};
constexpr std::size_t kVersionsPerRead = 256;

void set_effective_snapshot(const ClusterDescription& cluster, const CommitRecord& commit_head,
                            const TopologyRecord& topology_head, TopologyRecord& record) {
  const SnapshotId requested_id = cluster.round_up_to_snapshot(
      record.has_effective_time_ms() ? record.effective_time_ms()
                                     : record.recorded_time_ms() + kClockLagTolerance.count());
  const SnapshotId undecided_id = commit_head.snapshot_id() + cluster.period.count();
  const SnapshotId effective_id = std::max({requested_id, undecided_id, topology_head.effective_snapshot_id()});
  record.set_effective_snapshot_id(effective_id);

  // If the previous version starts later than requested, undecided snapshots miss this change as well.
  const SnapshotId last_missed_id = effective_id > undecided_id ? effective_id - cluster.period.count()
                                                                : commit_head.last_publication().snapshot_id();
  if (record.has_effective_time_ms() && last_missed_id > 0 && requested_id <= last_missed_id) {
    record.mutable_too_late_for()->set_first_snapshot_id(requested_id);
    record.mutable_too_late_for()->set_last_snapshot_id(last_missed_id);
  }
}

TopologyRecord make_record(const TopologyRequest& request) {
  TopologyRecord record;
  record.set_request_id(request.request_id());
  record.set_author(request.author());
  record.set_update_json(request.update_json());
  if (request.has_effective_time_ms()) {
    record.set_effective_time_ms(request.effective_time_ms());
  }
  return record;
}

}  // namespace

bool TopologyWriter::has_pending_change(SnapshotId snapshot_id) const {
  return requests_.find_request([snapshot_id](const TopologyRequest& request) {
    return request.has_effective_time_ms() && request.effective_time_ms() <= snapshot_id;
  }) != nullptr;
}

void TopologyWriter::advance_writer() {
  const LogHeads& heads = context_.view.get_heads();
  if (!heads.topology) {
    if (load_initial_version_ && !is_step_in_flight_) {
      create_initial_version();
    }
    return;
  }
  const TopologyRecord& head = heads.topology->record;
  requests_.answer_requests(head);
  requests_.remove_expired_requests(head.model_version());
  if (is_step_in_flight_) {
    return;
  }
  if (model_version_ < head.model_version()) {
    adopt_model(head);
  } else if (planner_version_ < head.version()) {
    read_new_versions(*heads.topology);
  } else if (heads.commit) {
    serve_requests(head);
  }
}

void TopologyWriter::create_initial_version() {
  if (proposal_) {
    append_proposal(*proposal_);
    return;
  }
  is_step_in_flight_ = true;
  run_task(context_.environment, std::bind_front(load_initial_version_, context_.stores),
           [this](InitialVersion version) { store_proposal(std::move(version.record), std::move(version.blobs)); });
}

// The versions before the checkpoint or the activation are not needed, because both record the states that they led to.
void TopologyWriter::adopt_model(const TopologyRecord& head) {
  if (!loader_.has_model(head.model())) {
    loader_.start_loading(head.model());
  }
  const std::shared_ptr<TopologyPlanner> planner = loader_.find_planner(head.model());
  std::optional<std::string> update_json;
  if (head.has_checkpoint()) {
    if (const auto checkpoint = checkpoints_.find_or_load(head.checkpoint())) {
      update_json = checkpoint->update_json();
    }
  } else if (const auto activation = context_.view.find_activation(head)) {
    update_json = activation->update_json();
  }
  if (planner && update_json) {
    spdlog::info("using the network model of topology version {}", head.model_version());
    loader_.discard_model();
    planner_ = planner;
    model_version_ = head.model_version();
    apply_updates({*update_json}, std::max(model_version_, head.checkpoint_version()));
  }
}

void TopologyWriter::read_new_versions(const TopologyEntry& head) {
  is_step_in_flight_ = true;
  if (head.record.version() == planner_version_ + 1) {
    apply_versions({head});
    return;
  }
  // A version after `head` may have another model.
  const auto count = std::min<std::size_t>(kVersionsPerRead, head.record.version() - planner_version_);
  context_.view.get_log_reader().read_topologies(planner_version_ + 1, count, [this](const auto& entries) {
    if (entries && !entries->empty()) {
      apply_versions(*entries);
    } else {
      finish_step(kRetryDelay);
    }
  });
}

void TopologyWriter::apply_versions(const std::vector<TopologyEntry>& entries) {
  std::vector<std::string> updates;
  for (const TopologyEntry& entry : entries) {
    requests_.answer_requests(entry.record);
    updates.push_back(entry.record.update_json());
  }
  apply_updates(std::move(updates), entries.back().record.version());
}

void TopologyWriter::apply_updates(std::vector<std::string> updates, TopologyVersion version) {
  std::erase(updates, "");
  proposal_.reset();
  is_step_in_flight_ = true;
  run_task(
      context_.environment,
      [planner = planner_, updates = std::move(updates), version] {
        for (const std::string& update_json : updates) {
          planner->apply_recorded_change(update_json);
        }
        return version;
      },
      [this](TopologyVersion applied_version) {
        planner_version_ = applied_version;
        finish_step();
      });
}

void TopologyWriter::serve_requests(const TopologyRecord& head) {
  const TopologyRequest* activation = requests_.find_request(&TopologyRequest::has_model);
  // An activation follows a commit, which gives the other nodes most of a period to load the model and its plans.
  const TopologyRequest* request = requests_.find_request([this](const TopologyRequest& candidate) {
    return candidate.model_version() == model_version_ &&
           (!candidate.has_model() || loader_.has_commit_since_load(candidate.model()));
  });
  if (activation == nullptr) {
    loader_.discard_model();
  }
  if (request == nullptr) {
    if (activation != nullptr && !loader_.has_model(activation->model())) {
      check_request_is_new(*activation, [this, model = activation->model()] { loader_.start_loading(model); });
    }
  } else if (proposal_ && is_record_of_request(*proposal_, *request)) {
    append_proposal(*proposal_);
  } else if (const std::optional<Topology> topology = context_.view.find_newest_topology()) {
    request->has_model() ? plan_activation(*request, head, topology->network)
                         : plan_change(*request, head, topology->network);
  }
}

void TopologyWriter::plan_change(const TopologyRequest& request, const TopologyRecord& head,
                                 std::shared_ptr<const NetworkLayout> layout) {
  TopologyRecord record = make_record(request);
  *record.mutable_model() = head.model();
  record.set_network_digest(head.network_digest());
  record.set_model_version(head.model_version());
  if (head.has_checkpoint()) {
    *record.mutable_checkpoint() = head.checkpoint();
  }
  const bool needs_checkpoint = head.version() % checkpoint_interval_ == 0;
  record.set_checkpoint_version(needs_checkpoint ? head.version() : head.checkpoint_version());
  if (head.has_activation()) {
    *record.mutable_activation() = head.activation();
  }
  using BlobsOrError = std::variant<std::vector<Blob>, std::string>;
  is_step_in_flight_ = true;
  run_task(
      context_.environment,
      [planner = planner_, update_json = request.update_json(), layout = std::move(layout), stores = context_.stores,
       needs_checkpoint]() -> BlobsOrError {
        try {
          std::vector<Blob> blobs = planner->plan_change(update_json, *layout, stores);
          if (needs_checkpoint) {
            blobs.insert(blobs.begin(), planner->make_checkpoint(stores));
          }
          return blobs;
        } catch (const InputError& error) {
          return error.what();
        }
      },
      [this, record, request, needs_checkpoint](BlobsOrError result) mutable {
        if (const std::string* error = std::get_if<std::string>(&result)) {
          refuse_request(request, *error);
          return;
        }
        auto& blobs = std::get<std::vector<Blob>>(result);
        if (needs_checkpoint) {
          *record.mutable_checkpoint() = blobs.front().reference();
        }
        store_proposal(std::move(record), std::move(blobs));
      });
}

void TopologyWriter::plan_activation(const TopologyRequest& request, const TopologyRecord& head,
                                     std::shared_ptr<const NetworkLayout> layout) {
  const std::shared_ptr<const ModelActivation> previous_activation = context_.view.find_activation(head);
  if (!previous_activation) {
    return;
  }
  std::shared_ptr<TopologyPlanner> planner;
  try {
    planner = loader_.find_planner(request.model());
  } catch (const InputError& error) {
    refuse_request(request, error.what());
    return;
  }
  TopologyRecord record = make_record(request);
  *record.mutable_model() = request.model();
  record.set_network_digest(planner->get_model().network_digest());
  record.set_model_version(planner_version_ + 1);
  is_step_in_flight_ = true;
  run_task(
      context_.environment,
      [planner, previous = planner_, previous_activation, layout = std::move(layout), stores = context_.stores] {
        return planner->plan_activation(*previous, *previous_activation, *layout, stores);
      },
      [this, record](std::vector<Blob> blobs) mutable {
        *record.mutable_activation() = blobs.front().reference();
        store_proposal(std::move(record), std::move(blobs));
      });
}

void TopologyWriter::store_proposal(TopologyRecord record, std::vector<Blob> blobs) {
  record.set_version(planner_version_ + 1);
  record.set_period_ms(context_.cluster.period.count());
  if (!blobs.empty()) {
    *record.mutable_layout() = blobs.back().reference();
    context_.blobs.cache_blob(blobs.back().content());
  }
  context_.blobs.put_blobs(std::move(blobs), kBlobTimeout, [this, record = std::move(record)](bool is_durable) {
    if (is_durable) {
      proposal_ = record;
    }
    finish_step();
  });
}

void TopologyWriter::append_proposal(TopologyRecord record) {
  if (const LogHeads& heads = context_.view.get_heads(); heads.commit && heads.topology) {
    record.set_recorded_time_ms(context_.get_time_ms());
    set_effective_snapshot(context_.cluster, heads.commit->record, heads.topology->record, record);
  }
  is_step_in_flight_ = true;
  append_topology(context_, std::move(record), std::bind_front(&TopologyWriter::answer_from_version, this));
}

void TopologyWriter::check_request_is_new(const TopologyRequest& request, Callback callback) {
  is_step_in_flight_ = true;
  look_up_request(context_, request.request_id(),
                  [this, callback = std::move(callback)](bool is_new, std::optional<TopologyVersion> existing_version) {
                    if (is_new) {
                      callback();
                    }
                    answer_from_version(existing_version);
                  });
}

void TopologyWriter::answer_from_version(std::optional<TopologyVersion> version) {
  if (!version) {
    finish_step(kRetryDelay);
    return;
  }
  context_.view.get_log_reader().read_topologies(*version, 1, [this](const auto& entries) {
    if (entries && !entries->empty()) {
      requests_.answer_requests(entries->front().record);
    }
    finish_step();
  });
}

// A repeated request may have been recorded under an earlier model, in which it was valid.
void TopologyWriter::refuse_request(const TopologyRequest& request, const std::string& reason) {
  check_request_is_new(request, [this, request, reason] { requests_.refuse_request(request, reason); });
}

void TopologyWriter::finish_step(Duration delay) {
  is_step_in_flight_ = false;
  context_.trigger.schedule_run(delay);
}

}  // namespace gridse::protocol
