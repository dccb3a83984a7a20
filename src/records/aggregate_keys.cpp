#include "records/aggregate_keys.h"

#include <fmt/format.h>

#include "cluster/record_codec.h"
#include "records/aggregates.pb.h"

namespace gridse::protocol {

std::string format_aggregate_key(const char* prefix, Index area) { return fmt::format("{}{:010}", prefix, area); }

RangeOperation make_prefix_range(const char* prefix) { return {prefix, std::string(prefix) + '\xff'}; }

std::int64_t find_saved_time(const std::vector<KeyValue>& cursors) {
  if (cursors.empty()) return 0;
  const auto first_cursor = decode_record<AggregateCursor>(cursors.front().value);
  std::int64_t time_ms = first_cursor.saved_time_ms();
  for (Index area = 0; area < first_cursor.area_count(); ++area) {
    if (area == cursors.size() || cursors[area].key != format_aggregate_key(kAggregateCursorPrefix, area)) return 0;
    time_ms = std::min(time_ms, decode_record<AggregateCursor>(cursors[area].value).saved_time_ms());
  }
  return time_ms;
}

}  // namespace gridse::protocol
