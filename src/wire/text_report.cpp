#include "wire/text_report.h"

#include <fmt/compile.h>

#include <cmath>

#include "common/parallel_for.h"

namespace gridse::api {
namespace {

// Formatting a column of this many numbers takes about ten times as long as starting a thread.
constexpr std::size_t kRowsPerThread = 10'000;

std::string format_json_column(const Column& column, std::size_t row_count) {
  JsonWriter writer;
  writer.begin_array();
  std::visit(
      [&](const auto& values) {
        for (std::size_t row = 0; row < row_count; ++row) {
          writer.write_value(values[row]);
        }
      },
      column.values);
  writer.end_array();
  return writer.take_text();
}

void write_json_columns(const Table& table, JsonWriter& writer) {
  std::vector<std::string> arrays(table.columns.size());
  visit_in_parallel(arrays.size(), table.row_count / kRowsPerThread, [&](std::size_t index) {
    arrays[index] = format_json_column(table.columns[index], table.row_count);
  });
  writer.begin_object();
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    writer.write_key(table.columns[index].name);
    writer.write_raw(std::exchange(arrays[index], {}));
  }
  writer.end_object();
}

void write_json_rows(const Table& table, JsonWriter& writer) {
  writer.begin_array();
  for (std::size_t row = 0; row < table.row_count; ++row) {
    writer.begin_object();
    for (const Column& column : table.columns) {
      std::visit([&](const auto& values) { writer.write_member(column.name, values[row]); }, column.values);
    }
    writer.end_object();
  }
  writer.end_array();
}

// Each append_field overload ends the field with a comma, which end_row replaces after the last one.
template <typename Number>
void append_field(Number value, std::string& csv) {
  if (std::isfinite(static_cast<double>(value))) {
    std::array<char, 32> buffer{};
    csv.append(buffer.data(), fmt::format_to(buffer.data(), FMT_COMPILE("{}"), value));
  }
  csv += ',';
}

void append_field(std::optional<std::string_view> label, std::string& csv) {
  csv += label.value_or("");
  csv += ',';
}

void end_row(std::string& csv) { csv.replace(csv.size() - 1, 1, "\r\n"); }

// An apostrophe precedes text that a spreadsheet would evaluate as a formula.
std::string escape_text(std::string text) {
  if (text.find_first_of("=+-@\t\r") == 0) {
    text.insert(text.begin(), '\'');
  }
  if (text.find_first_of(",\"\r\n") == std::string::npos) {
    return text;
  }
  std::string quoted = "\"";
  for (const char character : text) {
    quoted.append(character == '"' ? 2 : 1, character);
  }
  return quoted + '"';
}

}  // namespace

void write_members(const Json& object, JsonWriter& writer) {
  for (const auto& [key, value] : object.items()) {
    writer.write_key(key);
    writer.write_raw(format_json(value));
  }
}

std::string encode_json_report(const Report& report) {
  JsonWriter writer;
  writer.begin_object();
  write_members(report.metadata, writer);
  for (const Table& table : report.tables) {
    writer.write_key(table.name);
    table.json_layout == JsonLayout::kRows ? write_json_rows(table, writer) : write_json_columns(table, writer);
  }
  writer.end_object();
  return writer.take_text();
}

std::string encode_csv_report(const Report& report) {
  std::string csv;
  std::string row_prefix;
  for (const auto& [key, value] : report.metadata.items()) {
    if ((report.tables.empty() && value.is_primitive()) || key == "snapshot_id" || key == "topology_version") {
      csv += key + ',';
      row_prefix += (value.is_string() ? escape_text(value.get<std::string>()) : value.dump()) + ',';
    }
  }
  const Table metadata_only{.row_count = 1};
  const Table& table = report.tables.empty() ? metadata_only : report.tables.front();
  for (const Column& column : table.columns) {
    csv += column.name + ',';
  }
  end_row(csv);
  for (std::size_t row = 0; row < table.row_count; ++row) {
    csv += row_prefix;
    for (const Column& column : table.columns) {
      std::visit([&](const auto& values) { append_field(values[row], csv); }, column.values);
    }
    end_row(csv);
  }
  return csv;
}

}  // namespace gridse::api
