#include "coordinator/topology/tolerance_translator.h"

#include "cluster/timeouts.h"
#include "cluster/tolerance_record.h"

namespace gridse::protocol {
namespace {

ToleranceRecord select_references(ToleranceRecord record) {
  ToleranceRecord references;
  move_references(record, references);
  return references;
}

}  // namespace

bool ToleranceTranslator::apply_result(const grid::ElementMapping& mapping, ToleranceRecord& record) const {
  const std::string source = select_references(record).SerializeAsString();
  if (mapping.is_identity() || source.empty()) {
    return true;
  }
  if (!result_ || source != source_.SerializeAsString() || mapping != translation_.mapping) {
    return false;
  }
  ToleranceRecord result = *result_;
  move_references(result, record);
  return true;
}

void ToleranceTranslator::store_translation(const ToleranceRecord& record, calibration::Translation translation,
                                            std::function<void(bool)> on_finished) {
  source_ = select_references(record);
  result_.reset();
  translation_ = std::move(translation);
  on_finished_ = std::move(on_finished);
  read_missing_blobs(ModelContents());
}

void ToleranceTranslator::read_missing_blobs(std::optional<ModelContents> contents) {
  if (!contents) {
    std::exchange(on_finished_, {})(false);
    return;
  }
  if (std::vector<BlobReference> references = list_missing_blobs(source_, *contents); !references.empty()) {
    read_model_blobs(context_.blobs, scope_, std::move(references),
                     std::bind_front(&ToleranceTranslator::read_missing_blobs, this), *std::move(contents));
    return;
  }
  scope_.run_task(
      [source = source_, loaded = *std::move(contents), translation = translation_, stores = context_.stores,
       unwritable_stores = context_.store_monitor.get_unwritable_stores()] {
        return translate_tolerances(source, loaded, translation, stores, unwritable_stores);
      },
      std::bind_front(&ToleranceTranslator::write_blobs, this));
}

void ToleranceTranslator::write_blobs(TranslatedTolerances translated) {
  // It holds the model's planner.
  translation_.has_three_legs = nullptr;
  const auto on_written = [this, record = std::move(translated.record)](bool is_durable) {
    result_ = is_durable ? std::optional(record) : std::nullopt;
    std::exchange(on_finished_, {})(is_durable);
  };
  context_.blobs.put_blobs(std::move(translated.blobs), kModelTransferTimeout, scope_.guard_callback(on_written));
}

}  // namespace gridse::protocol
