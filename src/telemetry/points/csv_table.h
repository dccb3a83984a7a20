#pragma once

// A CSV file as a spreadsheet saves it: UTF-8; separated by commas, semicolons, tabs or vertical bars; with any line
// ending; with title rows above the header; and with numbers in the author's locale.

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace gridse::telemetry {

struct CsvColumn {
  std::string_view name;  // as normalize_keyword returns it
  bool is_required = false;
  bool is_numeric = false;
};

struct CsvRow {
  std::size_t number = 0;  // from 1, as a spreadsheet shows it
  std::vector<std::string> cells;
  std::string error;           // why `cells` may be wrong
  std::size_t cell_count = 0;  // including the empty cells at the end, which `cells` omits
};

class CsvTable {
 public:
  // Returns whether the first cell of a row is a value although it starts with '#'. It may only call get_text.
  using ValuePredicate = std::function<bool(const CsvTable& table, const CsvRow& row)>;

  // The header is the first row that has every required column. Throws InputError, except for an error in one row.
  CsvTable(std::string_view text, std::span<const CsvColumn> columns, const ValuePredicate& is_value);

  // Reads the rows one at a time. The first two arguments are those of the constructor. `on_other_row` receives the
  // rows above the header, and the comments, which start with '#'. Neither function receives an empty row or a header.
  void visit_rows(std::string_view text, const ValuePredicate& is_value, const std::function<void(CsvRow&)>& on_row,
                  const std::function<void(CsvRow&, bool is_comment)>& on_other_row = {}) const;

  [[nodiscard]] const std::vector<std::string>& get_unknown_columns() const { return unknown_columns_; }

  // Returns the trimmed cell, which is empty if the file lacks the column.
  [[nodiscard]] std::string_view get_text(const CsvRow& row, std::string_view column) const;
  // Returns nothing if `text` is not a finite number. Throws InputError if it is ambiguous in this file, as "1,732" is
  // unless another number shows the decimal separator.
  [[nodiscard]] std::optional<double> convert_number(std::string_view text) const;

 private:
  void read_header(const CsvRow& header, std::span<const CsvColumn> columns);
  // Adds those that only one reading of the row's numbers permits.
  void add_decimal_separators(const CsvRow& row, std::span<const CsvColumn> columns, std::set<char>& separators) const;

  char delimiter_ = ',';
  CsvRow header_;
  std::optional<char> decimal_separator_;
  std::map<std::string, std::size_t, std::less<>> column_indices_;
  std::vector<std::string> unknown_columns_;
};

}  // namespace gridse::telemetry
