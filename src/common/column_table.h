#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <complex>
#include <functional>
#include <ranges>
#include <string_view>

#include "common/input_error.h"

namespace gridse {

// Maps a vector of structs to packed Protobuf fields, one per member. A const vector is written to the columns and a
// mutable one is read from them, so one function defines both directions of a format.
//
// A member is a number, an enumeration, a std::complex or a std::array of these, stored as consecutive values. Reading
// throws InputError if a column has the wrong length or a value does not fit the member's type.
template <typename Rows>
class ColumnTable {
 public:
  template <typename Stored>
  using Column = google::protobuf::RepeatedField<Stored>;

  // Reading resizes `rows` to `stored_row_count`.
  ColumnTable(std::string_view name, Rows& rows, [[maybe_unused]] int stored_row_count) : name_(name), rows_(rows) {
    if constexpr (kIsReading) {
      rows.resize(stored_row_count);
    }
  }

  // `member` is a pointer to a member of the row, or a function that returns a reference to one.
  template <typename Stored, typename Projection>
  ColumnTable& map_column(Column<Stored>* column, Projection member) {
    column->Reserve(static_cast<int>(rows_.size()));
    int offset = 0;
    for (auto& row : rows_) {
      map_value(*column, offset, std::invoke(member, row));
    }
    return check_column_end(*column, offset);
  }

  // The column is empty if `member` is false in all rows, and in data that was stored before the member existed.
  template <typename Projection>
  ColumnTable& map_flag_column(Column<bool>* column, Projection member) {
    return column->empty() && std::ranges::none_of(rows_, member) ? *this : map_column(column, member);
  }

  // `presence` has one value per row. `column` has values only for the rows whose optional member is set. Data that
  // was stored before the member existed has neither column, and reads as unset.
  template <typename Stored, typename Projection>
  ColumnTable& map_optional_column(Column<bool>* presence, Column<Stored>* column, Projection member) {
    if (kIsReading && presence->empty()) {
      return check_column_end(*column, 0);
    }
    int presence_offset = 0;
    int offset = 0;
    for (auto& row : rows_) {
      auto& value = std::invoke(member, row);
      bool is_present = value.has_value();
      map_value(*presence, presence_offset, is_present);
      if (is_present) {
        if constexpr (kIsReading) {
          value.emplace();
        }
        map_value(*column, offset, *value);
      }
    }
    return check_column_end(*presence, presence_offset).check_column_end(*column, offset);
  }

 private:
  static constexpr bool kIsReading = !std::is_const_v<Rows>;

  template <typename Stored, typename Value>
  void map_value(Column<Stored>& column, int& offset, Value& value) const {
    if constexpr (std::ranges::range<Value>) {
      for (auto& element : value) {
        map_value(column, offset, element);
      }
    } else if constexpr (requires { value.imag(); }) {
      std::array parts{value.real(), value.imag()};
      map_value(column, offset, parts);
      if constexpr (kIsReading) {
        value = {parts[0], parts[1]};
      }
    } else if constexpr (kIsReading) {
      value = read_scalar<Value>(column, offset++);
    } else {
      column.Add(static_cast<Stored>(value));
      ++offset;
    }
  }

  template <typename Value, typename Stored>
  Value read_scalar(const Column<Stored>& column, int offset) const {
    if (offset >= column.size()) {
      throw make_length_error(column.size());
    }
    const auto value = static_cast<Value>(column[offset]);
    if (std::is_integral_v<Stored> && static_cast<Stored>(value) != column[offset]) {
      throw InputError("stored table {} has the value {}, which is out of range", name_, column[offset]);
    }
    return value;
  }

  template <typename Stored>
  ColumnTable& check_column_end(const Column<Stored>& column, int offset) {
    if (offset != column.size()) {
      throw make_length_error(column.size());
    }
    return *this;
  }

  [[nodiscard]] InputError make_length_error(int column_size) const {
    return InputError("stored table {} has a column of {} values, which does not match its {} rows", name_, column_size,
                      rows_.size());
  }

  std::string_view name_;
  Rows& rows_;
};

}  // namespace gridse
