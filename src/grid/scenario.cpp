#include "grid/scenario.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "common/error_context.h"
#include "common/file_io.h"
#include "common/parallel_for.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/json/origin_labels.h"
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

// Passes each of the component's updates to `consume`, those of sensors in ascending sensor index.
template <typename Update, typename Consumer>
void read_updates(ElementReader& reader, const ElementIndex& index, UpdateTargetValidator& targets, Consumer consume) {
  std::vector<Update> rows;
  rows.reserve(reader.count_elements());
  reader.read_elements<Update>([&](const Update& update) { rows.push_back(update); });
  // In a loop of their own, the cache misses of the lookups overlap.
  std::vector<std::pair<Index, Index>> targets_and_rows;
  targets_and_rows.reserve(rows.size());
  for (Index row = 0; row < rows.size(); ++row) {
    const std::optional<ElementLocation> location = index.find_element(rows[row].id);
    if (targets.validate_target(rows[row].component, rows[row].id, location)) {
      targets_and_rows.emplace_back(location->index, row);
    }
  }
  if (is_sensor(reader.get_component())) {
    boost::sort::pdqsort_branchless(targets_and_rows.begin(), targets_and_rows.end(),
                                    [](auto left, auto right) { return left.first < right.first; });
  }
  for (const Index row : std::views::values(targets_and_rows)) {
    consume(std::move(rows[row]));
  }
}

// A sensor with the status 0 delivers no reading, also to a cluster, whose exclusions a replay does not change.
void add_sensor_update(SensorUpdateWithStatus update, const Network& network, Scenario& scenario) {
  if (update.status && *update.status == network.excluded_sensors.contains(update.id)) {
    scenario.topology_change.push_back({update.id, update.component, {update.status}});
  }
  if (update.status.value_or(true)) {
    scenario.sensors.push_back(std::move(static_cast<SensorUpdate&>(update)));
  }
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
      scenario.sensors.reserve(scenario.sensors.size() + reader.count_elements());
      read_updates<SensorUpdateWithStatus>(reader, index, targets, [&](SensorUpdateWithStatus update) {
        add_sensor_update(std::move(update), network, scenario);
      });
    } else {
      read_updates<ElementChange>(reader, index, targets,
                                  [&](const ElementChange& change) { scenario.topology_change.push_back(change); });
    }
  });
  violations.throw_if_any();
  std::erase_if(scenario.topology_change,
                [](const ElementChange& change) { return change == ElementChange{change.id, change.component}; });
  return scenario;
}

void validate_origin_labels(const OriginLabels& labels, const ElementIndex& index) {
  ViolationList violations;
  for (const auto& [id, origin] : labels) {
    if (const std::optional<ElementLocation> location = index.find_element(id);
        !location || !is_sensor(location->component)) {
      violations.add("gridse", get_origin_name(origin), fmt::format("the network has no sensor {}", id));
    }
  }
  violations.throw_if_any();
}

Scenario apply_origin_labels(const OriginLabels& labels, Scenario scenario) {
  for (SensorUpdate& update : scenario.sensors) {
    if (const auto label = labels.find(update.id); label != labels.end()) {
      update.origin = label->second;
    }
  }
  return scenario;
}

AreaSubstations read_areas(JsonValue root, const ElementIndex& index) {
  constexpr std::string_view kPath = "gridse.areas";
  const std::optional<JsonValue> extension = find_member(root, "gridse");
  const std::optional<JsonValue> list = extension ? find_member(*extension, "areas") : std::nullopt;
  if (!list) {
    return {};
  }
  AreaSubstations areas;
  std::set<Id> listed_ids;
  for (const JsonValue area : require_type<JsonArray>(*list, kPath, "an array of areas")) {
    areas.emplace_back();
    for (const JsonValue element : require_type<JsonArray>(area, kPath, "an array of substation IDs for each area")) {
      const std::optional<Id> id = get_as_id(element);
      if (!id || !index.find_element(*id) || !listed_ids.insert(*id).second) {
        throw InputError("{}: {}", kPath, describe_mismatch("an ID of the network that is listed once", element));
      }
      areas.back().push_back(*id);
    }
  }
  return areas;
}

std::vector<Scenario> read_scenarios(const JsonDocument& document, const Network& network, unsigned thread_count) {
  check_unique_root_keys(document.get_root());
  const Dataset dataset = read_dataset(document.get_root(), "update");
  const ElementIndex index(network);
  const OriginLabels labels = read_origin_labels(document.get_root());
  validate_origin_labels(labels, index);
  const AreaSubstations areas = read_areas(document.get_root(), index);
  // The futures keep the errors, so that the first invalid scenario is reported whatever the thread count.
  std::vector<std::future<Scenario>> tasks(dataset.scenarios.size());
  visit_in_parallel(tasks.size(), thread_count, [&](std::size_t scenario) {
    std::packaged_task task([&] {
      return call_with_error_context(fmt::format("scenario {}", scenario), [&] {
        return apply_origin_labels(labels, read_scenario(dataset.scenarios[scenario], dataset.columns, network, index));
      });
    });
    tasks[scenario] = task.get_future();
    task();
  });
  std::vector<Scenario> scenarios(tasks.size());
  std::ranges::transform(tasks, scenarios.begin(), [](std::future<Scenario>& task) { return task.get(); });
  std::ranges::for_each(scenarios, [&](Scenario& scenario) { scenario.areas = areas; });
  return scenarios;
}

}  // namespace

std::vector<Scenario> parse_scenarios(std::string_view json, const Network& network) {
  return read_scenarios(JsonDocument(json), network, 1);
}

std::vector<Scenario> load_scenarios(const std::filesystem::path& path, const Network& network, unsigned thread_count) {
  std::string json = read_file(path);
  return call_with_error_context(path.string(),
                                 [&] { return read_scenarios(JsonDocument(std::move(json)), network, thread_count); });
}

std::string format_scenarios(std::span<const Scenario> scenarios) {
  std::vector<ElementSource> sources;
  OriginLabels labels;
  for (const Scenario& scenario : scenarios) {
    collect_origin_labels(scenario.sensors, labels);
    sources.emplace_back([&scenario](const ElementSink& sink) {
      emit_elements(scenario.topology_change, sink);
      emit_elements(scenario.sensors, sink);
    });
  }
  JsonWriter writer;
  writer.begin_object();
  write_dataset("update", /*is_batch=*/true, sources, writer);
  write_origin_labels(labels, writer, scenarios.empty() ? AreaSubstations() : scenarios.front().areas);
  writer.end_object();
  return writer.take_text() + '\n';
}

}  // namespace gridse::grid
