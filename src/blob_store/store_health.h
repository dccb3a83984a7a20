#pragma once

#include "cluster/schema/store.pb.h"

namespace gridse::protocol {

// Whether the store is known to have an intact copy of every blob that it must hold.
inline bool has_all_copies(const StoreStatus& status) {
  return status.unsynchronized_stores().empty() && status.unchecked_segment_count() == 0 &&
         status.missing_blob_count() == 0;
}

}  // namespace gridse::protocol
