#include "node/network_file.h"

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/json/dataset_reader.h"
#include "grid/network_json.h"
#include "grid/wiring_validation.h"

namespace gridse::node {

std::string read_valid_network(const std::filesystem::path& path) {
  std::string network_json = read_file(path);
  call_with_error_context(path.string(), [&] {
    grid::check_unique_root_keys(network_json);
    grid::require_balanced_network(grid::parse_network(network_json));
  });
  return network_json;
}

bool is_same_network(const std::string& first_json, const std::string& second_json) {
  return first_json == second_json || grid::format_network(grid::parse_network(first_json)) ==
                                          grid::format_network(grid::parse_network(second_json));
}

}  // namespace gridse::node
