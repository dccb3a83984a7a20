#pragma once

// The files of the web console. console/build.js generates the implementation.

#include <string_view>
#include <vector>

namespace gridse::api {

struct ConsoleAsset {
  std::string_view file_name;
  std::string_view contents;
};

std::vector<ConsoleAsset> list_console_assets();

}  // namespace gridse::api
