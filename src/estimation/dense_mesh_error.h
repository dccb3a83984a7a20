#pragma once

#include "common/input_error.h"

namespace gridse::estimation {

// Such an elimination takes about 5 s and up to 1 GB, and a level runs up to seven for a snapshot.
inline constexpr double kEliminationOperationLimit = 2e11;

// One elimination would take more than kEliminationOperationLimit floating-point operations. The symbolic analysis of
// every level throws it, before the matrices are allocated.
class DenseMeshError : public InputError {
 public:
  DenseMeshError(std::size_t unknown_count, double operation_count)
      : InputError(
            "the network is too densely meshed: closed branches join {} unknowns in one dense matrix, and one "
            "elimination takes {:.1e} operations, but the limit is {:.1e}",
            unknown_count, operation_count, kEliminationOperationLimit) {}

  [[nodiscard]] std::string describe_location(std::string_view location) const {
    return fmt::format("{} ({})", what(), location);
  }
};

}  // namespace gridse::estimation
