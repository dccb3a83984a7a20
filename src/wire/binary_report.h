#pragma once

// The binary columnar form of a report (docs/http-api.md). All numbers are little-endian.
//
//   offset  size  content
//   0       4     "GSEC"
//   4       4     format version
//   8       8     H, a multiple of 8
//   16      H     JSON, padded with spaces:
//                 {"metadata": {...}, "tables": [{"name", "row_count", "columns": [{"name", "dtype", "offset"}]}]}
//   16 + H        the columns, each at 16 + H + offset, which is a multiple of 8
//
// `dtype` is NumPy's: "<i4", "<f8" (NaN is null), "|b1", or "|u1" for indices into the column's array `labels`.

#include "wire/report.h"

namespace gridse::api {

inline constexpr std::string_view kBinaryMediaType = "application/vnd.gridse.columns";

std::string encode_binary_report(const Report& report);

// Restores every bit. Throws InputError for malformed bytes or a newer format version.
Report decode_binary_report(std::string_view bytes);

}  // namespace gridse::api
