#pragma once

// Rewrites the calibration, the kept causes and the load profiles of a ToleranceRecord with the IDs of a later model.

#include "blob_store/store_selection.h"
#include "calibration/translation.h"
#include "records/model/model_parts.h"

namespace gridse::protocol {

struct TranslatedTolerances {
  ToleranceRecord record;
  // Those of its blobs whose content has changed.
  std::vector<Blob> blobs;
};

// Returns the blobs that `record` refers to, and that those in `contents` refer to, unless `contents` has them.
std::vector<BlobReference> list_missing_blobs(const ToleranceRecord& record, const ModelContents& contents);

// No blob may be missing from `contents`.
TranslatedTolerances translate_tolerances(ToleranceRecord record, const ModelContents& contents,
                                          const calibration::Translation& translation, const StorePool& stores,
                                          const std::set<std::string>& unwritable_stores);

}  // namespace gridse::protocol
