#pragma once

// The AlarmStates in etcd. Every write is a compare-and-swap, so an evaluation cannot overwrite an acknowledgement or a
// newer evaluation. Each operation fails with UnavailableError if etcd does not answer.
//
// An acknowledgement is written under a small key of its own, because an area's state can have a megabyte. Each read
// merges the two, so the next evaluation stores it in the state.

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

// Returns the two reads of the areas from `first_area` on, whose results decode_area_states takes.
std::array<protocol::RangeOperation, 2> make_area_reads(std::int64_t first_area);
AreaStates decode_area_states(const std::vector<protocol::KeyValue>& states,
                              const std::vector<protocol::KeyValue>& acknowledgements);

struct StoredState {
  // Has the current settings and acknowledgements.
  AlarmState state;
  std::int64_t revision = 0;
  // Of an area. Its `open_alarms` are the acknowledgements that the area's key lacks.
  AlarmState acknowledgements;
  std::int64_t acknowledgement_revision = 0;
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
  // `acknowledgement` has only the ID, the author and the time. Returns the alarm with its first acknowledgement once
  // that is durable, or std::nullopt if it is not listed.
  Future<std::optional<Alarm>> acknowledge_alarm(const Alarm& acknowledgement);
  // Returns the updated state once it is durable. `update` runs again after a conflict, so it must be idempotent. If it
  // throws or changes nothing, nothing is written. Otherwise `operations` are applied with the write. The updates of
  // one store run in sequence, so that they do not conflict with each other.
  Future<AlarmState> update_state(const std::string& key, Update update, Operations operations = {});

 private:
  using SharedState = std::shared_ptr<const AlarmState>;

  // Those of one area that wait for the same write.
  struct AcknowledgementBatch {
    AlarmState acknowledgements;
    Future<SharedState> result;
  };

  // Starts `write` when the earlier ones have ended.
  template <typename Write>
  std::invoke_result_t<Write> run_in_sequence(Write write);
  Future<SharedState> store_acknowledgements(std::int64_t area, const AlarmState& acknowledgements,
                                             int remaining_attempt_count);
  // Returns false if the state has changed since `stored` was read.
  Future<bool> replace_state(const std::string& key, const StoredState& stored, AlarmState state,
                             Operations operations);
  Future<AlarmState> apply_update(const std::string& key, const Update& update, const Operations& operations,
                                  int remaining_attempt_count);

  protocol::Environment& environment_;
  std::map<std::int64_t, AcknowledgementBatch> waiting_batches_;
  Future<std::monostate> last_update_{std::monostate()};
};

}  // namespace gridse::alarms
