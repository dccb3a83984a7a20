#pragma once

// Stores what a ToleranceRecord refers to with the IDs of another model, before the version that needs it is appended.

#include "coordinator/coordinator_context.h"
#include "records/calibration/tolerance_translation.h"

namespace gridse::protocol {

class ToleranceTranslator {
 public:
  explicit ToleranceTranslator(CoordinatorContext& context) : context_(context), scope_(context.environment) {}

  // Gives `record` the durable blobs of the last translation, if that was one of its blobs by `mapping`. Returns
  // whether the record has the IDs of the new model.
  bool apply_result(const grid::ElementMapping& mapping, ToleranceRecord& record) const;
  // No other call may be in flight. `on_finished` gets false if a blob could not be read or stored.
  void store_translation(const ToleranceRecord& record, calibration::Translation translation,
                         std::function<void(bool)> on_finished);

 private:
  void read_missing_blobs(std::optional<ModelContents> contents);
  void write_blobs(TranslatedTolerances translated);

  CoordinatorContext& context_;
  CancellationScope scope_;
  // Both records have only their blob references.
  ToleranceRecord source_;
  std::optional<ToleranceRecord> result_;
  calibration::Translation translation_;
  std::function<void(bool)> on_finished_;
};

}  // namespace gridse::protocol
