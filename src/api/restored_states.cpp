#include "api/restored_states.h"

#include "cluster/record_codec.h"
#include "grid/model_transition.h"
#include "grid/network_json.h"

namespace gridse::api {
namespace {

using protocol::Future;
using protocol::TopologyRecord;

struct TapState {
  // In that model.
  Id id = 0;
  grid::Component component = grid::Component::kTransformer;
  int position = 0;
  grid::TapRange range;
};

// A transformer of the model to be activated.
struct TapHistory {
  grid::TapRange range;
  // At the end of consecutive models, newest first, from Search::last_records[first_index] on.
  std::size_t first_index = 0;
  std::vector<TapState> states;
};

// By index into Search::last_records: the transformers whose tap_pos a change has set under that model.
using ChangedTaps = std::vector<std::set<Id>>;

struct Search {
  protocol::TopologyVersion model_version = 0;
  grid::Network model;
  // The elements of `model` that a network so far has had.
  boost::unordered_flat_map<Id, bool> is_found;
  grid::TopologyChange restored;
  // The last version of each model, newest first, up to `model_version`.
  std::vector<TopologyRecord> last_records;
  bool has_reached_model = false;
  std::map<Id, TapHistory> taps;
};

void add_tap_states(const grid::Network& network, const grid::Renumbering& renumbering, const TopologyRecord& record,
                    Search& search) {
  const std::size_t index = search.last_records.size();
  search.last_records.push_back(record);
  grid::visit_element_pairs(
      network, search.model, renumbering, [&](grid::Component component, const auto* earlier, const auto* own) {
        if constexpr (requires { own->tap_pos; }) {
          if (earlier != nullptr && own != nullptr) {
            TapHistory& tap =
                search.taps.try_emplace(own->id, TapHistory{grid::get_tap_range(*own), index}).first->second;
            if (tap.first_index + tap.states.size() == index) {
              tap.states.push_back(
                  {earlier->id, component, earlier->tap_pos.value_or(earlier->tap_nom), grid::get_tap_range(*earlier)});
            }
          }
        }
      });
}

grid::TopologyChange list_reset_taps(const Search& search, const ChangedTaps& changed_taps) {
  grid::TopologyChange change;
  for (const auto& [id, tap] : search.taps) {
    std::size_t index = 0;
    bool was_reset = false;
    for (; index + 1 < tap.states.size() && !changed_taps[tap.first_index + index].contains(tap.states[index].id);
         ++index) {
      was_reset |= !tap.states[index].range.contains(tap.states[index + 1].position);
    }
    if (const TapState& state = tap.states[index]; was_reset && tap.range.contains(state.position)) {
      change.push_back({.id = id, .component = state.component, .tap_pos = state.position});
    }
  }
  return change;
}

// `sources` has no checkpoint.
std::set<Id> list_changed_taps(const protocol::NetworkSources& sources) {
  const grid::Network network = grid::parse_network(*sources.model_json);
  const grid::ElementIndex index(network);
  std::set<Id> ids;
  for (const std::string& json : sources.updates | std::views::drop(1)) {
    for (const grid::ElementChange& change :
         json.empty() ? grid::TopologyChange() : grid::parse_topology_change(json, network, index)) {
      if (change.tap_pos) {
        ids.insert(change.id);
      }
    }
  }
  return ids;
}

// A checkpoint does not show a change that has confirmed a position. So this reads all changes, if a tap was reset.
Future<grid::TopologyChange> restore_reset_taps(protocol::Reader& reader, const std::shared_ptr<Search>& search,
                                                ChangedTaps changed_taps, std::size_t index) {
  const grid::TopologyChange taps = list_reset_taps(*search, changed_taps);
  if (taps.empty() || index + 1 == changed_taps.size()) {
    grid::merge_tap_positions(taps, search->restored);
    return Future(search->restored);
  }
  TopologyRecord record = search->last_records[index];
  record.clear_checkpoint();
  return reader.networks.load_sources(record)
      .then([&reader](const protocol::NetworkSources& sources) {
        return reader.bulk_tasks.run_task([sources] { return list_changed_taps(sources); });
      })
      .then([&reader, search, changed_taps = std::move(changed_taps), index](const std::set<Id>& ids) mutable {
        changed_taps[index] = ids;
        return restore_reset_taps(reader, search, changed_taps, index + 1);
      });
}

// `network` is older than those so far. Returns whether every element is found.
bool add_network(const grid::Network& network, const grid::Renumbering& renumbering, bool is_base, Search& search) {
  if (!is_base) {
    std::ranges::copy_if(grid::compute_retained_states(network, search.model, renumbering),
                         std::back_inserter(search.restored),
                         [&search](const grid::ElementChange& change) { return !search.is_found.at(change.id); });
  }
  grid::visit_element_pairs(network, search.model, renumbering,
                            [&search](grid::Component, const auto* earlier, const auto* own) {
                              if (own != nullptr) {
                                search.is_found[own->id] |= earlier != nullptr;
                              }
                            });
  return std::ranges::all_of(search.is_found, [](const auto& entry) { return entry.second; });
}

Future<grid::TopologyChange> search_models(protocol::Reader& reader, const std::shared_ptr<Search>& search,
                                           bool is_base, const TopologyRecord& record) {
  return reader.networks.load_sources(record)
      .then([&reader, search, is_base, record](const protocol::NetworkSources& sources) {
        return reader.bulk_tasks.run_task([=] {
          const grid::Network network = sources.build_network();
          const grid::Renumbering renumbering = grid::match_elements(network, search->model).renumbering;
          if (!search->has_reached_model) {
            add_tap_states(network, renumbering, record, *search);
            search->has_reached_model = record.model_version() <= search->model_version;
          }
          return add_network(network, renumbering, is_base, *search) &&
                 (search->has_reached_model || search->taps.empty());
        });
      })
      .then([&reader, search, model_version = record.model_version()](bool is_complete) {
        if (is_complete || model_version == protocol::kInitialTopologyVersion) {
          return restore_reset_taps(reader, search, ChangedTaps(search->last_records.size()), 0);
        }
        return reader.log.read_topology(model_version - 1)
            .then(std::bind_front(search_models, std::ref(reader), search, false));
      });
}

}  // namespace

Future<grid::TopologyChange> load_restored_states(protocol::Reader& reader,
                                                  const std::shared_ptr<const std::string>& model_json,
                                                  protocol::TopologyVersion model_version, const TopologyRecord& base) {
  return reader.bulk_tasks
      .run_task([model_json, model_version] {
        return std::make_shared<Search>(Search{model_version, grid::parse_network(*model_json)});
      })
      .then(
          [&reader, base](const std::shared_ptr<Search>& search) { return search_models(reader, search, true, base); });
}

}  // namespace gridse::api
