#include "grid/frame.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/prefetch.h"
#include "grid/binary_frame.h"
#include "grid/json/dataset_reader.h"
#include "grid/json/dataset_writer.h"
#include "grid/json/origin_labels.h"
#include "grid/sensor_reading.h"
#include "grid/validation.h"

namespace gridse::grid {
namespace {

constexpr std::string_view kUnknownSensorMessage = "unknown; the network has no sensor with this ID";

// Beyond this many readings more than the stream has sensors, the rest of a frame is not read.
constexpr std::size_t kReportedRepetitionLimit = 1000;
// Parsing JSON or MessagePack takes up to 30 times its size. An indented three-phase reading has about 1,300 bytes.
constexpr std::size_t kDocumentBaseBytes = std::size_t{1} << 20;
constexpr std::size_t kDocumentBytesPerSensor = 4096;

void check_document_size(std::size_t byte_count, std::size_t sensor_count) {
  if (const std::size_t limit = kDocumentBaseBytes + (kDocumentBytesPerSensor * sensor_count); byte_count > limit) {
    throw InputError("the frame has {} bytes; the limit for JSON or MessagePack is {} for a stream of {} sensors",
                     byte_count, limit, sensor_count);
  }
}

// Validates and converts the updates of one stream's frame.
class ReadingCollector {
 public:
  ReadingCollector(const FrameCatalog& catalog, Index stream, const FrameNumbering& numbering)
      : catalog_(&catalog),
        stream_(stream),
        numbering_(&numbering),
        removed_sensor_ids_(numbering.removed_sensor_ids.value_or(std::span<const Id>())),
        reading_limit_((catalog.get_readings_per_sensor() * catalog.get_stream_sensors(stream).size()) +
                       kReportedRepetitionLimit),
        expected_sensors_(catalog.get_stream_sensors(stream)) {
    readings_.reserve(expected_sensors_.size());
    // They are consecutive in the catalog of an area.
    if (!expected_sensors_.empty()) {
      prefetch_range(expected_sensors_);
      prefetch_range(std::span(catalog.get_members()).subspan(expected_sensors_.front(), expected_sensors_.size()));
    }
  }

  ViolationList& get_violations() { return violations_; }

  // Returns false, and adds nothing, if the row needs add_update.
  bool add_measured_row(const MeasuredRow& row) {
    const ElementMapping* const mapping = numbering_->named_mapping;
    const FrameCatalog::Member* member = nullptr;
    if (mapping == nullptr) {
      member = find_member(row.id);
    } else if (const std::optional<Id> id = mapping->find_successor_id(row.id)) {
      member = find_member(*id);
    }
    if (!matches_member(row.component, member) || !member->has_default_variances ||
        readings_.size() >= reading_limit_) {
      return false;
    }
    record_unnamed_id(row.id);
    SensorReading& entry = readings_.emplace_back();
    entry.sensor = catalog_->get_readings_per_sensor() * get_index(*member);
    entry.reading.origin = row.origin;
    convert_measured_values(*member, row.values, entry.reading);
    return true;
  }

  void add_update(const SensorUpdate& update) {
    const ElementMapping* const mapping = numbering_->named_mapping;
    const std::optional<Id> id = mapping != nullptr ? mapping->find_successor_id(update.id) : update.id;
    record_unnamed_id(update.id);
    const FrameCatalog::Member* const member = id ? find_member(*id) : nullptr;
    if (!matches_member(update.component, member) && (is_removed(update.id) || (id && is_removed(*id)))) {
      return;
    }
    if (member == nullptr) {
      violations_.add(update.component, update.id, "id", std::string(kUnknownSensorMessage));
      return;
    }
    if (!validate_update_target(update.component, update.id, member->component, violations_)) {
      return;
    }
    if (member->stream != stream_) {
      const std::vector<std::string>& names = catalog_->get_stream_names();
      violations_.add(
          update.component, update.id, "id",
          fmt::format("belongs to stream {}, not {}", quote_text(names[member->stream]), quote_text(names[stream_])));
      return;
    }
    const Index index = get_index(*member);
    if (catalog_->is_three_phase()) {
      add_phase_readings(index, update);
    } else {
      readings_.push_back({index, convert_update(catalog_->get_profile(index), member->u_rated, update,
                                                 UnlistedValues::kDrop, violations_)});
    }
    if (readings_.size() > reading_limit_) {
      take_readings();  // Throws, because a sensor is repeated.
    }
  }

  // Returns the readings in ascending reading index, or throws the violations.
  std::vector<SensorReading> take_readings() {
    if (!std::ranges::is_sorted(readings_, {}, &SensorReading::sensor)) {
      std::ranges::sort(readings_, {}, &SensorReading::sensor);
    }
    for (std::size_t index = 1; index < readings_.size(); ++index) {
      if (readings_[index].sensor == readings_[index - 1].sensor) {
        const FrameCatalog::Member& member = catalog_->get_reading_member(readings_[index].sensor);
        violations_.add(member.component, member.id, "id", std::string(kDuplicateUpdateMessage));
      }
    }
    check_numbering();
    violations_.throw_if_any();
    if (catalog_->is_three_phase()) std::erase_if(readings_, is_empty);
    return std::move(readings_);
  }

 private:
  static bool is_empty(const SensorReading& entry) {
    return std::isnan(entry.reading.value[0]) && std::isnan(entry.reading.value[1]);
  }

  [[nodiscard]] bool is_removed(Id id) const { return std::ranges::binary_search(removed_sensor_ids_, id); }

  [[nodiscard]] bool is_in_stream(std::optional<Id> id) const {
    const std::optional<Index> index = id ? catalog_->find_sensor(*id) : std::nullopt;
    return index && catalog_->get_members()[*index].stream == stream_;
  }

  // Throws InputError if the stream may have all IDs of the frame in the model of `mapping`, and one for another
  // sensor.
  void check_other_model(const ElementMapping& mapping, bool is_later) const {
    const auto may_be_in_stream = [&](Id id) {
      const std::optional<Id> own_id = mapping.find_successor_id(id);
      return is_in_stream(own_id) || (is_later ? !own_id : is_removed(id));
    };
    const auto is_other_sensor = [&](Id id) {
      const std::optional<Id> own_id = mapping.find_successor_id(id);
      return own_id != id && (is_in_stream(id) || is_in_stream(own_id));
    };
    // After a shift, the first or the last ID already decides.
    if (!may_be_in_stream(unnamed_ids_.back()) || !std::ranges::all_of(unnamed_ids_, may_be_in_stream)) {
      return;
    }
    if (const auto id = std::ranges::find_if(unnamed_ids_, is_other_sensor); id != unnamed_ids_.end()) {
      throw InputError(
          "model_version: the parameter is required, because the frame fits a model in which the ID {} stands for "
          "another sensor; set it to the version of the model whose IDs the frame has",
          *id);
    }
  }

  void check_numbering() const {
    if (unnamed_ids_.empty()) return;
    for (const ElementMapping& mapping : numbering_->earlier_mappings) check_other_model(mapping, /*is_later=*/false);
    for (const ElementMapping& mapping : numbering_->later_mappings) check_other_model(mapping, /*is_later=*/true);
  }

  // The first phase is kept even if it is empty, so that take_readings finds a repeated sensor.
  void add_phase_readings(Index sensor, const SensorUpdate& update) {
    const auto phases = convert_phase_update(catalog_->get_profile(sensor), catalog_->get_members()[sensor].u_rated,
                                             &update, UnlistedValues::kDrop, violations_);
    for (Index phase = 0; phase < kPhaseCount; ++phase) {
      const SensorReading entry{static_cast<Index>(kPhaseCount * sensor) + phase, phases[phase]};
      if (phase == 0 || !is_empty(entry)) readings_.push_back(entry);
    }
  }

  void record_unnamed_id(Id id) {
    if (numbering_->named_mapping == nullptr &&
        !(numbering_->earlier_mappings.empty() && numbering_->later_mappings.empty())) {
      unnamed_ids_.push_back(id);
    }
  }

  // A source usually lists its sensors in the network's order with few omissions, which saves two cache misses in the
  // catalog's hash table.
  const FrameCatalog::Member* find_member(Id id) {
    constexpr std::size_t kLookaheadCount = 8;
    for (std::size_t offset = 0; offset < std::min(kLookaheadCount, expected_sensors_.size()); ++offset) {
      if (const FrameCatalog::Member& member = catalog_->get_members()[expected_sensors_[offset]]; member.id == id) {
        expected_sensors_ = expected_sensors_.subspan(offset + 1);
        return &member;
      }
    }
    const std::optional<Index> index = catalog_->find_sensor(id);
    if (!index) {
      return nullptr;
    }
    const std::vector<Index>& sensors = catalog_->get_stream_sensors(stream_);
    expected_sensors_ = {std::ranges::upper_bound(sensors, *index), sensors.end()};
    return &catalog_->get_members()[*index];
  }

  [[nodiscard]] Index get_index(const FrameCatalog::Member& member) const {
    return static_cast<Index>(&member - catalog_->get_members().data());
  }

  [[nodiscard]] bool matches_member(Component component, const FrameCatalog::Member* member) const {
    return member != nullptr && member->component == component && member->stream == stream_;
  }

  const FrameCatalog* catalog_;
  Index stream_;
  const FrameNumbering* numbering_;
  std::span<const Id> removed_sensor_ids_;
  std::vector<Id> unnamed_ids_;  // those to be checked against other models
  std::size_t reading_limit_;
  std::span<const Index> expected_sensors_;  // those of the stream after the previous update's
  ViolationList violations_;
  std::vector<SensorReading> readings_;
};

std::vector<Id> list_sensor_ids(const FrameCatalog& catalog, Index stream, Component component) {
  std::vector<Id> ids;
  for (const Index index : catalog.get_stream_sensors(stream)) {
    if (catalog.get_members()[index].component == component) {
      ids.push_back(catalog.get_members()[index].id);
    }
  }
  return ids;
}

void read_json_frame(std::string_view body, const FrameCatalog& catalog, Index stream, bool requires_ids,
                     ReadingCollector& collector) {
  const JsonDocument document(body);
  check_unique_root_keys(document.get_root());
  const Dataset dataset = read_dataset(document.get_root(), "update");
  if (dataset.is_batch) {
    throw InputError("is_batch: expected false for a frame, got true");
  }
  ViolationList& violations = collector.get_violations();
  OriginLabels origins = read_origin_labels(document.get_root());
  read_components(dataset.scenarios.front(), dataset.columns, UnknownKeys::kIgnore, violations,
                  [&](ElementReader& reader) {
                    if (!is_sensor(reader.get_component())) {
                      violations.add(get_component_name(reader.get_component()), "",
                                     "a frame holds only sensors; send statuses and taps as a topology change");
                      return;
                    }
                    if (reader.omits_ids() && requires_ids) {
                      violations.add(get_component_name(reader.get_component()), "id",
                                     "required, because a model activation changed the sensors of this stream");
                      return;
                    }
                    if (reader.omits_ids()) {
                      reader.set_implicit_ids(list_sensor_ids(catalog, stream, reader.get_component()));
                    }
                    reader.read_elements<SensorUpdate>([&](SensorUpdate update) {
                      if (const auto entry = origins.extract(update.id)) {
                        update.origin = entry.mapped();
                      }
                      collector.add_update(update);
                    });
                  });
  for (const auto& [id, origin] : origins) {
    violations.add("gridse", get_origin_name(origin), fmt::format("sensor {} is not in the frame", id));
  }
}

// Calls visit(sensor index, update, violations) for each valid target, and then throws the violations.
void visit_updates(const SensorCatalog& catalog, std::span<const SensorUpdate> updates, const auto& visit) {
  const std::span entries = catalog.get_entries();
  ViolationList violations;
  UpdateTargetValidator targets(violations);
  Index expected_index = 0;
  for (const SensorUpdate& update : updates) {
    const bool is_expected = expected_index < entries.size() && entries[expected_index].sensor.id == update.id;
    const std::optional<Index> index = is_expected ? expected_index : catalog.find_sensor(update.id);
    if (!index) {
      violations.add(update.component, update.id, "id", std::string(kUnknownSensorMessage));
    } else if (targets.validate_target(update.component, update.id, {{entries[*index].sensor.component, *index}})) {
      visit(*index, update, violations);
      expected_index = *index + 1;
    }
  }
  violations.throw_if_any();
}

std::vector<Reading> compute_phase_readings(const SensorCatalog& catalog, std::span<const SensorUpdate> updates,
                                            UnlistedValues unlisted_values) {
  const std::span entries = catalog.get_entries();
  std::vector<Reading> readings(kPhaseCount * entries.size());
  const auto convert = [&](Index index, const SensorUpdate* update, ViolationList& violations) {
    std::ranges::copy(
        convert_phase_update(entries[index].sensor, entries[index].u_rated, update, unlisted_values, violations),
        &readings[kPhaseCount * index]);
  };
  ViolationList validated;
  for (Index index = 0; unlisted_values == UnlistedValues::kKeep && index < entries.size(); ++index)
    convert(index, nullptr, validated);
  visit_updates(catalog, updates, [&](Index index, const SensorUpdate& update, ViolationList& violations) {
    convert(index, &update, violations);
  });
  return readings;
}

}  // namespace

std::string encode_json_frame(std::span<const SensorUpdate> updates) {
  JsonWriter writer;
  writer.begin_object();
  write_dataset("update", /*is_batch=*/false, {[&](const ElementSink& sink) { emit_elements(updates, sink); }}, writer);
  OriginLabels labels;
  collect_origin_labels(updates, labels);
  write_origin_labels(labels, writer);
  writer.end_object();
  return writer.take_text();
}

std::vector<SensorReading> decode_frame(const FrameCatalog& catalog, std::string_view stream, std::string_view body,
                                        const FrameNumbering& numbering) {
  const std::optional<Index> stream_index = catalog.find_stream(stream);
  if (!stream_index) {
    throw InputError("unknown stream {}", quote_text(stream));
  }
  const std::optional<std::span<const Id>>& removed_sensor_ids = numbering.removed_sensor_ids;
  ReadingCollector collector(catalog, *stream_index, numbering);
  if (body.starts_with(kBinaryFrameMagic)) {
    prefetch_range(body);
    read_binary_frame(
        body, collector.get_violations(), [&](const MeasuredRow& row) { return collector.add_measured_row(row); },
        [&](const SensorUpdate& update) { collector.add_update(update); });
  } else {
    check_document_size(body.size(), catalog.get_stream_sensors(*stream_index).size() +
                                         (removed_sensor_ids ? removed_sensor_ids->size() : 0));
    read_json_frame(body, catalog, *stream_index, removed_sensor_ids.has_value(), collector);
  }
  return collector.take_readings();
}

std::vector<Reading> compute_snapshot_readings(const SensorCatalog& catalog, std::span<const SensorUpdate> updates,
                                               UnlistedValues unlisted_values) {
  if (catalog.is_three_phase()) return compute_phase_readings(catalog, updates, unlisted_values);
  const std::span entries = catalog.get_entries();
  std::vector<Reading> readings(entries.size());
  if (unlisted_values == UnlistedValues::kKeep) {
    std::ranges::transform(entries, readings.begin(), [](const SensorCatalog::Entry& entry) {
      return compute_reading(entry.sensor, entry.u_rated);
    });
  }
  visit_updates(catalog, updates, [&](Index index, const SensorUpdate& update, ViolationList& violations) {
    readings[index] =
        convert_update(entries[index].sensor, entries[index].u_rated, update, unlisted_values, violations);
  });
  return readings;
}

}  // namespace gridse::grid
