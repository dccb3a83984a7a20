#pragma once

// Conversions to and from the parts of KeptCauses.

#include "calibration/lost_readings.h"
#include "records/calibration/proposals.h"

namespace gridse::protocol {

void encode_causes(std::span<const grid::KeptCause> causes, KeptCauses::Group& group);
std::vector<grid::KeptCause> decode_causes(const KeptCauses::Group& group);

KeptCauses::Archive encode_archive(std::int64_t alarm_id, std::int64_t snapshot_id,
                                   const calibration::PublishedFeeders& feeders);
// Returns `feeders` with the archived readings in place of their own, and without stale zones and rejected values.
// A sensor that has replaced another at its terminal gets that one's reading.
calibration::PublishedFeeders decode_archive(const KeptCauses::Archive& archive, calibration::PublishedFeeders feeders);

// Returns the causes of all groups as a proposal that replaces no entry of a calibration.
std::shared_ptr<const Proposals> make_cause_proposals(const KeptCauses& record);

}  // namespace gridse::protocol
