#include "coordinator/topology/layout_builder.h"

#include <ranges>

#include "records/model/area_planner.h"

namespace gridse::protocol {
namespace {

// A renewal of all areas takes at most this many layouts.
constexpr std::size_t kRenewalStepCount = 16;
// In resend intervals: how long hosts that answer may take, before the coordinator plans the area too. If more than
// kSlowAreaLimit areas are slow, that would only add to an overload, so they get kFailureTimeout.
constexpr int kSlowHostIntervalCount = 4;
constexpr int kSlowAreaLimit = 2;

}  // namespace

LayoutBuilder::LayoutBuilder(CoordinatorContext& context, std::shared_ptr<const NetworkLayout> base, Target target)
    : context_(context), base_(std::move(base)), target_(std::move(target)) {
  for (Index area = 0; area < base_->areas.size(); ++area) {
    const Layout& layout = *base_->areas[area];
    if (!layout.has_conditions() || layout.conditions().states() != target_.states.at(area) ||
        renewed_areas_.contains(area)) {
      start_job(area, layout.conditions().supply());
    }
  }
}

std::set<Index> LayoutBuilder::select_renewed_areas() const {
  std::vector<std::pair<SnapshotId, Index>> expiries;
  for (const LayoutIndex::Entry& entry : base_->index->areas()) {
    expiries.emplace_back(get_expiry_id(entry.layout()), expiries.size());
  }
  std::ranges::sort(expiries);
  const std::size_t count = target_.is_renewal ? (expiries.size() + kRenewalStepCount - 1) / kRenewalStepCount : 0;
  std::set<Index> areas;
  for (const auto& [expiry_id, area] : expiries) {
    if (expiry_id < (areas.size() < count ? target_.options.expiry_id : target_.snapshot_id)) {
      areas.insert(area);
    }
  }
  return areas;
}

void LayoutBuilder::start_job(Index area, const std::string& supply) {
  AreaJob& job = jobs_[area] = {.start_time = context_.environment.get_monotonic_time()};
  job.resend_time = job.start_time;
  job.is_local = !context_.tree.has_area_nodes() || base_->areas.size() == 1;
  PlanRequest& request = *job.message.mutable_plan_request();
  *request.mutable_model() = target_.model;
  *request.mutable_directory() = base_->index->directory();
  request.set_area(area);
  request.mutable_conditions()->set_states(target_.states[area]);
  request.mutable_conditions()->set_supply(supply);
  *request.mutable_stored_layout() = base_->index->areas(static_cast<int>(area)).layout();
  request.set_is_renewal(renewed_areas_.contains(area));
  request.set_expiry_id(target_.options.expiry_id);
  request.mutable_unwritable_stores()->Assign(target_.options.unwritable_stores.begin(),
                                              target_.options.unwritable_stores.end());
  request.set_digest(compute_digest(request.SerializeAsString()));
}

// Hosts that know different stores give different references, so a durable result replaces the first one.
void LayoutBuilder::add_reply(const PlanReply& reply) {
  for (auto& [area, job] : jobs_) {
    if (job.message.plan_request().digest() != reply.request_digest() || job.is_durable()) {
      continue;
    }
    job.is_acknowledged = true;
    if (reply.has_entry() && (!job.result || reply.is_durable())) {
      if (!job.result || job.result->entry().SerializeAsString() != reply.entry().SerializeAsString()) {
        index_.reset();
      }
      job.result = reply;
      context_.trigger.schedule_run();
    }
  }
}

void LayoutBuilder::send_due_requests() {
  const Duration time = context_.environment.get_monotonic_time();
  const Duration resend_interval = kResendDelay + context_.cluster.round_trip;
  const auto is_pending_here = [](const auto& entry) { return entry.second.is_local && !entry.second.is_durable(); };
  std::ptrdiff_t local_count = std::ranges::count_if(jobs_, is_pending_here);
  const Duration slow_host_timeout =
      std::ranges::count(std::views::values(jobs_), false, &AreaJob::is_durable) > kSlowAreaLimit
          ? kFailureTimeout
          : resend_interval * kSlowHostIntervalCount;
  for (auto& [area, job] : jobs_) {
    if (job.is_durable()) {
      continue;
    }
    const Duration takeover_time =
        job.start_time +
        (job.is_acknowledged ? slow_host_timeout : resend_interval + (2 * kHedgeDelay) + context_.cluster.round_trip);
    if (!job.is_local && time < takeover_time) {
      context_.trigger.schedule_run(takeover_time - time);
    } else if (!job.is_local && local_count < std::max(kSlowAreaLimit, context_.environment.get_core_count())) {
      ++local_count;
      job.is_local = true;
      job.resend_time = time;
    }
    if (time >= job.resend_time) {
      job.resend_time = time + resend_interval;
      if (job.is_local) {
        context_.planning.add_request(context_.environment.get_node_name(), job.message.plan_request());
      }
      if (context_.tree.has_area_nodes() && base_->areas.size() > 1) {
        broadcast_message(context_.environment, context_.tree.get_hosts({area, 1}, base_->areas.size()), job.message);
      }
    }
    context_.trigger.schedule_run(job.resend_time - time);
  }
}

bool LayoutBuilder::check_supplies() {
  std::vector<const AreaConditions*> conditions;
  for (const std::shared_ptr<const Layout>& layout : base_->areas) {
    conditions.push_back(&layout->conditions());
  }
  for (const auto& [area, job] : jobs_) {
    conditions[area] = &job.result.value().conditions();
  }
  bool are_all_equal = true;
  for (Index area = 0; const std::string& supply : resolve_supplies(conditions)) {
    if (supply != conditions[area]->supply()) {
      are_all_equal = false;
      start_job(area, supply);
    }
    ++area;
  }
  return are_all_equal;
}

void LayoutBuilder::store_index() {
  LayoutIndex index = *base_->index;
  for (const auto& [area, job] : jobs_) {
    *index.mutable_areas(static_cast<int>(area)) = job.result.value().entry();
  }
  const Blob blob = make_index_blob(std::move(index), target_.options);
  context_.blobs.cache_blob(blob.content());
  index_ = blob.reference();
  is_index_durable_ = false;
  scope_.cancel_pending_work();
  context_.blobs.put_blobs({blob}, kModelTransferTimeout, scope_.guard_callback([this](bool is_durable) {
    is_index_durable_ = is_durable;
    if (!is_durable) {
      index_.reset();
    }
    context_.trigger.schedule_run();
  }));
}

std::optional<BlobReference> LayoutBuilder::advance_builder() {
  const auto jobs = std::views::values(jobs_);
  if (!index_ && std::ranges::all_of(jobs, [](const AreaJob& job) { return job.result.has_value(); }) &&
      check_supplies()) {
    store_index();
  }
  send_due_requests();
  return is_index_durable_ && std::ranges::all_of(jobs, &AreaJob::is_durable) ? index_ : std::nullopt;
}

}  // namespace gridse::protocol
