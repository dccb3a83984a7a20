#pragma once

// Keeps the verdicts on one area's frozen values and steps in etcd (frozen_verdicts.proto), so that they outlast every
// gateway. Any gateway that receives frames of the area writes them, by compare-and-swap. An area of a new model
// inherits the verdicts on its sensors from all areas of the earlier models (journal/frozen-readings.md).

#include <variant>

#include "cluster/scheduling.h"
#include "gateway/frozen_verdicts.pb.h"
#include "grid/freeze_detector.h"
#include "grid/step_detector.h"
#include "records/model/model_history.h"

namespace gridse::protocol {

struct AreaCatalog {
  TopologyVersion model_version = 0;
  Index area = 0;
  Index area_count = 0;
  std::shared_ptr<const grid::FrameCatalog> catalog;
  // To `model_version`.
  std::shared_ptr<const ModelMappings> mappings;

  // Returns the index in `catalog` of a reading of the model `version`, or std::nullopt if this area lacks it.
  [[nodiscard]] std::optional<Index> find_reading(TopologyVersion version, Id sensor_id, Index reading_offset) const;

  [[nodiscard]] StepVerdict encode_step(const grid::Step& step) const;
  // `entry` is of the model `version`. Returns std::nullopt if this area lacks its sensor.
  [[nodiscard]] std::optional<grid::Step> decode_step(TopologyVersion version, const StepVerdict& entry) const;
};

class VerdictStore {
 public:
  using Verdict = std::variant<grid::OverdueValue, grid::Step>;

  // Starts reading. The references must outlive the store.
  VerdictStore(Environment& environment, const AreaCatalog& area, grid::FreezeDetector& detector,
               grid::StepDetector& step_detector);

  // Whether the detector has the stored verdicts, or etcd has not answered within kFailureTimeout.
  [[nodiscard]] bool is_loaded() const;
  // The next write includes `verdict`, unless the detector has seen a later value by then.
  void add_verdict(const Verdict& verdict);
  // Passes all verdicts to the detector, and removes those that it refuses.
  void apply_verdicts();
  // Saves the changes soon. One write covers a snapshot's burst of frames.
  void schedule_write() { trigger_.schedule_run(kResendDelay); }
  // Called once no snapshot uses an earlier model any longer.
  void finish_inheritance();

 private:
  // By reading index, and by the index of the alternative.
  using Verdicts = std::map<std::pair<Index, std::size_t>, Verdict>;

  struct Part {
    Verdicts verdicts;
    std::int64_t revision = 0;
    bool is_changed = false;
  };

  // What the pages of one read have shown of an earlier model.
  struct EarlierModel {
    std::vector<Verdict> verdicts;
    Index inherited_area_count = 0;
    bool is_complete = false;
  };
  using EarlierModels = std::map<TopologyVersion, EarlierModel>;

  enum class Inheritance : std::uint8_t { kUnread, kProvisional, kFinal, kSaved };

  // Returns whether its detector has adopted it.
  bool restore_verdict(const Verdict& verdict);
  void start_next_transaction();
  void run_transaction(Transaction transaction, const std::function<void(const TransactionResult&)>& on_result);
  void read_parts();
  void read_earlier_models(const std::string& first_key, EarlierModels models, bool is_final);
  void inherit_verdicts(const EarlierModels& models, bool is_final);
  void write_parts();
  void write_inheritance_marker();
  [[nodiscard]] std::vector<Verdict> decode_verdicts(TopologyVersion version, const FrozenVerdicts& record) const;
  [[nodiscard]] std::string encode_verdicts(const Verdicts& verdicts) const;

  Environment& environment_;
  const AreaCatalog& area_;
  grid::FreezeDetector& detector_;
  grid::StepDetector& step_detector_;
  std::string key_prefix_;
  // Monotonic.
  Duration start_time_ = environment_.get_monotonic_time();
  std::optional<Duration> final_read_time_;
  std::map<Index, Part> parts_;
  // Each stays until a part that is known to be stored has it.
  Verdicts unsaved_verdicts_;
  Inheritance inheritance_;
  // The keys of the models before this one are obsolete.
  TopologyVersion complete_model_version_ = 0;
  bool has_read_parts_ = false;
  bool are_parts_outdated_ = true;
  bool is_transaction_running_ = false;
  CancellationScope scope_{environment_};
  Trigger trigger_{environment_, [this] { start_next_transaction(); }};
};

}  // namespace gridse::protocol
