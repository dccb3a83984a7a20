#include "protocol/coordinator/topology_writer.h"

#include <algorithm>
#include <variant>

#include "protocol/coordinator/log_writer.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kRequestCountLimit = 256;
constexpr Duration kRequestTimeout{10'000};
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

bool is_record_of_request(const TopologyRecord& record, const TopologyRequest& request) {
  return record.request_id() == request.request_id() && record.update_json() == request.update_json();
}

}  // namespace

TopologyWriter::TopologyWriter(CoordinatorContext& context, std::optional<std::string> network_json,
                               const grid::PlannerOptions& planner_options)
    : context_(context), planner_options_(planner_options) {
  if (network_json) {
    model_ = std::make_shared<const Blob>(
        make_blob(std::move(*network_json), kPermanentSnapshotId, select_nodes(context.stores, 0, kCopyCount)));
  }
}

void TopologyWriter::add_request(const std::string& gateway, const TopologyRequest& request) {
  const auto is_same_call = [&request](const PendingRequest& pending) {
    return pending.request.call_id() == request.call_id();
  };
  if (requests_.size() >= kRequestCountLimit || std::ranges::any_of(requests_, is_same_call)) {
    return;
  }
  requests_.push_back({gateway, request, context_.environment.get_monotonic_time() + kRequestTimeout});
}

bool TopologyWriter::has_pending_change(SnapshotId snapshot_id) const {
  return std::ranges::any_of(requests_, [snapshot_id](const PendingRequest& pending) {
    return pending.request.has_effective_time_ms() && pending.request.effective_time_ms() <= snapshot_id;
  });
}

void TopologyWriter::advance_writer() {
  while (!requests_.empty() && requests_.front().expiry_time < context_.environment.get_monotonic_time()) {
    requests_.pop_front();
  }
  if (is_step_in_flight_) {
    return;
  }
  const LogHeads& heads = context_.view.get_heads();
  if (!planner_) {
    load_planner();
  } else if (planner_version_ < context_.view.get_topology_version()) {
    read_new_versions();
  } else if (proposal_ &&
             (!heads.topology || (!requests_.empty() && is_record_of_request(*proposal_, requests_.front().request)))) {
    append_proposal(*proposal_);
  } else if (!heads.topology) {
    plan_initial_version();
  } else if (heads.commit && !requests_.empty()) {
    plan_request(requests_.front().request, heads.topology->record);
  }
}

void TopologyWriter::load_planner() {
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (model_) {
    create_planner(model_);
  } else if (head) {
    is_step_in_flight_ = true;
    context_.blobs.get_blobs({head->record.model()}, kBlobTimeout,
                             [this](std::vector<std::optional<std::string>> contents) {
                               if (std::optional<std::string>& content = contents.front()) {
                                 const auto model = std::make_shared<Blob>();
                                 model->set_content(std::move(*content));
                                 create_planner(model);
                               } else {
                                 finish_step();
                               }
                             });
  }
}

void TopologyWriter::create_planner(std::shared_ptr<const Blob> model) {
  is_step_in_flight_ = true;
  run_task(
      context_.environment,
      [model = std::move(model), stores = context_.stores, options = planner_options_] {
        return std::make_shared<TopologyPlanner>(model->content(), stores, options);
      },
      [this](std::shared_ptr<TopologyPlanner> planner) {
        planner_ = std::move(planner);
        finish_step();
      });
}

void TopologyWriter::read_new_versions() {
  is_step_in_flight_ = true;
  if (const auto& head = context_.view.get_heads().topology; head && head->record.version() == planner_version_ + 1) {
    apply_versions({*head});
    return;
  }
  context_.view.get_log_reader().read_topologies(planner_version_ + 1, kVersionsPerRead, [this](const auto& entries) {
    if (entries && !entries->empty()) {
      apply_versions(*entries);
    } else {
      finish_step(kRetryDelay);
    }
  });
}

void TopologyWriter::apply_versions(const std::vector<TopologyEntry>& entries) {
  const TopologyRecord& newest = entries.back().record;
  if (const auto model = std::exchange(model_, nullptr);
      model && model->reference().digest() != newest.model().digest()) {
    throw InputError("the network file has SHA-256 {}, but the cluster was created with {}",
                     encode_hex(model->reference().digest()), encode_hex(newest.model().digest()));
  }
  proposal_.reset();
  std::vector<std::string> updates;
  for (const TopologyEntry& entry : entries) {
    if (entry.record.version() > kInitialTopologyVersion) {
      answer_requests(entry.record);
      updates.push_back(entry.record.update_json());
    }
  }
  run_task(
      context_.environment,
      [planner = planner_, updates = std::move(updates), version = newest.version()] {
        for (const std::string& update_json : updates) {
          planner->apply_recorded_change(update_json);
        }
        return version;
      },
      [this](TopologyVersion version) {
        planner_version_ = version;
        finish_step();
      });
}

void TopologyWriter::plan_initial_version() {
  is_step_in_flight_ = true;
  run_task(
      context_.environment, [planner = planner_] { return planner->plan_network(Layout()); },
      [this](std::vector<Blob> blobs) {
        TopologyRecord record;
        *record.mutable_model() = model_->reference();
        blobs.insert(blobs.begin(), *model_);
        store_proposal(std::move(record), std::move(blobs));
      });
}

void TopologyWriter::plan_request(const TopologyRequest& request, const TopologyRecord& head) {
  const std::optional<Topology> topology = context_.view.find_newest_topology();
  if (!topology) {
    return;
  }
  TopologyRecord record;
  *record.mutable_model() = head.model();
  record.set_request_id(request.request_id());
  record.set_author(request.author());
  record.set_update_json(request.update_json());
  if (request.has_effective_time_ms()) {
    record.set_effective_time_ms(request.effective_time_ms());
  }
  using BlobsOrError = std::variant<std::vector<Blob>, std::string>;
  is_step_in_flight_ = true;
  run_task(
      context_.environment,
      [planner = planner_, update_json = request.update_json(), layout = topology->layout]() -> BlobsOrError {
        try {
          return planner->plan_change(update_json, *layout);
        } catch (const InputError& error) {
          return error.what();
        }
      },
      [this, record, call_id = request.call_id()](BlobsOrError result) {
        if (const std::string* error = std::get_if<std::string>(&result)) {
          refuse_request(call_id, *error);
          finish_step();
        } else {
          store_proposal(record, std::get<std::vector<Blob>>(std::move(result)));
        }
      });
}

void TopologyWriter::store_proposal(TopologyRecord record, std::vector<Blob> blobs) {
  record.set_version(planner_version_ + 1);
  record.set_period_ms(context_.cluster.period.count());
  *record.mutable_layout() = blobs.back().reference();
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
  append_topology(context_, std::move(record), [this](std::optional<TopologyVersion> existing_version) {
    if (!existing_version || *existing_version > planner_version_) {
      finish_step(kRetryDelay);
      return;
    }
    context_.view.get_log_reader().read_topologies(*existing_version, 1, [this](const auto& entries) {
      if (entries && !entries->empty()) {
        answer_requests(entries->front().record);
      }
      finish_step();
    });
  });
}

void TopologyWriter::answer_requests(const TopologyRecord& record) {
  std::erase_if(requests_, [&](const PendingRequest& pending) {
    if (pending.request.request_id() != record.request_id()) {
      return false;
    }
    TopologyReply reply;
    if (is_record_of_request(record, pending.request)) {
      *reply.mutable_record() = record;
    } else {
      reply.set_conflict_reason(
          fmt::format("request_id \"{}\" already created topology version {} with a different update",
                      record.request_id(), record.version()));
    }
    send_reply(pending, std::move(reply));
    return true;
  });
}

void TopologyWriter::refuse_request(std::uint64_t call_id, const std::string& reason) {
  const auto pending =
      std::ranges::find(requests_, call_id, [](const PendingRequest& entry) { return entry.request.call_id(); });
  if (pending != requests_.end()) {
    TopologyReply reply;
    reply.set_invalid_reason(reason);
    send_reply(*pending, std::move(reply));
    requests_.erase(pending);
  }
}

void TopologyWriter::send_reply(const PendingRequest& pending, TopologyReply reply) {
  Envelope message;
  reply.set_call_id(pending.request.call_id());
  *message.mutable_topology_reply() = std::move(reply);
  context_.environment.send_message(pending.gateway, message);
}

void TopologyWriter::finish_step(Duration delay) {
  is_step_in_flight_ = false;
  context_.trigger.schedule_run(delay);
}

}  // namespace gridse::protocol
