#include "records/calibration/kept_causes.h"

namespace gridse::protocol {

void encode_causes(std::span<const grid::KeptCause> causes, KeptCauses::Group& group) {
  group.clear_causes();
  for (const grid::KeptCause& cause : causes) {
    KeptCauses::Cause& stored = *group.add_causes();
    stored.set_id(cause.key.id);
    stored.set_leg(cause.key.leg);
    stored.set_first_variance(cause.variance[0]);
    stored.set_second_variance(cause.variance[1]);
    stored.set_is_sensor_fault(cause.is_sensor_fault);
  }
}

std::vector<grid::KeptCause> decode_causes(const KeptCauses::Group& group) {
  std::vector<grid::KeptCause> causes;
  for (const KeptCauses::Cause& stored : group.causes()) {
    causes.push_back({{stored.id(), static_cast<std::uint8_t>(stored.leg())},
                      {stored.first_variance(), stored.second_variance()},
                      stored.is_sensor_fault()});
  }
  return causes;
}

std::shared_ptr<const Proposals> make_cause_proposals(const KeptCauses& record) {
  calibration::Proposal proposal;
  for (const KeptCauses::Group& group : record.groups()) {
    calibration::merge_causes(decode_causes(group), proposal.calibration.causes);
  }
  return std::make_shared<const Proposals>(1, proposal);
}

}  // namespace gridse::protocol
