#include "node/network_file.h"

#include "common/error_context.h"
#include "common/file_io.h"
#include "conductors/conductor_network.h"
#include "grid/json/dataset_reader.h"
#include "grid/network_json.h"

namespace gridse::node {

std::string read_valid_network(const std::filesystem::path& path, bool is_three_phase) {
  std::string network_json = read_file(path);
  call_with_error_context(path.string(), [&] {
    grid::check_unique_root_keys(network_json);
    if (is_three_phase) network_json = enable_three_phase(network_json);
    if (grid::Network network = grid::parse_network(network_json); network.is_three_phase) {
      std::ignore = conductors::ConductorNetwork(std::move(network));
    }
  });
  return network_json;
}

std::string enable_three_phase(const std::string& network_json) {
  grid::Network network = grid::parse_network(network_json);
  return std::exchange(network.is_three_phase, true) ? network_json : grid::format_network(network);
}

bool is_same_network(const std::string& first_json, const std::string& second_json) {
  return first_json == second_json || grid::format_network(grid::parse_network(first_json)) ==
                                          grid::format_network(grid::parse_network(second_json));
}

}  // namespace gridse::node
