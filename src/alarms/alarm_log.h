#pragma once

// The alarm log: the alarms of the AlarmStates, and all that those have evicted (journal/alarm-log.md).
//
// The transaction that evicts alarms puts them under a key of their own. Once an area has enough, they move into a
// block, which is stored, listed, expired and backed up like a block of aggregates.

#include "aggregates/scrubber.h"
#include "alarms/alarm_store.h"

namespace gridse::alarms {

inline constexpr int kAlarmsPerBlock = 256;

// Selects the alarms that were active at some time of the inclusive range.
struct LogQuery {
  std::int64_t from_ms = 0;
  std::int64_t to_ms = std::numeric_limits<std::int64_t>::max();
  // Only those that were raised before this time.
  std::int64_t before_ms = std::numeric_limits<std::int64_t>::max();
  // Empty for all feeders.
  std::set<Id> feeder_ids;
  // At least 1. The result exceeds it only by alarms that were raised together with its last one.
  std::size_t limit = 1;
};

struct LogPage {
  // By descending raised_snapshot_id and ID.
  std::vector<Alarm> alarms;
  // Set if the limit has excluded alarms. As `before_ms`, it selects exactly those.
  std::optional<std::int64_t> next_before_ms;
};

// Each operation fails with UnavailableError if etcd or the stores do not complete it.
class AlarmLog {
 public:
  explicit AlarmLog(protocol::Reader& reader) : reader_(reader) {}

  // Moves the evicted alarms of `area` from etcd into a block, if there are kAlarmsPerBlock. Returns whether it has.
  // Only its compare-and-swap has an effect, so any number of calls may overlap or be interrupted.
  Future<bool> archive_evicted_alarms(std::int64_t area);
  // The result reflects every evaluation and acknowledgement that was stored before the call. It omits the
  // unreadable blocks whose loss is accepted, and `scrubber` looks for others if it fails.
  Future<std::shared_ptr<LogPage>> read_alarms(const LogQuery& query, aggregates::Scrubber& scrubber);

 private:
  // `blocks` are the unread ones, by ascending end time.
  Future<std::shared_ptr<LogPage>> read_blocks(const std::shared_ptr<aggregates::Blocks>& blocks, const LogQuery& query,
                                               const aggregates::Losses& accepted_losses,
                                               const std::shared_ptr<LogPage>& page);

  protocol::Reader& reader_;
  aggregates::BlockStore blocks_{reader_};
};

}  // namespace gridse::alarms
