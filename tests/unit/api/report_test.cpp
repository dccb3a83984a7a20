#include <gtest/gtest.h>

#include "api/http/report_format.h"
#include "api/report/sort_by_id.h"
#include "api/report/voltage_tables.h"
#include "wire/binary_report.h"

namespace gridse::api {
namespace {

Report make_report(JsonLayout json_layout = JsonLayout::kColumns) {
  struct Row {
    Id id;
    std::optional<double> value;
    bool flag;
    std::string_view label;
  };
  const std::vector<Row> rows = {{-7, 0.1 + 0.2, true, "a"}, {8, {}, false, ""}, {9, 1'800'000'000'000, true, "a"}};
  TableBuilder table("rows", rows, json_layout);
  table.add_column("id", &Row::id);
  table.add_column("value", &Row::value);
  table.add_column("flag", &Row::flag);
  table.add_column("label", &Row::label);
  return {{{"snapshot_id", 4000}, {"status", "published"}}, list_tables(table.take_table())};
}

TEST(SortByIdTest, EqualsStableSortOverTheWholeIdRange) {
  struct Row {
    Id id = 0;
    std::size_t index = 0;

    bool operator==(const Row&) const = default;
  };
  std::vector<Row> rows;
  for (const Id id :
       {1025, std::numeric_limits<Id>::max(), 1, -1, 1025, 1 << 20, std::numeric_limits<Id>::min(), 0, 1}) {
    rows.push_back({id, rows.size()});
  }
  std::vector<Row> expected = rows;
  std::ranges::stable_sort(expected, {}, &Row::id);
  sort_by_id(rows);
  EXPECT_EQ(rows, expected);
}

TEST(ReportTest, EncodesJsonColumns) {
  EXPECT_EQ(encode_json_report(make_report()),
            R"({"snapshot_id":4000,"status":"published","rows":{"id":[-7,8,9],)"
            R"("value":[0.30000000000000004,null,1800000000000],"flag":[true,false,true],"label":["a",null,"a"]}})");
}

TEST(ReportTest, EncodesJsonRows) {
  EXPECT_EQ(Json::parse(encode_json_report(make_report(JsonLayout::kRows)))["rows"][1].dump(),
            R"({"id":8,"value":null,"flag":false,"label":null})");
}

TEST(ReportTest, EncodesCsv) {
  EXPECT_EQ(encode_csv_report(make_report()),
            "snapshot_id,id,value,flag,label\r\n4000,-7,0.30000000000000004,true,a\r\n4000,8,,false,\r\n"
            "4000,9,1800000000000,true,a\r\n");
}

TEST(ReportTest, InferredBusHasAnAngleOnlyWithoutAReason) {
  using estimation::StatusReason;
  const std::vector<estimation::BusEstimate> buses = {
      {estimation::BusStatus::kInferred, StatusReason::kNone, 1.5, 0.25, 0.125},
      {estimation::BusStatus::kInferred, StatusReason::kNoAngleReference, 1.5, 0.25, 0.125}};
  TableBuilder table("buses", buses);
  add_voltage_columns(table, std::identity());
  EXPECT_EQ(encode_csv_report({.tables = list_tables(table.take_table())}),
            "u_pu,u_angle,u_sigma_pu,reason\r\n1.5,0.25,0.125,\r\n1.5,,0.125,no_angle_reference\r\n");
}

TEST(ReportTest, CsvKeepsFormulaAsText) {
  EXPECT_EQ(encode_csv_report({.metadata = {{"reason", R"(=SUM(1,"2"))"}}}), "reason\r\n\"'=SUM(1,\"\"2\"\")\"\r\n");
}

TEST(ReportTest, BinaryFormRoundTrips) {
  EXPECT_EQ(encode_json_report(decode_binary_report(encode_binary_report(make_report()))),
            encode_json_report(make_report()));
}

TEST(ReportTest, BinaryDecoderRefusesTruncationAndNewerVersion) {
  std::string bytes = encode_binary_report(make_report());
  constexpr std::size_t kFinalPaddingSize = 5;
  for (std::size_t size = 0; size < bytes.size() - kFinalPaddingSize; ++size) {
    EXPECT_THROW(decode_binary_report(bytes.substr(0, size)), InputError) << size;
  }
  ++bytes[4];
  EXPECT_THROW(decode_binary_report(bytes), InputError);
}

TEST(ReportFormatTest, FollowsQualityAndSpecificity) {
  const auto negotiate_type = [](const char* accept) { return negotiate_format({{"accept", accept}}).media_type; };
  EXPECT_EQ(negotiate_type(""), kJsonMediaType);
  EXPECT_EQ(negotiate_type("text/html,application/xml;q=0.9,*/*;q=0.8"), kJsonMediaType);
  EXPECT_EQ(negotiate_type("*/*, Text/CSV"), "text/csv");
  EXPECT_EQ(negotiate_type("text/*"), "text/csv");
  EXPECT_EQ(negotiate_type("application/json; q=0, application/*"), kBinaryMediaType);
  EXPECT_THROW(negotiate_type("application/xml"), HttpError);
}

}  // namespace
}  // namespace gridse::api
