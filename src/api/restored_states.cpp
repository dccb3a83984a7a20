#include "api/restored_states.h"

#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "protocol/record_codec.h"

namespace gridse::api {
namespace {

using protocol::Future;
using protocol::TopologyRecord;

struct Search {
  grid::Network model;
  // The elements of `model` that a network so far has had.
  boost::unordered_flat_map<Id, bool> is_found;
  grid::TopologyChange restored;
};

// `network` is older than those so far. Returns whether every element is found.
bool add_network(const grid::Network& network, bool is_base, Search& search) {
  if (!is_base) {
    std::ranges::copy_if(grid::compute_retained_states(network, search.model), std::back_inserter(search.restored),
                         [&search](const grid::ElementChange& change) { return !search.is_found.at(change.id); });
  }
  grid::visit_element_pairs(network, search.model, [&search](grid::Component, const auto* earlier, const auto* own) {
    if (own != nullptr) {
      search.is_found[own->id] |= earlier != nullptr;
    }
  });
  return std::ranges::all_of(search.is_found, [](const auto& entry) { return entry.second; });
}

Future<grid::TopologyChange> search_models(protocol::Reader& reader, const std::shared_ptr<Search>& search,
                                           bool is_base, const TopologyRecord& record) {
  return reader.networks.load_sources(record)
      .then([&reader, search, is_base](const protocol::NetworkSources& sources) {
        return reader.bulk_tasks.run_task([=] { return add_network(sources.build_network(), is_base, *search); });
      })
      .then([&reader, search, model_version = record.model_version()](bool is_complete) {
        if (is_complete || model_version == protocol::kInitialTopologyVersion) {
          return Future(search->restored);
        }
        return reader.log.read_topology(model_version - 1)
            .then(std::bind_front(search_models, std::ref(reader), search, false));
      });
}

}  // namespace

Future<grid::TopologyChange> load_restored_states(protocol::Reader& reader,
                                                  const std::shared_ptr<const std::string>& model_json,
                                                  const TopologyRecord& base) {
  return reader.bulk_tasks
      .run_task([model_json] { return std::make_shared<Search>(Search{grid::parse_network(*model_json)}); })
      .then(
          [&reader, base](const std::shared_ptr<Search>& search) { return search_models(reader, search, true, base); });
}

}  // namespace gridse::api
