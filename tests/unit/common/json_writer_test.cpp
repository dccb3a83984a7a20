#include "common/json_writer.h"

#include <gtest/gtest.h>

#include <limits>
#include <vector>

namespace gridse {
namespace {

TEST(JsonWriter, SeparatesValuesAndEscapesText) {
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("text", "\"\\\n[");
  writer.write_member("flag", true);
  writer.begin_line();
  writer.write_escaped_key("a\"");
  writer.write_value(std::vector<std::vector<std::optional<int>>>{{}, {-1, std::nullopt}});
  writer.end_object();
  EXPECT_EQ(writer.get_text(), R"({"text":"\"\\\u000a[","flag":true,
"a\"":[[],[-1,null]]})");
}

TEST(JsonWriter, WritesTheShortestExactNumberOrNull) {
  using Limits = std::numeric_limits<double>;
  JsonWriter writer;
  writer.write_value(std::vector{0.1, 0.1 + 0.2, -0.0, 1e22, -Limits::min(), Limits::infinity(), Limits::quiet_NaN()});
  EXPECT_EQ(writer.get_text(), "[0.1,0.30000000000000004,-0.0,1e+22,-2.2250738585072014e-308,null,null]");
}

}  // namespace
}  // namespace gridse
