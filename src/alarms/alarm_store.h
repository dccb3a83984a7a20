#pragma once

// The AlarmStates in etcd. Every write is a compare-and-swap, so an evaluation cannot overwrite an acknowledgement or a
// newer evaluation. Each operation fails with UnavailableError if etcd does not answer.

#include <map>
#include <set>

#include "alarms/alarms.pb.h"
#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::alarms {

using protocol::Future;

inline constexpr const char* kSettingsKey = "gridse/alarms/settings";
inline constexpr const char* kAreaKeyPrefix = "gridse/alarms/area/";
inline constexpr const char* kEvictionKeyPrefix = "gridse/alarms/evicted/";
// The IDs of the alarms of area N follow N times this number.
inline constexpr std::int64_t kAlarmIdsPerArea = 10'000'000'000;

std::string get_area_key(std::int64_t area);
// Its state has only the evaluated_snapshot_id and the evaluator_id of the area's. Releases up to 0.3.0 lack it.
std::string get_progress_key(std::int64_t area);
// Its state has only the evicted_alarms and the evaluated_snapshot_id of one evaluation.
std::string get_eviction_key(std::int64_t area, std::int64_t snapshot_id);

// By area.
using AreaStates = std::map<std::int64_t, AlarmState>;

struct StoredState {
  // Has the current settings.
  AlarmState state;
  std::int64_t revision = 0;
  // The end of the commit log at the time of the read; 0 if the log is empty.
  std::int64_t decided_snapshot_id = 0;
};

// The areas whose alarms may overlap with those of one area. That requires an *exchange*: switching or an activation
// has moved nodes into or out of it.
struct RelatedAreas {
  // Empty if they are unknown.
  std::optional<std::set<std::int64_t>> areas = std::set<std::int64_t>();
  // The last snapshot that may have had an exchange.
  std::int64_t exchange_snapshot_id = 0;
};

struct ClaimResult {
  AreaStates states;
  // Of the other areas. Each has only the claimed `open_alarms`, and the snapshot that was decided at its time.
  AreaStates claims;
};

enum class Consistency : std::uint8_t {
  kLinearizable,  // writes a barrier through etcd's log
  kSerializable,  // may be out of date
};

class AlarmStore {
 public:
  using Update = std::function<void(AlarmState&)>;
  using Operations = std::vector<protocol::Operation>;

  explicit AlarmStore(protocol::Environment& environment) : environment_(environment) {}

  Future<StoredState> read_state(const std::string& key, Consistency consistency);
  // Reads the areas of all models so far, from `first_area` on. It omits those that were never evaluated.
  Future<AreaStates> read_areas(std::int64_t first_area, Consistency consistency);
  // Announces the alarms that `area` is about to store, and reads the related areas in the same transaction. So of two
  // areas that raise one violation, the second finds the claim or the alarm of the first. It reads all areas if any has
  // claimed alarms after an exchange that is later than claim.evaluated_snapshot_id.
  Future<ClaimResult> claim_alarms(std::int64_t area, const AlarmState& claim, const RelatedAreas& related);
  // Replaces `stored` with `state`, and ends the area's claim. It keeps the acknowledgements since `stored` was read,
  // and fails with UnavailableError if there has been another evaluation. The same transaction stores the evicted
  // alarms under their own key. Returns the stored state, which lacks them.
  Future<AlarmState> store_evaluation(std::int64_t area, const StoredState& stored, const AlarmState& state);
  // Returns the updated state once it is durable. `update` runs again after a conflict, so it must be idempotent. If it
  // throws or changes nothing, nothing is written. Otherwise `operations` are applied with the write. The updates of
  // one store run in sequence, so that they do not conflict with each other.
  Future<AlarmState> update_state(const std::string& key, Update update, Operations operations = {});

 private:
  // Returns false if the stored state's revision is not `revision`.
  Future<bool> replace_state(const std::string& key, std::int64_t revision, AlarmState state, Operations operations);
  Future<AlarmState> apply_update(const std::string& key, const Update& update, const Operations& operations,
                                  int remaining_attempt_count);

  protocol::Environment& environment_;
  Future<std::monostate> last_update_{std::monostate()};
};

}  // namespace gridse::alarms
