#include "gateway/verdict_store.h"

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "records/frozen_keys.h"

namespace gridse::protocol {
namespace {

// A part has at most 90 kB, so a transaction stays below etcd's limits of 128 operations and 1.5 MB.
constexpr Index kReadingsPerVerdictPart = 1024;
constexpr std::size_t kVerdictPartsPerTransaction = 16;
constexpr const char* kInheritanceMarker = "inherited";

std::string format_model_prefix(TopologyVersion version) { return fmt::format("{}{:019}/", kFrozenKeyPrefix, version); }

std::pair<Index, std::size_t> get_verdict_key(const VerdictStore::Verdict& verdict) {
  return {std::visit([](const auto& alternative) { return alternative.sensor; }, verdict), verdict.index()};
}

}  // namespace

std::optional<Index> AreaCatalog::find_reading(TopologyVersion version, Id sensor_id, Index reading_offset) const {
  const grid::ElementMapping* const mapping = mappings->find_mapping(version);
  const std::optional<Id> id = mapping != nullptr ? mapping->find_successor_id(sensor_id) : std::nullopt;
  const std::optional<Index> sensor = id ? catalog->find_sensor(*id) : std::nullopt;
  if (!sensor || reading_offset >= catalog->get_readings_per_sensor()) {
    return std::nullopt;
  }
  return (catalog->get_readings_per_sensor() * *sensor) + reading_offset;
}

StepVerdict AreaCatalog::encode_step(const grid::Step& step) const {
  StepVerdict entry;
  entry.set_sensor_id(catalog->get_reading_member(step.sensor).id);
  entry.set_reading_offset(step.sensor % catalog->get_readings_per_sensor());
  entry.set_switching_digest(step.switching_digest);
  entry.set_snapshot_id(step.snapshot_id);
  entry.set_earlier_value(step.earlier_value);
  entry.set_size(step.size);
  entry.set_is_reactive(step.is_reactive);
  entry.set_is_compound(step.is_compound);
  return entry;
}

std::optional<grid::Step> AreaCatalog::decode_step(TopologyVersion version, const StepVerdict& entry) const {
  const std::optional<Index> reading = find_reading(version, entry.sensor_id(), entry.reading_offset());
  if (!reading) {
    return std::nullopt;
  }
  return grid::Step{*reading,     entry.switching_digest(), entry.snapshot_id(), entry.earlier_value(),
                    entry.size(), entry.is_reactive(),      entry.is_compound()};
}

VerdictStore::VerdictStore(Environment& environment, const AreaCatalog& area, grid::FreezeDetector& detector,
                           grid::StepDetector& step_detector)
    : environment_(environment),
      area_(area),
      detector_(detector),
      step_detector_(step_detector),
      key_prefix_(fmt::format("{}{:010}/", format_model_prefix(area.model_version), area.area)),
      inheritance_(area.model_version == kInitialTopologyVersion ? Inheritance::kSaved : Inheritance::kUnread) {
  trigger_.schedule_run();
}

bool VerdictStore::is_loaded() const {
  return (has_read_parts_ && inheritance_ != Inheritance::kUnread) ||
         environment_.get_monotonic_time() - start_time_ > kFailureTimeout;
}

void VerdictStore::add_verdict(const Verdict& verdict) { unsaved_verdicts_[get_verdict_key(verdict)] = verdict; }

bool VerdictStore::restore_verdict(const Verdict& verdict) {
  const auto* const step = std::get_if<grid::Step>(&verdict);
  return step != nullptr ? step_detector_.restore_step(*step)
                         : detector_.restore_verdict(std::get<grid::OverdueValue>(verdict));
}

void VerdictStore::apply_verdicts() {
  const auto has_ended = [this](const auto& entry) { return !restore_verdict(entry.second); };
  for (auto& [index, part] : parts_) {
    part.is_changed |= std::erase_if(part.verdicts, has_ended) > 0;
  }
  std::erase_if(unsaved_verdicts_, has_ended);
}

// The delay lets the other gateways save the verdicts of the earlier model's last snapshot.
void VerdictStore::finish_inheritance() {
  if (!final_read_time_) {
    final_read_time_ = environment_.get_monotonic_time() + kFailureTimeout;
    schedule_write();
  }
}

void VerdictStore::start_next_transaction() {
  if (is_transaction_running_) {
    return;
  }
  const Duration time = environment_.get_monotonic_time();
  const bool awaits_final_read = inheritance_ == Inheritance::kProvisional && final_read_time_;
  const bool is_final = final_read_time_ && time >= *final_read_time_;
  if (are_parts_outdated_) {
    read_parts();
  } else if (inheritance_ == Inheritance::kUnread || (awaits_final_read && is_final)) {
    read_earlier_models(kFrozenKeyPrefix, {}, is_final);
  } else {
    write_parts();
    if (awaits_final_read) {
      trigger_.schedule_run(*final_read_time_ - time);
    }
  }
}

void VerdictStore::run_transaction(Transaction transaction,
                                   const std::function<void(const TransactionResult&)>& on_result) {
  is_transaction_running_ = true;
  environment_.run_transaction(std::move(transaction),
                               scope_.guard_callback([this, on_result](const std::optional<TransactionResult>& result) {
                                 is_transaction_running_ = false;
                                 if (result) {
                                   on_result(*result);
                                 }
                                 trigger_.schedule_run(result ? Duration(0) : kRetryDelayLimit);
                               }));
}

void VerdictStore::read_parts() {
  run_transaction({.on_success = {RangeOperation{key_prefix_, key_prefix_ + '\xff'}, PutOperation{kBarrierKey}}},
                  [this](const TransactionResult& result) {
                    parts_.clear();
                    for (const KeyValue& pair : result.ranges.at(0)) {
                      if (pair.key.ends_with(kInheritanceMarker)) {
                        inheritance_ = Inheritance::kSaved;
                        continue;
                      }
                      Part& part = parts_[static_cast<Index>(parse_key_position(pair.key))];
                      part.revision = pair.mod_revision;
                      for (const Verdict& verdict :
                           decode_verdicts(area_.model_version, decode_record<FrozenVerdicts>(pair.value))) {
                        part.verdicts[get_verdict_key(verdict)] = verdict;
                      }
                    }
                    has_read_parts_ = true;
                    are_parts_outdated_ = false;
                    apply_verdicts();
                  });
}

void VerdictStore::read_earlier_models(const std::string& first_key, EarlierModels models, bool is_final) {
  // Most parts are small, and a response has no limit like that of a request.
  constexpr std::size_t kPageKeyCount = 4 * kVerdictPartsPerTransaction;
  const RangeOperation page{first_key, format_model_prefix(area_.model_version), kPageKeyCount};
  const auto shared_models = std::make_shared<EarlierModels>(std::move(models));
  run_transaction({.on_success = {page}}, [this, shared_models, is_final](const TransactionResult& result) {
    const std::vector<KeyValue>& pairs = result.ranges.at(0);
    for (const KeyValue& pair : pairs) {
      const TopologyVersion version = std::stoll(pair.key.substr(std::string_view(kFrozenKeyPrefix).size()));
      const auto record = decode_record<FrozenVerdicts>(pair.value);
      EarlierModel& model = (*shared_models)[version];
      std::ranges::copy(decode_verdicts(version, record), std::back_inserter(model.verdicts));
      if (pair.key.ends_with(kInheritanceMarker)) {
        model.is_complete = ++model.inherited_area_count == record.area_count();
      }
    }
    if (pairs.size() == kPageKeyCount) {
      read_earlier_models(pairs.back().key + '\0', std::move(*shared_models), is_final);
    } else {
      inherit_verdicts(*shared_models, is_final);
    }
  });
}

// A model that was replaced before all of its areas had inherited lacks some verdicts of its predecessor.
void VerdictStore::inherit_verdicts(const EarlierModels& models, bool is_final) {
  for (const auto& [version, model] : models | std::views::reverse) {
    for (const Verdict& verdict : model.verdicts) {
      if (restore_verdict(verdict)) {
        add_verdict(verdict);
      }
    }
    if (model.is_complete) {
      complete_model_version_ = version;
      break;
    }
  }
  inheritance_ = is_final ? Inheritance::kFinal : Inheritance::kProvisional;
}

void VerdictStore::write_parts() {
  apply_verdicts();
  std::erase_if(unsaved_verdicts_, [this](const auto& entry) {
    Part& part = parts_[entry.first.first / kReadingsPerVerdictPart];
    part.is_changed |= part.verdicts.insert(entry).second;
    return !part.is_changed;
  });
  Transaction transaction;
  std::vector<Index> indices;
  for (const auto& [index, part] : parts_) {
    if (part.is_changed && indices.size() < kVerdictPartsPerTransaction) {
      const std::string key = fmt::format("{}{:010}", key_prefix_, index);
      indices.push_back(index);
      transaction.comparisons.push_back({key, part.revision});
      transaction.on_success.push_back(part.verdicts.empty() ? Operation(DeleteOperation{key})
                                                             : PutOperation{key, encode_verdicts(part.verdicts)});
    }
  }
  if (indices.empty()) {
    write_inheritance_marker();
    return;
  }
  // apply_verdicts may change a part again while the write is in flight.
  for (const Index index : indices) {
    parts_.at(index).is_changed = false;
  }
  are_parts_outdated_ = true;
  run_transaction(std::move(transaction), [this, indices](const TransactionResult& result) {
    are_parts_outdated_ = !result.succeeded;
    for (const Index index : indices) {
      Part& part = parts_.at(index);
      part.revision = part.verdicts.empty() ? 0 : result.revision;
    }
  });
}

void VerdictStore::write_inheritance_marker() {
  if (inheritance_ != Inheritance::kFinal) {
    return;
  }
  FrozenVerdicts marker;
  marker.set_area_count(area_.area_count);
  run_transaction({.on_success = {PutOperation{key_prefix_ + kInheritanceMarker, encode_record(marker)},
                                  DeleteOperation{kFrozenKeyPrefix, format_model_prefix(complete_model_version_)}}},
                  [this](const TransactionResult&) { inheritance_ = Inheritance::kSaved; });
}

std::vector<VerdictStore::Verdict> VerdictStore::decode_verdicts(TopologyVersion version,
                                                                 const FrozenVerdicts& record) const {
  std::vector<Verdict> verdicts;
  for (const StepVerdict& entry : record.steps()) {
    if (const std::optional<grid::Step> step = area_.decode_step(version, entry)) {
      verdicts.emplace_back(*step);
    }
  }
  for (const FrozenVerdicts::Entry& entry : record.entries()) {
    if (const std::optional<Index> reading = area_.find_reading(version, entry.sensor_id(), entry.reading_offset())) {
      verdicts.emplace_back(grid::OverdueValue{.sensor = *reading,
                                               .snapshot_id = entry.snapshot_id(),
                                               .value = {entry.first_value(), entry.second_value()},
                                               .repeat_count = entry.repeat_count(),
                                               .longest_repeat_count = entry.longest_repeat_count(),
                                               .value_count = static_cast<std::uint8_t>(entry.value_count()),
                                               .is_frozen = true});
    }
  }
  return verdicts;
}

std::string VerdictStore::encode_verdicts(const Verdicts& verdicts) const {
  FrozenVerdicts record;
  for (const auto& [key, alternative] : verdicts) {
    if (const auto* const step = std::get_if<grid::Step>(&alternative)) {
      *record.add_steps() = area_.encode_step(*step);
      continue;
    }
    const auto& verdict = std::get<grid::OverdueValue>(alternative);
    const Index reading = verdict.sensor;
    FrozenVerdicts::Entry& entry = *record.add_entries();
    entry.set_sensor_id(area_.catalog->get_reading_member(reading).id);
    entry.set_reading_offset(reading % area_.catalog->get_readings_per_sensor());
    entry.set_snapshot_id(verdict.snapshot_id);
    entry.set_first_value(verdict.value[0]);
    entry.set_second_value(verdict.value[1]);
    entry.set_repeat_count(verdict.repeat_count);
    entry.set_longest_repeat_count(verdict.longest_repeat_count);
    entry.set_value_count(verdict.value_count);
  }
  return encode_record(std::move(record));
}

}  // namespace gridse::protocol
