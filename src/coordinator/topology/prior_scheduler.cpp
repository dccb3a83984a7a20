#include "coordinator/topology/prior_scheduler.h"

#include "records/calibration/load_priors.h"

namespace gridse::protocol {

void PriorScheduler::advance_scheduler() {
  profiles_.evict_idle_entries();
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (!head || !head->record.tolerances().has_load_profiles() || !context_.is_time_confirmed()) {
    return;
  }
  const ToleranceRecord& current = head->record.tolerances();
  const std::shared_ptr<const LoadProfiles> profiles = profiles_.find_or_load(current.load_profiles());
  if (!profiles) {
    return;
  }
  // The lead lets the workers compile their plans before the hour's first snapshot.
  const std::int64_t lead_ms = (context_.cluster.period * 3 / 4).count();
  const BlobReference& priors = select_load_priors(*profiles, context_.get_time_ms() + lead_ms);
  // A peer whose clock is ahead may have begun the next hour.
  const BlobReference& next_priors = select_load_priors(*profiles, context_.get_time_ms() + (2 * lead_ms));
  if (const Digest& digest = current.load_priors().digest();
      digest == priors.digest() || digest == next_priors.digest()) {
    return;
  }
  TopologyRequest request;
  request.set_request_id(fmt::format("gridse-priors-{}", current.version()));
  request.set_model_version(head->record.model_version());
  LoadProfileChange& change = *request.mutable_load_profile_change();
  change.set_source_version(head->record.version());
  change.set_replaced_digest(current.load_profiles().digest());
  *change.mutable_profiles() = current.load_profiles();
  *change.mutable_priors() = priors;
  writer_.add_own_request(std::move(request));
}

}  // namespace gridse::protocol
