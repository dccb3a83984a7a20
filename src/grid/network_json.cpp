#include "grid/network_json.h"

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/json/extension.h"
#include "grid/validation.h"

namespace gridse::grid {
namespace {

template <typename Element>
void append_elements(ElementReader& reader, std::vector<Element>& elements) {
  elements.reserve(elements.size() + reader.count_elements());
  reader.read_elements<Element>([&](const Element& element) { elements.push_back(element); });
}

void read_component(ElementReader& reader, Network& network) {
  if (is_sensor(reader.get_component())) {
    append_elements(reader, network.sensors);
  }
  visit_equipment(network, [&](Component component, auto& elements) {
    if (component == reader.get_component()) {
      append_elements(reader, elements);
    }
  });
}

void emit_equipment(const Network& network, const ElementSink& sink) {
  visit_equipment(network, [&](Component component, const auto& elements) {
    for (auto element : elements) {
      sink(component, bind_attributes(element));
    }
  });
}

Network read_network(const JsonDocument& document, std::size_t violation_limit) {
  const Dataset dataset = read_dataset(document.get_root(), "input");
  if (dataset.is_batch) {
    throw InputError("is_batch: expected false for a network, got true");
  }
  Network network;
  ViolationList violations(violation_limit);
  read_components(dataset.scenarios.front(), dataset.columns, UnknownKeys::kIgnore, violations,
                  [&](ElementReader& reader) { read_component(reader, network); });
  if (const auto extension = find_member(document.get_root(), "gridse")) {
    read_extension(*extension, network, violations);
  }
  validate_network(network, violations);
  violations.throw_if_any();
  return network;
}

}  // namespace

Network parse_network(std::string_view json, std::size_t violation_limit) {
  return read_network(JsonDocument(json), violation_limit);
}

Network load_network(const std::filesystem::path& path, std::size_t violation_limit) {
  std::string json = read_file(path);
  return call_with_error_context(path.string(),
                                 [&] { return read_network(JsonDocument(std::move(json)), violation_limit); });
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
  read_components(document.get_root(), {}, UnknownKeys::kReject, violations,
                  [&](ElementReader& reader) { read_component(reader, network); });
  violations.throw_if_any();
  return network;
}

}  // namespace gridse::grid
