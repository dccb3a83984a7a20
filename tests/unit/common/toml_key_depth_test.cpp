#include "common/toml_key_depth.h"

#include <gmock/gmock.h>

#include "common/input_error.h"

namespace gridse {
namespace {

std::string repeat_text(std::string_view text, int count) {
  return fmt::to_string(fmt::join(std::vector(count, text), ""));
}

TEST(TomlKeyDepthTest, RefusesALongKeyWhereverItStands) {
  for (const char* prefix : {"", "a = 1 # it's", R"(a = "\"")", R"(a = '\')", R"(a = """b"""")", R"(a = "")"}) {
    for (const char* part : {"a.", "1 . ", R"("=#,".)"}) {
      for (const char* format : {"{}\n[{}a]", "{}\n[[{}a]]", "{}\n{}a = 1", "{}\nb = [{{{}a = 1}}]"}) {
        EXPECT_NO_THROW(check_toml_key_depth(fmt::format(fmt::runtime(format), prefix, repeat_text(part, 15))));
        EXPECT_THAT([&] { check_toml_key_depth(fmt::format(fmt::runtime(format), prefix, repeat_text(part, 16))); },
                    testing::ThrowsMessage<InputError>("line 2: a key has more than 16 dotted parts"));
      }
    }
  }
}

TEST(TomlKeyDepthTest, IgnoresTheDotsOfValuesAndComments) {
  const std::string dots(100, '.');
  EXPECT_NO_THROW(check_toml_key_depth(
      fmt::format("a = \"{0}\"\nb = '''\n'{0}'''\nc = [{1}] # {0}", dots, repeat_text("1.5,", 100))));
}

}  // namespace
}  // namespace gridse
