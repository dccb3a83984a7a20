#include "coordinator/topology/tolerance_updater.h"

#include <cmath>

#include "cluster/tolerance_record.h"

namespace gridse::protocol {
namespace {

bool are_all_finite(std::span<const double> values) {
  return std::ranges::all_of(values, [](double value) { return std::isfinite(value); });
}

}  // namespace

// Every later version inherits a stored value, so one that is not finite must never reach the log.
void ToleranceUpdater::add_snapshot(const ToleranceRecord& used, const estimation::Evidence& evidence) {
  const std::optional<TopologyEntry>& head = context_.view.get_heads().topology;
  if (!head || head->record.tolerances().version() != used.version() || !are_all_finite(evidence.sums)) {
    return;
  }
  if (const grid::FixedTolerances fixed = decode_fixed_tolerances(used); std::exchange(fixed_, fixed) != fixed) {
    learner_ = estimation::ToleranceLearner(fixed);
  }
  if (const auto proposal = learner_.add_snapshot(decode_tolerances(used), evidence);
      proposal && are_all_finite(proposal->values)) {
    // The peers' proposals may differ. Their request_id is equal, so the log takes one.
    TopologyRequest request;
    request.set_request_id(fmt::format("gridse-tolerances-{}", used.version()));
    request.set_model_version(head->record.model_version());
    *request.mutable_tolerances() = encode_tolerances(fixed_, *proposal);
    writer_.add_own_request(std::move(request));
  }
}

}  // namespace gridse::protocol
