#include "records/accepted_loss.h"

#include <algorithm>

namespace gridse::protocol {

SnapshotRange parse_accepted_loss(const KeyValue& entry) {
  const std::string ids = entry.key.substr(std::string_view(kAcceptedLossKeyPrefix).size());
  SnapshotRange range;
  range.set_first_snapshot_id(std::stoll(ids));
  range.set_last_snapshot_id(std::stoll(ids.substr(ids.find('-') + 1)));
  return range;
}

const SnapshotRange* find_loss(const std::vector<SnapshotRange>& losses, std::int64_t first_ms, std::int64_t last_ms) {
  const auto loss = std::ranges::find_if(losses, [=](const SnapshotRange& range) {
    return range.first_snapshot_id() <= first_ms && last_ms <= range.last_snapshot_id();
  });
  return loss == losses.end() ? nullptr : &*loss;
}

}  // namespace gridse::protocol
