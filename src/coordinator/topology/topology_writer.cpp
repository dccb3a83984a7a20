#include "coordinator/topology/topology_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_set>

#include "cluster/request_id.h"
#include "cluster/timeouts.h"
#include "cluster/tolerance_record.h"
#include "coordinator/log_writer.h"
#include "coordinator/topology/id_check.h"

namespace gridse::protocol {
namespace {

// About one archive of ordinary records.
constexpr std::size_t kBytesPerArchiveCheck = kLogPageBytes / 8;

void set_activated_model(const TopologyRecord& proposal, TopologyRecord& record) {
  *record.mutable_model() = proposal.model();
  record.set_network_digest(proposal.network_digest());
  record.set_model_version(record.version());
  *record.mutable_activation() = proposal.activation();
  *record.mutable_base_layout() = proposal.base_layout();
  record.set_compiler_version(kCompilerVersion);
  set_tolerances(
      encode_tolerances(decode_fixed_tolerances(proposal.tolerances()), decode_tolerances(record.tolerances())),
      record.version(), record);
  record.clear_base_layout_version();
  record.clear_checkpoint();
  record.clear_checkpoint_version();
}

void record_unidentified_elements(const TopologyRequest& activation, TopologyRecord& record) {
  const bool has_loss = !activation.unidentified_ids().empty() &&
                        (record.tolerances().has_calibration() || record.tolerances().has_load_profiles());
  record.set_unidentified_count(has_loss ? activation.unidentified_ids_size() : 0);
  record.set_unidentified_time_ms(has_loss ? record.recorded_time_ms() : 0);
}

// Returns nullptr while the layout is loading. An activation of the current network reuses no blob, so it replaces the
// plans and layouts that every store has lost.
std::shared_ptr<const NetworkLayout> find_reusable_layout(ClusterView& view, const TopologyRequest& activation,
                                                          const TopologyRecord& head) {
  if (activation.network_digest() == head.network_digest()) {
    return std::make_shared<const NetworkLayout>();
  }
  const std::optional<LoadedTopology> topology = view.find_newest_topology();
  return topology ? topology->network : nullptr;
}

// Whether `request` was derived from a state that the log up to `head`, or a request in `selected`, has replaced.
bool is_overtaken(const TopologyRequest& request, const TopologyRecord& head,
                  const std::vector<const TopologyRequest*>& selected) {
  if (request.has_load_profile_change()) {
    return request.load_profile_change().replaced_digest() != head.tolerances().load_profiles().digest() ||
           request.load_profile_change().source_version() < head.model_version() ||
           std::ranges::any_of(selected, &TopologyRequest::has_load_profile_change);
  }
  const CalibrationChange& change = request.calibration_change();
  if (change.action() == CalibrationChange::REPLACE_CAUSES) {
    return change.source_version() != head.tolerances().version() ||
           std::ranges::any_of(selected, &TopologyRequest::has_calibration_change);
  }
  return request.has_calibration_change() && change.action() == CalibrationChange::UPDATE &&
         (change.source_version() != head.calibration_version() ||
          std::ranges::any_of(selected, &TopologyRequest::has_calibration_change));
}

bool is_update_or_release(const TopologyRequest& request) {
  return !request.has_model() && !request.has_tolerances() && !request.has_calibration_change() &&
         !request.has_telemetry_files() && !request.has_load_profile_change();
}

bool has_element_ids(const TopologyRequest& request) {
  return is_update_or_release(request) || request.named_model_version() != 0;
}

ModelHistory::Step make_step(const TopologyRequest& activation, const TopologyRecord& head) {
  ModelHistory::Step step;
  step.set_model_version(head.version() + 1);
  step.set_previous_network_digest(head.network_digest());
  *step.mutable_renumbering() = activation.renumbering();
  step.set_has_declared_feeders(activation.has_declared_feeders());
  return step;
}

ModelHistory make_next_history(const ModelActivation& previous, const TopologyRequest& activation,
                               const TopologyRecord& head) {
  ModelHistory history = get_model_history(previous, head);
  append_step(make_step(activation, head), history);
  if (activation.has_removed_elements()) {
    *history.mutable_removed_elements() = activation.removed_elements();
  }
  return history;
}

}  // namespace

void TopologyWriter::add_own_request(TopologyRequest request) {
  request.set_request_id(make_reserved_request_id(request.request_id()));
  request.set_call_id(std::hash<std::string>()(request.request_id()));
  request.set_author("gridse");
  if (const std::optional<TopologyEntry>& head = context_.view.get_heads().topology) {
    *request.mutable_arrival() = make_arrival_position(head->record);
  }
  requests_.add_request("", request);
}

bool TopologyWriter::has_pending_change(SnapshotId snapshot_id) const {
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (!head || head->record.effective_snapshot_id() > snapshot_id) {
    return false;
  }
  const auto driver = planners_.find(head->record.model_version());
  return requests_.find_request([snapshot_id](const TopologyRequest& request) {
    return request.has_effective_time_ms() && request.effective_time_ms() <= snapshot_id;
  }) != nullptr ||
         (driver != planners_.end() &&
          reports_.has_pending_change(driver->second.get_switch_table(), snapshot_id, get_max_report_time_ms()));
}

std::int64_t TopologyWriter::get_max_report_time_ms() const {
  return context_.clock.get_time_ms().value_or(0) + (context_.cluster.period + kClockLagTolerance).count();
}

void TopologyWriter::fill_report(NodeReport& report) const {
  if (unreadable_version_ == index_.get_next_version()) {
    report.add_problems(
        fmt::format("cannot read topology version {}, and accepts no change without it", index_.get_next_version()));
  }
  for (const auto& [model_version, driver] : planners_) {
    if (const auto version = driver.find_lost_version()) {
      report.add_problems(fmt::format(
          "the switch states are unknown without topology version {}; restore a copy of the backup that has it, or "
          "run `gridse model activate --accept-loss` with a file that has the current states",
          *version));
    }
  }
}

void TopologyWriter::advance_writer() {
  const LogHeads& heads = context_.view.get_heads();
  if (!heads.topology) {
    if (options_.load_initial_version && !is_step_in_flight_) {
      create_initial_version();
    }
    return;
  }
  if (!heads.commit) {
    return;
  }
  const TopologyRecord& head = heads.topology->record;
  requests_.remove_expired_requests(head);
  index_new_versions(head);
  answer_repeated_requests();
  requests_.refuse_unknown_lookups(index_);
  adopt_model(head);
  layouts_.advance_publisher(head, heads.commit->record);
  if (!is_step_in_flight_ && planners_.contains(head.model_version()) && index_.get_next_version() > head.version()) {
    serve_requests(head, heads.commit->record);
  }
  for (auto& [model_version, driver] : planners_) {
    driver.advance_driver();
  }
}

void TopologyWriter::create_initial_version() {
  if (proposal_) {
    append_versions({*proposal_});
    return;
  }
  is_step_in_flight_ = true;
  run_task(context_.environment, std::bind_front(options_.load_initial_version, context_.stores),
           [this](InitialVersion version) {
             version.record.set_version(kInitialTopologyVersion);
             version.record.set_period_ms(context_.cluster.period.count());
             store_proposal(std::move(version.record), std::move(version.blobs));
           });
}

// The versions before the checkpoint or the activation are not needed, because both record the states that they led to.
void TopologyWriter::adopt_model(const TopologyRecord& head) {
  const TopologyRecord* oldest =
      context_.view.find_topology_record(context_.view.get_decided_snapshot_id() + context_.cluster.period.count());
  if (oldest == nullptr) {
    return;
  }
  std::erase_if(planners_, [oldest](const auto& entry) {
    return entry.first < oldest->model_version() && !entry.second.is_task_running();
  });
  if (planners_.contains(head.model_version())) {
    return;
  }
  if (!loader_.has_model(head.model())) {
    loader_.start_loading(head.model());
  }
  const std::shared_ptr<TopologyPlanner> planner = loader_.find_planner(head.model());
  std::optional<PlannerDriver::Start> start;
  if (checkpoint_source_.model_version() != head.model_version()) {
    checkpoint_source_ = *oldest;
  }
  if (checkpoint_source_.model_version() == head.model_version() && checkpoint_source_.has_checkpoint()) {
    if (const auto checkpoint = checkpoints_.find_or_load(checkpoint_source_.checkpoint())) {
      start = {head.model_version(), checkpoint_source_.checkpoint_version(), *checkpoint,
               checkpoint_source_.recorded_time_ms()};
    }
  } else if (const auto activation = context_.view.find_activation(head)) {
    start = {head.model_version(), head.model_version(), make_first_checkpoint(*activation), head.recorded_time_ms()};
  }
  // A step in flight may be planning an activation with this planner.
  if (planner && start && !is_step_in_flight_) {
    spdlog::info("using the network model of topology version {}", head.model_version());
    loader_.discard_model();
    planners_.try_emplace(head.model_version(), context_, planner, *start, options_.archive_record_count);
  }
}

void TopologyWriter::replace_blobs(const UnavailableBlobs& unavailable) {
  layouts_.withdraw_layouts_with(unavailable);
  for (const BlobReference& reference : unavailable.references()) {
    if (reference.digest() == checkpoint_source_.checkpoint().digest()) {
      spdlog::warn("the checkpoint of topology version {} is unavailable; replaying the log from version {}",
                   checkpoint_source_.checkpoint_version(), checkpoint_source_.model_version());
      checkpoint_source_.clear_checkpoint();
      context_.trigger.schedule_run();
    }
  }
}

void TopologyWriter::index_new_versions(const TopologyRecord& head) {
  TopologyVersion first_version = get_first_recognized_version(head);
  for (const RequestQueue::Entry& entry : requests_.get_entries()) {
    first_version = std::min(first_version, entry.request.arrival().first_recognized_version());
  }
  if (std::exchange(omissions_revision_, context_.omissions.get_revision()) != context_.omissions.get_revision()) {
    index_ = {};
  }
  index_.discard_old_versions(head);
  index_.require_version(std::max(first_version, kInitialTopologyVersion));
  // The read comes first, because an interrupted restore of another copy may have supplied the archive.
  if (unreadable_version_ == index_.get_next_version()) {
    if (const auto last_version = context_.omissions.find_last_lost_version(index_.get_next_version());
        last_version && index_.get_next_version() < head.version()) {
      spdlog::warn("skipping the lost topology versions {} to {}", index_.get_next_version(), *last_version);
      index_.skip_versions(std::min(*last_version, head.version() - 1), context_.environment.get_monotonic_time());
    }
  }
  const TopologyVersion next_version = index_.get_next_version();
  if (next_version > head.version() || std::exchange(is_indexing_, true)) {
    return;
  }
  context_.view.read_versions(next_version, head.version(), [this, next_version](const auto& records) {
    is_indexing_ = false;
    unreadable_version_ = records.empty() ? std::optional(next_version) : std::nullopt;
    context_.trigger.schedule_run(records.empty() ? kRetryDelay : Duration(0));
    for (const TopologyRecord& record : records) {
      index_.add_record(record, context_.environment.get_monotonic_time());
      new_byte_count_ += record.ByteSizeLong();
    }
    requests_.answer_requests(records);
    if (new_byte_count_ >= kBytesPerArchiveCheck) {
      new_byte_count_ = 0;
      archiver_.archive_old_records();
    }
  });
}

void TopologyWriter::answer_repeated_requests() {
  if (is_reading_repeated_requests_) {
    return;
  }
  std::set<TopologyVersion> versions;
  for (const RequestQueue::Entry& entry : requests_.get_entries()) {
    if (const std::optional<TopologyVersion> version = index_.find_version(entry.request)) {
      versions.insert(*version);
    }
  }
  if (versions.empty()) {
    return;
  }
  is_reading_repeated_requests_ = true;
  context_.view.read_versions(*versions.begin(), *versions.rbegin(),
                              [this](const std::vector<TopologyRecord>& records) {
                                is_reading_repeated_requests_ = false;
                                context_.trigger.schedule_run(records.empty() ? kRetryDelay : Duration(0));
                                requests_.answer_requests(records);
                              });
}

void TopologyWriter::return_outdated_rollbacks(const TopologyRecord& head) {
  const auto is_outdated_rollback = [&](const TopologyRequest& request) {
    return request.restored_version() != 0 &&
           request.restored_version() < planners_.at(head.model_version()).get_start_version() &&
           !index_.find_version(request);
  };
  while (const TopologyRequest* const request = requests_.find_request(is_outdated_rollback)) {
    requests_.request_restored_states(request->call_id());
  }
}

void TopologyWriter::serve_requests(const TopologyRecord& head, const CommitRecord& commit_head) {
  return_outdated_rollbacks(head);
  const TopologyRequest* activation = requests_.find_request(
      [this](const TopologyRequest& request) { return request.has_model() && !index_.find_version(request); });
  if (activation == nullptr) {
    loader_.discard_model();
    proposed_references_.clear();
  } else if (!loader_.has_model(activation->model())) {
    proposed_references_.clear();
    loader_.start_loading(activation->model(), planners_.at(head.model_version()).get_directory(),
                          decode_mapping(make_step(*activation, head)));
  }
  std::vector<const TopologyRequest*> requests = select_requests(head);
  // Reports and changes take turns, so that neither starves. An activation must not be overtaken.
  std::vector<TopologyRequest> reported;
  if (requests.empty() || (!requests.front()->has_model() && !head.switching().has_report_time())) {
    reported = make_report_requests(head);
  }
  if (!reported.empty()) {
    requests.resize(reported.size());
    std::ranges::transform(reported, requests.begin(), [](const TopologyRequest& request) { return &request; });
  }
  if (requests.empty()) {
    return;
  }
  const std::int64_t time_ms = context_.get_time_ms();
  const TopologyVersion window_start = index_.compute_window_start(context_.environment.get_monotonic_time());
  std::vector<TopologyRecord> records;
  for (const TopologyRequest* request : requests) {
    TopologyRecord& record = records.emplace_back(
        make_next_record(records.empty() ? head : records.back(), *request, context_.cluster, commit_head, time_ms));
    record.set_recorded_time_ms(context_.clock.get_time_ms().value());  // Also while that time is unconfirmed.
    record.set_first_recognized_version(window_start);
    const PlannerDriver& driver = planners_.at(head.model_version());
    driver.attach_checkpoint(record);
    if (request->calibration_change().action() == CalibrationChange::ROLLBACK &&
        !restore_calibration(*request, driver.get_planner(), record)) {
      return;
    }
  }
  if (const TopologyRequest& first = *requests.front(); first.has_model()) {
    if (!proposal_ || proposal_->version() != head.version() + 1 || proposal_->request_id() != first.request_id() ||
        proposal_->model().digest() != first.model().digest()) {
      plan_activation(first, head);
      return;
    }
    set_activated_model(*proposal_, records.front());
    record_unidentified_elements(first, records.front());
    if (const std::shared_ptr<const TopologyPlanner> planner = loader_.find_planner(first.model());
        !translate_references(first, decode_mapping(make_step(first, head)), planner,
                              *records.front().mutable_tolerances()) ||
        !locate_calibration(*planner, records.front())) {
      return;
    }
  }
  if (move_updates_to_blobs(records)) {
    append_versions(std::move(records));
  }
}

bool TopologyWriter::restore_calibration(const TopologyRequest& request,
                                         const std::shared_ptr<const TopologyPlanner>& planner,
                                         TopologyRecord& record) {
  if (!record.tolerances().has_calibration()) {
    return true;
  }
  ToleranceRecord restored;
  *restored.mutable_calibration() = record.tolerances().calibration();
  const grid::ElementMapping mapping = decode_mapping(make_step(request, record));
  if (!translate_references(request, mapping, planner, restored)) {
    return false;
  }
  *record.mutable_tolerances()->mutable_calibration() = restored.calibration();
  return locate_calibration(*planner, record);
}

// After a failure the request leaves the queue, so that other changes pass it until its gateway repeats it.
bool TopologyWriter::translate_references(const TopologyRequest& request, const grid::ElementMapping& mapping,
                                          const std::shared_ptr<const TopologyPlanner>& planner,
                                          ToleranceRecord& tolerances) {
  if (translator_.apply_result(mapping, tolerances)) {
    return true;
  }
  const auto on_finished = [this, call_id = request.call_id()](bool is_stored) {
    const auto is_own = [call_id](const TopologyRequest& queued) { return queued.call_id() == call_id; };
    if (!is_stored && requests_.find_request(is_own) != nullptr) {
      spdlog::warn("request {:?} waits, because the calibration or the load profiles cannot be read or stored",
                   requests_.take_request(call_id).request.request_id());
    }
    finish_step(Duration(0));
  };
  is_step_in_flight_ = true;
  translator_.store_translation(tolerances, {mapping, std::bind_front(&TopologyPlanner::has_three_legs, planner)},
                                on_finished);
  return false;
}

bool TopologyWriter::locate_calibration(const TopologyPlanner& planner, TopologyRecord& record) {
  const std::shared_ptr<const Directory>& directory = planner.get_directory();
  if (!record.tolerances().has_calibration() || directory->areas_size() == 1) {
    return true;
  }
  const CalibrationLocator::Request request{record.tolerances().calibration(), record.model_version(),
                                            planner.get_model(), directory};
  if (const std::optional<BlobReference> index = locator_.find_index(request)) {
    *record.mutable_tolerances()->mutable_calibration() = *index;
    return true;
  }
  is_step_in_flight_ = true;
  locator_.store_index(request, [this] { finish_step(Duration(0)); });
  return false;
}

bool TopologyWriter::move_updates_to_blobs(std::vector<TopologyRecord>& records) {
  std::vector<Blob> new_blobs;
  std::map<Digest, BlobReference> references;
  for (TopologyRecord& record : records) {
    if (record.update_json().size() <= options_.inline_update_byte_limit) {
      continue;
    }
    record.set_update_blob_size(record.update_json().size());
    Blob blob = make_blob(std::exchange(*record.mutable_update_json(), {}), kPermanentSnapshotId,
                          context_.store_monitor.select_stores(record.update_blob_size()));
    const auto stored = stored_updates_.find(blob.reference().digest());
    *record.mutable_update_blob() =
        stored != stored_updates_.end() ? stored->second : new_blobs.emplace_back(std::move(blob)).reference();
    references[record.update_blob().digest()] = record.update_blob();
  }
  if (new_blobs.empty()) {
    return true;
  }
  is_step_in_flight_ = true;
  context_.blobs.put_blobs(std::move(new_blobs), kModelTransferTimeout, [this, references](bool is_durable) {
    if (is_durable) {
      stored_updates_ = references;
    }
    finish_step(Duration(0));
  });
  return false;
}

bool TopologyWriter::is_waiting_activation(const TopologyRequest& request) const {
  return request.has_model() && (is_proposal_overtakable_ || !loader_.is_ready_for_activation(request.model()));
}

std::vector<const TopologyRequest*> TopologyWriter::select_requests(const TopologyRecord& head) {
  std::vector<const TopologyRequest*> selected;
  std::unordered_set<std::string_view> request_ids;
  std::size_t byte_count = 0;
  const std::list<RequestQueue::Entry>& entries = requests_.get_entries();
  for (auto next = entries.begin(); next != entries.end() && selected.size() < kAppendRecordLimit;) {
    const auto& [gateway, request, expiry_time] = *next++;
    if (request.model_version() != head.model_version() || request.lookup_version() > 0 ||
        index_.find_version(request) || request_ids.contains(request.request_id()) || is_waiting_activation(request) ||
        (has_element_ids(request) && !update_mappings(head))) {
      continue;
    }
    if (is_overtaken(request, head, selected)) {
      if (!gateway.empty()) {
        refuse_if_outdated(request, head);
      }
      continue;
    }
    if (request.has_model()) {
      return selected.empty() ? std::vector{&request} : selected;
    }
    if (byte_count += request.update_json().size(); byte_count > kAppendByteLimit) {
      context_.trigger.schedule_run();
      break;
    }
    try {
      if (!gateway.empty() && has_element_ids(request)) {
        validate_request(request);
      }
      request_ids.insert(request.request_id());
      selected.push_back(&request);
    } catch (const InputError& error) {
      refuse_request(request.call_id(), error.what());
    }
  }
  return selected;
}

void TopologyWriter::refuse_if_outdated(const TopologyRequest& request, const TopologyRecord& head) {
  if (request.has_load_profile_change()) {
    if (request.load_profile_change().source_version() < head.version() && is_overtaken(request, head, {})) {
      refuse_request(request.call_id(), "the load profiles or the model have changed meanwhile; repeat the request");
    }
  } else if (request.calibration_change().source_version() < head.tolerances().version()) {
    // The gateway merges its causes again.
    refuse_request(request.call_id(), "a later version has changed the causes or the tolerances");
  }
}

bool TopologyWriter::update_mappings(const TopologyRecord& head) {
  if (!mappings_ || mappings_->get_newest_model_version() != head.model_version()) {
    mappings_.reset();
    if (const std::shared_ptr<const ModelActivation> activation = context_.view.find_activation(head)) {
      mappings_.emplace(*activation, head, head.model_version());
    }
  }
  return mappings_.has_value();
}

void TopologyWriter::validate_request(const TopologyRequest& request) const {
  const PlannerDriver& driver = planners_.at(request.model_version());
  if (!is_update_or_release(request)) {
    if (!mappings_.value().get_named_mapping(request.named_model_version()).is_identity()) {
      throw InputError("model {} has changed element IDs meanwhile; repeat the request", request.model_version());
    }
    return;
  }
  grid::TopologyChange change;
  if (request.switching().released_element_ids().empty()) {
    change = driver.validate_update(request.update_json());
  }
  for (const Id id : request.switching().released_element_ids()) {
    if (!driver.has_element(id)) {
      throw InputError("release: the network has no element {}", id);
    }
    change.push_back({id});
  }
  check_element_ids(change, request.named_model_version(), mappings_.value());
}

std::vector<TopologyRequest> TopologyWriter::make_report_requests(const TopologyRecord& head) {
  const PlannerDriver& driver = planners_.at(head.model_version());
  if (driver.get_read_version() != head.version()) {
    return {};
  }
  std::vector<TopologyRequest> requests =
      reports_.make_requests(driver.get_switch_table(), head.model_version(), get_max_report_time_ms());
  try {
    for (TopologyRequest& request : requests) {
      driver.validate_update(request.update_json());
      // The time of a report can come from the cluster's own clocks, so it must not confirm them.
      if (!context_.is_time_confirmed() && request.effective_time_ms() > context_.get_time_ms()) {
        request.clear_effective_time_ms();
      }
    }
  } catch (const InputError& error) {
    spdlog::error("discarding the queued switch reports: {}", error.what());
    reports_.clear_reports();
    return {};
  }
  return requests;
}

void TopologyWriter::plan_activation(const TopologyRequest& request, const TopologyRecord& head) {
  PlannerDriver& driver = planners_.at(head.model_version());
  const std::shared_ptr<const ModelActivation> previous_activation = context_.view.find_activation(head);
  const std::shared_ptr<const NetworkLayout> layout = find_reusable_layout(context_.view, request, head);
  const bool discards_states = request.accepts_lost_states() && driver.find_lost_version();
  if (!previous_activation || !layout ||
      (discards_states ? driver.is_task_running() : !driver.is_ready(head.version()))) {
    return;
  }
  // The gateway must compare that state with the new file's again, because no element inherits it.
  if (!discards_states &&
      driver.get_planner()->has_later_change(
          {request.unidentified_ids().data(), static_cast<std::size_t>(request.unidentified_ids_size())},
          request.restored_version())) {
    requests_.request_restored_states(request.call_id());
    context_.trigger.schedule_run();
    return;
  }
  std::shared_ptr<TopologyPlanner> planner;
  try {
    planner = loader_.find_planner(request.model());
    if (!request.restored_update_json().empty()) {
      planner->validate_update(request.restored_update_json());
    }
  } catch (const InputError& error) {
    refuse_request(request.call_id(), error.what());
    return;
  }
  TopologyRecord proposal;
  proposal.set_version(head.version() + 1);
  proposal.set_request_id(request.request_id());
  *proposal.mutable_model() = request.model();
  proposal.set_network_digest(planner->get_model().network_digest());
  *proposal.mutable_tolerances() = planner->get_model().tolerances();
  is_step_in_flight_ = true;
  driver.run_planner_task(
      [planner, sources = loader_.get_activation_sources(), previous_activation, discards_states,
       restored_json = request.restored_update_json(), restored_version = request.restored_version(),
       renumbering = decode_renumbering(request.renumbering()), layout,
       history = make_next_history(*previous_activation, request, head),
       switch_states = driver.get_switch_table().encode_states(),
       options = LayoutOptions{.stores = context_.stores,
                               .unwritable_stores = context_.store_monitor.get_unwritable_stores()}](
          TopologyPlanner& previous) {
        const RetainedStates retained = discards_states
                                            ? RetainedStates()
                                            : planner->compute_retained_states(previous, switch_states, renumbering,
                                                                               restored_json, restored_version);
        return planner->plan_activation(*sources, retained, *previous_activation, history, *layout, options);
      },
      [this, proposal](std::vector<Blob> blobs) {
        TopologyRecord record = proposal;
        *record.mutable_activation() = blobs.front().reference();
        store_proposal(std::move(record), std::move(blobs));
      });
}

void TopologyWriter::store_proposal(TopologyRecord record, std::vector<Blob> blobs) {
  if (!blobs.empty()) {
    *record.mutable_base_layout() = blobs.back().reference();
    context_.blobs.cache_blob(blobs.back().content());
  }
  std::vector<std::string> references;
  std::erase_if(blobs, [&](const Blob& blob) {
    return proposed_references_.contains(references.emplace_back(blob.reference().SerializeAsString()));
  });
  // Hints take seconds, so changes overtake them. The plans that those invalidate are few, and are not overtaken again.
  is_proposal_overtakable_ = record.version() > kInitialTopologyVersion && proposed_references_.empty() &&
                             !context_.store_monitor.get_unwritable_stores().empty();
  if (is_proposal_overtakable_) {
    finish_step(Duration(0));
  }
  context_.blobs.put_blobs(std::move(blobs), kModelTransferTimeout,
                           [this, references, record = std::move(record)](bool is_durable) {
                             if (is_durable) {
                               proposal_ = record;
                               proposed_references_.insert(references.begin(), references.end());
                             }
                             if (std::exchange(is_proposal_overtakable_, false)) {
                               context_.trigger.schedule_run();
                             } else {
                               finish_step(Duration(0));
                             }
                           });
}

// Any answer of etcd changes the view, which starts the next step without the delay.
void TopologyWriter::append_versions(std::vector<TopologyRecord> records) {
  is_step_in_flight_ = true;
  append_topologies(context_, std::move(records), [this] { finish_step(kRetryDelay); });
}

// The request may have been recorded under a later model, in which it is valid. So the refusal waits for a barrier, and
// otherwise the gateway repeats the request.
void TopologyWriter::refuse_request(std::uint64_t call_id, const std::string& reason) {
  context_.view.get_log_reader().read_heads(
      [this, entry = requests_.take_request(call_id), reason](const std::optional<LogHeads>& heads) {
        if (heads && heads->topology && heads->topology->record.model_version() == entry.request.model_version()) {
          requests_.send_refusal(entry, reason);
        }
      });
}

void TopologyWriter::finish_step(Duration delay) {
  is_step_in_flight_ = false;
  context_.trigger.schedule_run(delay);
}

}  // namespace gridse::protocol
