#include "grid/network_json.h"

#include <numeric>

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/json/extension.h"
#include "grid/validation.h"

namespace gridse::grid {
namespace {

template <typename Element>
ViolationList::Task make_reading_task(std::vector<ElementReader> readers, std::vector<Element>& elements) {
  return [readers = std::move(readers), &elements](ViolationList& violations) mutable {
    elements.reserve(std::transform_reduce(readers.begin(), readers.end(), std::size_t{0}, std::plus(),
                                           std::mem_fn(&ElementReader::count_elements)));
    for (ElementReader& reader : readers) {
      reader.set_violations(violations);
      reader.read_elements<Element>([&](const Element& element) { elements.push_back(element); });
    }
  };
}

// Returns one task per component of equipment, and one for all sensors. They fill different members of `network`.
std::vector<ViolationList::Task> make_reading_tasks(JsonValue data, const CompactColumns& columns,
                                                    UnknownKeys unknown_keys, Network& network,
                                                    ViolationList& violations) {
  std::vector<ViolationList::Task> tasks;
  std::vector<ElementReader> sensor_readers;
  read_components(data, columns, unknown_keys, violations, [&](const ElementReader& reader) {
    if (is_sensor(reader.get_component())) {
      sensor_readers.push_back(reader);
    }
    visit_equipment(network, [&](Component component, auto& elements) {
      if (component == reader.get_component()) {
        tasks.push_back(make_reading_task({reader}, elements));
      }
    });
  });
  tasks.push_back(make_reading_task(std::move(sensor_readers), network.sensors));
  return tasks;
}

void emit_equipment(const Network& network, const ElementSink& sink) {
  visit_equipment(network, [&](Component component, const auto& elements) {
    for (auto element : elements) {
      sink(component, bind_attributes(element));
    }
  });
}

Network read_network(const JsonDocument& document, std::size_t violation_limit, unsigned thread_count) {
  const Dataset dataset = read_dataset(document.get_root(), "input");
  if (dataset.is_batch) {
    throw InputError("is_batch: expected false for a network, got true");
  }
  Network network;
  ViolationList violations(violation_limit);
  std::vector tasks =
      make_reading_tasks(dataset.scenarios.front(), dataset.columns, UnknownKeys::kIgnore, network, violations);
  if (const auto extension = find_member(document.get_root(), "gridse")) {
    tasks.emplace_back([&network, json = *extension](ViolationList& list) { read_extension(json, network, list); });
  }
  violations.run_tasks(tasks, thread_count);
  validate_network(network, violations, thread_count);
  violations.throw_if_any();
  return network;
}

}  // namespace

Network parse_network(std::string_view json, std::size_t violation_limit, unsigned thread_count) {
  return read_network(JsonDocument(json), violation_limit, thread_count);
}

Network load_network(const std::filesystem::path& path, std::size_t violation_limit, unsigned thread_count) {
  std::string json = read_file(path);
  return call_with_error_context(path.string(), [&] {
    const JsonDocument document(std::move(json));
    check_unique_root_keys(document.get_root());
    return read_network(document, violation_limit, thread_count);
  });
}

std::string format_network(const Network& network) {
  const auto emit_network = [&](const ElementSink& sink) {
    emit_equipment(network, sink);
    emit_elements(network.sensors, sink);
  };
  JsonWriter writer;
  writer.begin_object();
  write_dataset("input", /*is_batch=*/false, {emit_network}, writer);
  writer.begin_line();
  writer.write_key("gridse");
  write_extension(network, writer);
  writer.end_object();
  return writer.take_text() + '\n';
}

std::string format_equipment(const Network& network) {
  return format_components([&](const ElementSink& sink) { emit_equipment(network, sink); });
}

Network parse_equipment(std::string_view json) {
  const JsonDocument document(json);
  Network network;
  ViolationList violations;
  violations.run_tasks(make_reading_tasks(document.get_root(), {}, UnknownKeys::kReject, network, violations), 1);
  violations.throw_if_any();
  return network;
}

}  // namespace gridse::grid
