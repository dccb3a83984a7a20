#include "telemetry/points/csv_table.h"

#include <csv.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/input_error.h"
#include "telemetry/points/localized_number.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

constexpr std::string_view kByteOrderMark = "\uFEFF";
constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::size_t kHeaderSearchSize = 65'536;
constexpr std::size_t kMaxRowBytes = std::size_t{1} << 20;
constexpr auto kSpreadsheetErrors =
    std::to_array<std::string_view>({"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!", "#SPILL!"});

// Returns the offset after the line ending that follows `offset`, or the size of the text.
std::size_t find_line_end(std::string_view text, std::size_t offset) {
  const std::size_t index = std::min(text.find_first_of("\r\n", offset), text.size() - 1);
  return index + (text.substr(index).starts_with("\r\n") ? 2 : 1);
}

// Reads the first row of `text`, and returns its size. Returns 0 if it has no end, or is not quoted as `options`
// demand.
std::size_t parse_row(std::string_view text, char delimiter, char quote, unsigned char options, CsvRow& row) {
  const auto on_cell = [](void* bytes, std::size_t size, void* target) {
    static_cast<CsvRow*>(target)->cells.emplace_back(trim_text({static_cast<const char*>(bytes), size}));
  };
  const auto on_row_end = [](int /*terminator*/, void* target) { static_cast<CsvRow*>(target)->cell_count = 1; };
  row = {row.number};
  csv_parser parser{};
  csv_init(&parser, options | CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  csv_set_quote(&parser, quote);
  std::size_t size = 0;
  for (bool is_valid = true; is_valid && row.cell_count == 0 && size < text.size();) {
    const std::string_view line = text.substr(size, find_line_end(text, size) - size);
    is_valid = csv_parse(&parser, line.data(), line.size(), on_cell, on_row_end, &row) == line.size();
    size += line.size();
  }
  csv_fini(&parser, on_cell, nullptr, &row);
  csv_free(&parser);
  return std::exchange(row.cell_count, row.cells.size()) == 0 ? 0 : size;
}

bool starts_with_hash(std::string_view cell) { return cell.starts_with('#'); }

// libcsv stays inside a quoted cell if text follows the closing quote, and so would swallow the next lines. Hence a
// comment ends with its first line, and so does a row that is not quoted correctly.
// `is_comment` receives a row's first cell. `on_row` receives the rows with a non-empty cell.
void parse_rows(std::string_view input, char delimiter, const std::function<bool(std::string_view)>& is_comment,
                const std::function<void(CsvRow&)>& on_row) {
  input.remove_prefix(input.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  std::string terminated_tail;
  for (CsvRow row; !input.empty();) {
    ++row.number;
    if (input.size() <= kMaxRowBytes && terminated_tail.empty()) input = terminated_tail = fmt::format("{}\n", input);
    const std::string_view text = input.substr(0, kMaxRowBytes + 1);
    const std::string_view line = text.substr(0, find_line_end(text, 0));
    if (line.size() > kMaxRowBytes) throw InputError("row {}: it is longer than {} bytes", row.number, kMaxRowBytes);
    const bool is_comment_line = is_comment(trim_text(line.substr(0, line.find(delimiter))));
    const std::size_t size = parse_row(is_comment_line ? line : text, delimiter, '"', CSV_STRICT, row);
    if (size == 0 && parse_row(line, delimiter, is_comment_line ? '\0' : '"', 0, row) == 0) {
      row.error = "a quoted cell has no closing quote at its end";
    }
    input.remove_prefix(std::max(size, line.size()));
    while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
    if (!row.cells.empty()) on_row(row);
  }
}

bool is_header(const CsvRow& row, std::span<const std::string_view> required_names) {
  return std::ranges::all_of(required_names, [&row](std::string_view name) {
    return std::ranges::find(row.cells, name, normalize_keyword) != row.cells.end();
  });
}

// Returns the delimiter and the header.
std::pair<char, CsvRow> find_header(std::string_view text, std::span<const CsvColumn> columns) {
  std::vector<std::string_view> required_names;
  for (const CsvColumn& column : columns) {
    if (column.is_required) required_names.push_back(column.name);
  }
  for (const char delimiter : kDelimiters) {
    std::optional<CsvRow> header;
    parse_rows(text.substr(0, kHeaderSearchSize), delimiter, starts_with_hash, [&](const CsvRow& row) {
      if (!header && is_header(row, required_names)) header = row;
    });
    if (header) return {delimiter, *header};
  }
  throw InputError("no header row has the columns {}", fmt::join(required_names, ", "));
}

}  // namespace

CsvTable::CsvTable(std::string_view text, std::span<const CsvColumn> columns, const ValuePredicate& is_value) {
  if (text.find('\0') != std::string_view::npos)
    throw InputError("the file is not UTF-8 text; save it as \"CSV UTF-8\"");
  std::tie(delimiter_, header_) = find_header(text, columns);
  if (!header_.error.empty()) throw InputError("row {}: {}", header_.number, header_.error);
  read_header(header_, columns);
  std::set<char> separators;
  visit_rows(text, is_value, [&](const CsvRow& row) {
    if (row.error.empty()) add_decimal_separators(row, columns, separators);
  });
  if (separators.size() == 1) decimal_separator_ = *separators.begin();
}

void CsvTable::visit_rows(std::string_view text, const ValuePredicate& is_value,
                          const std::function<void(CsvRow&)>& on_row,
                          const std::function<void(CsvRow&, bool is_comment)>& on_other_row) const {
  const auto is_comment = [&](const CsvRow& row) {
    const std::string& cell = row.cells.front();
    return starts_with_hash(cell) && std::ranges::count(kSpreadsheetErrors, cell) == 0 && !is_value(*this, row);
  };
  const auto may_start_comment = [&](std::string_view cell) {
    return starts_with_hash(cell) && is_comment({.cells = {std::string(cell)}});
  };
  parse_rows(text, delimiter_, may_start_comment, [&](CsvRow& row) {
    if (row.cells == header_.cells) return;
    if (const bool has_comment = is_comment(row); has_comment || row.number <= header_.number) {
      if (on_other_row) on_other_row(row, has_comment);
      return;
    }
    // An unquoted decimal comma moves each later cell, so there even an empty cell beyond the header is an error.
    const bool counts_empty_cells = delimiter_ == ',' && row.cell_count > header_.cell_count;
    if ((row.cells.size() > header_.cells.size() || counts_empty_cells) && row.error.empty()) {
      row.error =
          fmt::format("it has {} cells, but the header has {}; quote a cell that contains {:?}, or remove the rest",
                      counts_empty_cells ? row.cell_count : row.cells.size(),
                      counts_empty_cells ? header_.cell_count : header_.cells.size(), delimiter_);
    }
    on_row(row);
  });
}

std::string_view CsvTable::get_text(const CsvRow& row, std::string_view column) const {
  const auto entry = column_indices_.find(column);
  if (entry == column_indices_.end() || entry->second >= row.cells.size()) return {};
  return row.cells[entry->second];
}

std::optional<double> CsvTable::convert_number(std::string_view text) const {
  const std::optional<double> with_point = parse_localized_number(text, '.');
  const std::optional<double> with_comma = parse_localized_number(text, ',');
  if (!with_point || !with_comma || with_point == with_comma) return with_point ? with_point : with_comma;
  if (decimal_separator_) return *decimal_separator_ == '.' ? with_point : with_comma;
  if (delimiter_ == ',' && text.find(',') == std::string_view::npos) return with_point;
  throw InputError("{:?} may mean {} or {}; remove the thousands separator, or add a fourth decimal", text, *with_point,
                   *with_comma);
}

void CsvTable::read_header(const CsvRow& header, std::span<const CsvColumn> columns) {
  for (std::size_t index = 0; index < header.cells.size(); ++index) {
    const std::string name = normalize_keyword(header.cells[index]);
    if (std::ranges::find(columns, name, &CsvColumn::name) == columns.end()) {
      if (!name.empty()) unknown_columns_.push_back(remove_invalid_utf8(header.cells[index]));
    } else if (!column_indices_.emplace(name, index).second) {
      throw InputError("row {}: the column {} occurs twice", header.number, name);
    }
  }
}

void CsvTable::add_decimal_separators(const CsvRow& row, std::span<const CsvColumn> columns,
                                      std::set<char>& separators) const {
  for (const CsvColumn& column : columns) {
    if (!column.is_numeric) continue;
    const std::string_view cell = get_text(row, column.name);
    const std::string_view text = trim_text(cell.substr(0, cell.find('%')));
    const bool permits_point = parse_localized_number(text, '.').has_value();
    if (permits_point != parse_localized_number(text, ',').has_value()) separators.insert(permits_point ? '.' : ',');
  }
}

}  // namespace gridse::telemetry
