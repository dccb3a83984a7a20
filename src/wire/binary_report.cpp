#include "wire/binary_report.h"

#include <bit>
#include <cstring>

namespace gridse::api {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 4> kMagic = {'G', 'S', 'E', 'C'};
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kAlignment = 8;
// By alternative of Column::values.
constexpr std::array<std::string_view, 4> kDataTypes = {"<i4", "<f8", "|b1", "|u1"};
constexpr std::array<std::size_t, 4> kValueSizes = {sizeof(Id), sizeof(double), 1, 1};

struct Prefix {
  std::array<char, 4> magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t header_size = 0;
};

std::size_t align_size(std::size_t size) { return (size + kAlignment - 1) / kAlignment * kAlignment; }

void pad_to_alignment(std::string& bytes, char filler) { bytes.resize(align_size(bytes.size()), filler); }

template <typename Value>
void append_values(const std::vector<Value>& values, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value));
  pad_to_alignment(bytes, '\0');
}

void append_values(const FlagColumn& values, std::string& bytes) {
  append_values(std::vector<std::uint8_t>(values.begin(), values.end()), bytes);
}

void append_values(const LabelColumn& values, std::string& bytes) { append_values(values.codes, bytes); }

template <typename Value>
std::vector<Value> read_values(std::string_view bytes, std::size_t offset, std::size_t count) {
  if (offset > bytes.size() || count > (bytes.size() - offset) / sizeof(Value)) {
    throw InputError("binary report: {} values at offset {} exceed the size of {} bytes", count, offset, bytes.size());
  }
  std::vector<Value> values(count);
  bytes.copy(reinterpret_cast<char*>(values.data()), count * sizeof(Value), offset);
  return values;
}

Column read_column(const Json& description, std::string_view data, std::size_t row_count) {
  const auto name = description.at("name").get<std::string>();
  const auto data_type = description.at("dtype").get<std::string>();
  const auto offset = description.at("offset").get<std::size_t>();
  const auto [id_type, number_type, flag_type, label_type] = kDataTypes;
  if (data_type == id_type) {
    return {name, read_values<Id>(data, offset, row_count)};
  }
  if (data_type == number_type) {
    return {name, read_values<double>(data, offset, row_count)};
  }
  std::vector<std::uint8_t> codes = read_values<std::uint8_t>(data, offset, row_count);
  if (data_type == flag_type) {
    return {name, FlagColumn(codes.begin(), codes.end())};
  }
  if (data_type == label_type) {
    return {name, LabelColumn{description.at("labels").get<std::vector<std::string>>(), std::move(codes)}};
  }
  throw InputError("binary report: column {} has the unknown dtype {}", name, data_type);
}

Report read_tables(const Json& header, std::string_view data) {
  Report report{.metadata = header.at("metadata")};
  for (const Json& description : header.at("tables")) {
    Table table{description.at("name").get<std::string>(), description.at("row_count").get<std::size_t>()};
    for (const Json& column : description.at("columns")) {
      table.columns.push_back(read_column(column, data, table.row_count));
    }
    report.tables.push_back(std::move(table));
  }
  return report;
}

}  // namespace

std::string encode_binary_report(const Report& report) {
  Json tables = Json::array();
  std::size_t data_size = 0;
  for (const Table& table : report.tables) {
    Json columns = Json::array();
    for (const Column& column : table.columns) {
      columns.push_back({{"name", column.name}, {"dtype", kDataTypes[column.values.index()]}, {"offset", data_size}});
      if (const auto* values = std::get_if<LabelColumn>(&column.values)) {
        columns.back()["labels"] = values->labels;
      }
      data_size += align_size(table.row_count * kValueSizes[column.values.index()]);
    }
    tables.push_back({{"name", table.name}, {"row_count", table.row_count}, {"columns", columns}});
  }
  std::string header = format_json({{"metadata", report.metadata}, {"tables", tables}});
  pad_to_alignment(header, ' ');
  std::string bytes;
  bytes.reserve(sizeof(Prefix) + header.size() + data_size);
  append_values(std::vector{Prefix{.header_size = header.size()}}, bytes);
  bytes += header;
  for (const Table& table : report.tables) {
    for (const Column& column : table.columns) {
      std::visit([&bytes](const auto& values) { append_values(values, bytes); }, column.values);
    }
  }
  return bytes;
}

Report decode_binary_report(std::string_view bytes) {
  const Prefix prefix = read_values<Prefix>(bytes, 0, 1).front();
  if (prefix.magic != kMagic) {
    throw InputError("binary report: the first four bytes are not \"GSEC\"");
  }
  if (prefix.format_version != kFormatVersion) {
    throw InputError("binary report: expected format version {}, got {}", kFormatVersion, prefix.format_version);
  }
  const std::vector<char> header = read_values<char>(bytes, sizeof(Prefix), prefix.header_size);
  try {
    return read_tables(Json::parse(header), bytes.substr(sizeof(Prefix) + header.size()));
  } catch (const Json::exception& error) {
    throw InputError("binary report: invalid header: {}", error.what());
  }
}

}  // namespace gridse::api
