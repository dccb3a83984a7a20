#include "area/planning_service.h"

#include "cluster/record_codec.h"
#include "records/model/area_planner.h"

namespace gridse::protocol {
namespace {

// Of the loads that no request waits for.
constexpr std::size_t kAdvanceLoadLimit = 4;

}  // namespace

PlanningService::PlanningService(Environment& environment, const StorePool& stores, BlobClient& blobs,
                                 LayoutCache& layouts, MessageSender send_message, Callback on_load)
    : environment_(environment),
      stores_(stores),
      blobs_(blobs),
      layouts_(layouts),
      send_message_(std::move(send_message)),
      on_load_(std::move(on_load)) {}

PlanningService::PlannerSlot& PlanningService::use_slot(const BlobReference& model, Index area) {
  PlannerSlot& slot = slots_[{model.digest(), area}];
  slot.last_use_time = environment_.get_monotonic_time();
  return slot;
}

bool PlanningService::prepare_planners(const BlobReference& model, const BlobReference& directory,
                                       std::span<const Index> areas) {
  std::vector<Index> missing_areas;
  std::ranges::copy_if(areas, std::back_inserter(missing_areas),
                       [&](Index area) { return !use_slot(model, area).planner; });
  for (const Index area : missing_areas) {
    if (running_load_count_ < kAdvanceLoadLimit && !use_slot(model, area).is_busy) {
      start_loading(model, directory, area);
    }
  }
  return missing_areas.empty();
}

// An undivided model is read once for all areas that are needed.
void PlanningService::start_loading(const BlobReference& model, const BlobReference& directory_reference, Index area) {
  const std::shared_ptr<const Directory> directory = layouts_.find_directory(directory_reference);
  if (!directory) {
    return;
  }
  std::vector<Index> areas;
  for (auto& [key, slot] : slots_) {
    if (key.first == model.digest() && !slot.planner && !slot.is_busy &&
        (key.second == area || !is_divided(*directory))) {
      slot.is_busy = true;
      areas.push_back(key.second);
    }
  }
  ++running_load_count_;
  if (!needs_model_record(*directory)) {
    load_planners(model.digest(), {}, directory, areas);
    return;
  }
  read_model_blobs(blobs_, scope_, {model}, [=, this](const std::optional<ModelContents>& contents) {
    if (contents) {
      load_planners(model.digest(), decode_record<Model>(contents->at(model.digest())), directory, areas);
    } else {
      finish_loading(model.digest(), areas, {});
    }
  });
}

void PlanningService::load_planners(const Digest& model_digest, const Model& model,
                                    const std::shared_ptr<const Directory>& directory,
                                    const std::vector<Index>& areas) {
  const auto create_planners = [model, directory, areas](ModelContents contents) {
    const ModelParts parts(model, directory, std::move(contents));
    std::vector<std::shared_ptr<AreaPlanner>> planners(areas.size());
    std::ranges::transform(areas, planners.begin(),
                           [&parts](Index area) { return std::make_shared<AreaPlanner>(parts, area); });
    return planners;
  };
  const auto finish = std::bind_front(&PlanningService::finish_loading, this, model_digest, areas);
  read_model_blobs(
      blobs_, scope_, list_part_blobs(model, *directory, areas), [=, this](std::optional<ModelContents> contents) {
        if (contents) {
          scope_.run_task(
              [create_planners, loaded = *std::move(contents)]() mutable { return create_planners(std::move(loaded)); },
              finish);
        } else {
          finish(std::vector<std::shared_ptr<AreaPlanner>>());
        }
      });
}

void PlanningService::finish_loading(const Digest& model_digest, const std::vector<Index>& areas,
                                     const std::vector<std::shared_ptr<AreaPlanner>>& planners) {
  --running_load_count_;
  for (std::size_t index = 0; index < areas.size(); ++index) {
    slots_[{model_digest, areas[index]}] = {.planner = planners.empty() ? nullptr : planners[index],
                                            .last_use_time = environment_.get_monotonic_time()};
  }
  advance_service();
  on_load_();
}

void PlanningService::add_request(const std::string& coordinator, const PlanRequest& request) {
  advance_service();
  const auto [entry, is_new] = jobs_.try_emplace(request.digest());
  Job& job = entry->second;
  if (is_new) {
    job.request = request;
    job.reply.set_request_digest(request.digest());
  }
  job.coordinators.insert(coordinator);
  send_reply(job, coordinator);
  if (!job.has_started) {
    job.expiry_time = environment_.get_monotonic_time() + kFailureTimeout;
    start_job(job);
  }
}

void PlanningService::advance_service() {
  const Duration time = environment_.get_monotonic_time();
  std::erase_if(jobs_, [time](const auto& entry) { return entry.second.expiry_time <= time; });
  for (auto& [digest, job] : jobs_) {
    if (!job.has_started) {
      start_job(job);
    }
  }
  std::erase_if(slots_, [time](const auto& entry) {
    return !entry.second.is_busy && time - entry.second.last_use_time > kCacheIdleTimeout;
  });
}

void PlanningService::start_job(Job& job) {
  const PlanRequest& request = job.request;
  PlannerSlot& slot = use_slot(request.model(), request.area());
  const std::shared_ptr<const Layout> stored = layouts_.find_area(request.stored_layout());
  if (!slot.planner && !slot.is_busy) {
    start_loading(request.model(), request.directory(), request.area());
  }
  if (!slot.planner || slot.is_busy || !stored) {
    return;
  }
  slot.is_busy = job.has_started = true;
  job.expiry_time = Duration::max();
  scope_.run_task(
      [planner = slot.planner, request, stored,
       options = LayoutOptions{stores_,
                               request.expiry_id(),
                               static_cast<unsigned>(environment_.get_core_count()),
                               {request.unwritable_stores().begin(), request.unwritable_stores().end()}}] {
        return planner->plan_changes(request.conditions(), request.stored_layout(), *stored, request.is_renewal(),
                                     options);
      },
      [this, &slot, &job](PlannedArea planned) {
        slot.is_busy = false;
        *job.reply.mutable_entry() = std::move(planned.entry);
        *job.reply.mutable_conditions() = std::move(planned.conditions);
        job.reply.mutable_conditions()->clear_states();
        store_blobs(job, std::move(planned.blobs));
        advance_service();
      });
}

// The result is kept only briefly, because an equal request may follow the loss of these blobs.
void PlanningService::store_blobs(Job& job, std::vector<Blob> blobs) {
  const auto finish_write = [this, &job](bool is_durable) {
    job.expiry_time = environment_.get_monotonic_time() + (is_durable ? kRetryDelayLimit : Duration(0));
    job.reply.set_is_durable(is_durable);
    std::ranges::for_each(job.coordinators, std::bind_front(&PlanningService::send_reply, this, std::cref(job)));
  };
  if (blobs.empty()) {
    finish_write(true);
    return;
  }
  blobs_.cache_blob(blobs.back().content());
  blobs_.put_blobs(std::move(blobs), kModelTransferTimeout, scope_.guard_callback(finish_write));
  std::ranges::for_each(job.coordinators, std::bind_front(&PlanningService::send_reply, this, std::cref(job)));
}

void PlanningService::send_reply(const Job& job, const std::string& coordinator) const {
  Envelope message;
  *message.mutable_plan_reply() = job.reply;
  send_message_(coordinator, message);
}

}  // namespace gridse::protocol
