#pragma once

// The content of a response, independent of its encoding: scalar metadata and tables of typed columns.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/input_error.h"
#include "grid/types.h"

namespace gridse::api {

inline constexpr std::string_view kJsonMediaType = "application/json";

using Json = nlohmann::ordered_json;

// Dictionary-encoded names of an enumeration. The empty label is null.
struct LabelColumn {
  std::vector<std::string> labels;
  std::vector<std::uint8_t> codes;

  // Returns the label's code.
  std::uint8_t find_or_add_label(std::string_view label) {
    const std::size_t code = std::ranges::find(labels, label) - labels.begin();
    if (code == labels.size()) {
      labels.emplace_back(label);
    }
    return code;
  }
  std::optional<std::string_view> operator[](std::size_t row) const {
    const std::string& label = labels.at(codes[row]);
    return label.empty() ? std::nullopt : std::optional<std::string_view>(label);
  }
  bool operator==(const LabelColumn&) const = default;
};
using IdColumn = std::vector<Id>;
// NaN is null, as in NumPy. Snapshot IDs and nullable IDs are numbers too; they are exact, being below 2^53.
using NumberColumn = std::vector<double>;
using FlagColumn = std::vector<bool>;

struct Column {
  std::string name;
  std::variant<IdColumn, NumberColumn, FlagColumn, LabelColumn> values;

  bool operator==(const Column&) const = default;
};

// Whether a table's JSON form is an object of arrays or an array of objects.
enum class JsonLayout : std::uint8_t { kColumns, kRows };

struct Table {
  std::string name;
  std::size_t row_count = 0;
  std::vector<Column> columns;
  JsonLayout json_layout = JsonLayout::kColumns;

  // Throws InputError if no column has that name and type.
  template <typename Values>
  [[nodiscard]] const Values& get_column(std::string_view column_name) const {
    const auto column = std::ranges::find(columns, column_name, &Column::name);
    if (column == columns.end() || !std::holds_alternative<Values>(column->values)) {
      throw InputError("table {} has no column {} of the expected type", name, column_name);
    }
    return std::get<Values>(column->values);
  }
};

struct Report {
  Json metadata = Json::object();
  std::vector<Table> tables;

  // Throws InputError if no table has that name.
  [[nodiscard]] const Table& get_table(std::string_view name) const {
    std::vector<std::string_view> names;
    for (const Table& table : tables) {
      if (table.name == name) {
        return table;
      }
      names.emplace_back(table.name);
    }
    throw InputError("table: expected one of {}, got \"{}\"", fmt::join(names, ", "), name);
  }
};

template <typename Row>
class TableBuilder {
 public:
  TableBuilder(std::string name, const std::vector<Row>& rows, JsonLayout json_layout = JsonLayout::kColumns)
      : rows_(rows), table_{std::move(name), rows.size(), {}, json_layout} {}

  // The result type of project(row) selects the column type: Id, bool, std::string_view, or any other number or
  // optional number.
  template <typename Projection>
  void add_column(std::string name, Projection project) {
    using Cell = std::decay_t<std::invoke_result_t<Projection, const Row&>>;
    Column& column = table_.columns.emplace_back(Column{std::move(name)});
    if constexpr (std::same_as<Cell, Id> || std::same_as<Cell, bool>) {
      column.values = project_rows<std::vector<Cell>>(project);
    } else if constexpr (std::same_as<Cell, std::string_view>) {
      column.values = project_labels(project);
    } else {
      column.values = project_rows<NumberColumn>([&project](const Row& row) {
        return std::optional<double>(std::invoke(project, row)).value_or(std::numeric_limits<double>::quiet_NaN());
      });
    }
  }

  [[nodiscard]] Table take_table() { return std::move(table_); }

 private:
  template <typename Values, typename Projection>
  [[nodiscard]] Values project_rows(Projection project) const {
    Values values(rows_.size());
    for (auto value = values.begin(); const Row& row : rows_) {
      *value++ = std::invoke(project, row);
    }
    return values;
  }

  // Most rows have the label of the previous row, which is cheaper to recognize by its address than by its text.
  template <typename Projection>
  [[nodiscard]] LabelColumn project_labels(Projection project) const {
    LabelColumn column;
    std::optional<std::string_view> previous_label;
    std::uint8_t code = 0;
    column.codes = project_rows<std::vector<std::uint8_t>>([&](const Row& row) {
      const std::string_view label = std::invoke(project, row);
      if (!previous_label || label.data() != previous_label->data() || label.size() != previous_label->size()) {
        previous_label = label;
        code = column.find_or_add_label(label);
      }
      return code;
    });
    return column;
  }

  const std::vector<Row>& rows_;
  Table table_;
};

// Moves the tables, which an initializer list would copy.
template <typename... Tables>
std::vector<Table> list_tables(Tables... tables) {
  std::vector<Table> list;
  (list.push_back(std::move(tables)), ...);
  return list;
}

// Returns compact JSON. Invalid UTF-8, which an error message may quote from a request, becomes U+FFFD.
inline std::string format_json(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

}  // namespace gridse::api
