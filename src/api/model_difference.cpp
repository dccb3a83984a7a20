#include "api/model_difference.h"

#include "grid/json/dataset_writer.h"
#include "grid/model_transition.h"

namespace gridse::api {
namespace {

using grid::Component;

constexpr std::size_t kListedElementLimit = 10'000;

grid::Network clear_measured_values(grid::Network network) {
  for (grid::Sensor& sensor : network.sensors) {
    for (grid::SensorValues& phase : sensor.phases) {
      phase.measured = {};
    }
  }
  return network;
}

struct Model {
  explicit Model(grid::Network model) : network(clear_measured_values(std::move(model))) {}

  // Returns the element's attributes from the `gridse` root key.
  [[nodiscard]] Json describe_extension(Id id) const {
    Json attributes = Json::object();
    if (const auto name = network.names.find(id); name != network.names.end()) {
      attributes["name"] = name->second;
    }
    if (const auto external_id = network.external_ids.find(id); external_id != network.external_ids.end()) {
      attributes["external_id"] = external_id->second;
    }
    if (const std::optional<Index> sensor = catalog.find_sensor(id)) {
      attributes["stream"] = catalog.get_stream_names()[catalog.get_entries()[*sensor].stream];
    }
    return attributes;
  }

  grid::Network network;
  grid::SensorCatalog catalog{network};
};

// Returns an empty object for a null `element`.
template <typename Element>
Json describe_attributes(Component component, const Element* element, const Model& model) {
  if (element == nullptr) {
    return Json::object();
  }
  Element copy = *element;
  const std::string text =
      grid::format_components([&](const grid::ElementSink& sink) { sink(component, grid::bind_attributes(copy)); });
  Json attributes = model.describe_extension(element->id);
  attributes.update(Json::parse(text).front().front());
  attributes.erase("id");
  return attributes;
}

void erase_equal_attributes(Json& before, Json& after) {
  for (const Json copy = before; const auto& [name, value] : copy.items()) {
    if (after.value(name, Json()) == value) {
      before.erase(name);
      after.erase(name);
    }
  }
}

void compare_elements(const Model& current, const Model& next, const grid::Renumbering& renumbering, Json& difference) {
  Json counts = Json::object();
  Json elements = Json::array();
  std::size_t renumbered_count = 0;
  grid::visit_element_pairs(
      current.network, next.network, renumbering, [&](Component component, const auto* before, const auto* after) {
        const Id id = after != nullptr ? after->id : before->id;
        const char* change = before == nullptr ? "added" : "removed";
        if (before != nullptr && after != nullptr) {
          if (*before == *after && current.describe_extension(id) == next.describe_extension(id)) {
            return;
          }
          change = "changed";
          renumbered_count += before->id == after->id ? 0 : 1;
        }
        const std::string component_name(grid::get_component_name(component));
        Json& count =
            counts.emplace(component_name, Json{{"added", 0}, {"removed", 0}, {"changed", 0}}).first->at(change);
        count = count.get<std::size_t>() + 1;
        if (elements.size() < kListedElementLimit) {
          Json old_attributes = describe_attributes(component, before, current);
          Json new_attributes = describe_attributes(component, after, next);
          erase_equal_attributes(old_attributes, new_attributes);
          if (before != nullptr && before->id != id) {
            old_attributes["id"] = before->id;
            new_attributes["id"] = id;
          }
          elements.push_back({{"component", component_name},
                              {"id", id},
                              {"change", change},
                              {"old", std::move(old_attributes)},
                              {"new", std::move(new_attributes)}});
        }
      });
  difference["counts"] = std::move(counts);
  difference["renumbered_count"] = renumbered_count;
  difference["elements"] = std::move(elements);
}

Json compare_streams(const grid::SensorCatalog& current, const grid::SensorCatalog& next,
                     const grid::ElementMapping& mapping) {
  Json streams = {{"added", Json::array()}, {"removed", Json::array()}, {"changed", Json::array()}};
  std::ranges::copy_if(next.get_stream_names(), std::back_inserter(streams["added"]),
                       [&](const std::string& name) { return !current.find_stream(name); });
  for (const auto& [name, removed_ids] : grid::find_changed_streams(current, next, mapping)) {
    streams[next.find_stream(name) ? "changed" : "removed"].push_back(name);
  }
  return streams;
}

Json compare_settings(const grid::Network& current, const grid::Network& next) {
  Json names = Json::array();
  const auto compare_member = [&](const char* name, auto member) {
    if (current.*member != next.*member) {
      names.push_back(name);
    }
  };
  compare_member("frequency_hz", &grid::Network::frequency_hz);
  compare_member("coordinates", &grid::Network::coordinates);
  compare_member("zones", &grid::Network::zones);
  compare_member("feeders", &grid::Network::feeders);
  compare_member("normal_states", &grid::Network::normal_states_json);
  compare_member("tolerances", &grid::Network::tolerances);
  return names;
}

}  // namespace

Json compare_models(grid::Network current, grid::Network next, const grid::TopologyChange& restored,
                    grid::RemovedElements removed) {
  const grid::ElementMatching matching = grid::match_elements(current, next, std::move(removed));
  const grid::Renumbering& renumbering = matching.renumbering;
  grid::TopologyChange retained = grid::compute_retained_states(current, next, renumbering);
  grid::merge_tap_positions(restored, retained);
  grid::apply_topology_change(retained, grid::ElementIndex(next), next);
  const Model current_model(std::move(current));
  const Model next_model(std::move(next));
  Json difference;
  compare_elements(current_model, next_model, renumbering, difference);
  difference["unidentified_count"] = matching.list_unidentified_ids().size();
  difference["changes_ids"] = !renumbering.empty();
  difference["streams"] = compare_streams(current_model.catalog, next_model.catalog, matching.make_mapping());
  difference["settings"] = compare_settings(current_model.network, next_model.network);
  difference["retained_states"] = Json::parse(grid::format_topology_change(retained));
  return difference;
}

}  // namespace gridse::api
