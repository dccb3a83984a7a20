#include "grid/scenario.h"

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/validation.h"

namespace gridse::grid {
namespace {

std::vector<Id> list_element_ids(const Network& network, Component component) {
  std::vector<Id> ids;
  visit_equipment(network, [&]<typename Element>(Component candidate, const std::vector<Element>& elements) {
    if (candidate == component) {
      std::ranges::transform(elements, std::back_inserter(ids), &Element::id);
    }
  });
  for (const Sensor& sensor : network.sensors) {
    if (sensor.component == component) {
      ids.push_back(sensor.id);
    }
  }
  return ids;
}

template <typename Update>
void append_updates(ElementReader& reader, const ElementIndex& index, UpdateTargetValidator& targets,
                    std::vector<Update>& updates) {
  updates.reserve(updates.size() + reader.count_elements());
  reader.read_elements<Update>([&](const Update& update) {
    targets.validate_target(update.component, update.id, index.find_element(update.id));
    updates.push_back(update);
  });
}

Scenario read_scenario(JsonValue json, const CompactColumns& columns, const Network& network,
                       const ElementIndex& index) {
  ViolationList violations;
  UpdateTargetValidator targets(violations);
  Scenario scenario;
  read_components(json, columns, UnknownKeys::kIgnore, violations, [&](ElementReader& reader) {
    if (reader.omits_ids()) {
      reader.set_implicit_ids(list_element_ids(network, reader.get_component()));
    }
    if (is_sensor(reader.get_component())) {
      append_updates(reader, index, targets, scenario.sensors);
    } else {
      append_updates(reader, index, targets, scenario.topology_change);
    }
  });
  violations.throw_if_any();
  std::erase_if(scenario.topology_change,
                [](const ElementChange& change) { return change == ElementChange{change.id, change.component}; });
  return scenario;
}

}  // namespace

std::vector<Scenario> parse_scenarios(std::string_view json, const Network& network) {
  const JsonDocument document(json);
  const Dataset dataset = read_dataset(document.get_root(), "update");
  const ElementIndex index(network);
  std::vector<Scenario> scenarios;
  scenarios.reserve(dataset.scenarios.size());
  for (const JsonValue scenario : dataset.scenarios) {
    scenarios.push_back(call_with_error_context(fmt::format("scenario {}", scenarios.size()), [&] {
      return read_scenario(scenario, dataset.columns, network, index);
    }));
  }
  return scenarios;
}

std::vector<Scenario> load_scenarios(const std::filesystem::path& path, const Network& network) {
  const std::string json = read_file(path);
  return call_with_error_context(path.string(), [&] { return parse_scenarios(json, network); });
}

std::string format_scenarios(std::span<const Scenario> scenarios) {
  std::vector<ElementSource> sources;
  for (const Scenario& scenario : scenarios) {
    sources.emplace_back([&scenario](const ElementSink& sink) {
      emit_elements(scenario.topology_change, sink);
      emit_elements(scenario.sensors, sink);
    });
  }
  JsonWriter writer;
  writer.begin_object();
  write_dataset("update", /*is_batch=*/true, sources, writer);
  writer.end_object();
  return writer.take_text() + '\n';
}

}  // namespace gridse::grid
