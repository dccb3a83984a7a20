#include "records/model/model_history.h"

#include <algorithm>

#include "common/input_error.h"

namespace gridse::protocol {
namespace {

// Every gateway combines the steps when it loads a model, and checks frames against each.
constexpr int kHistoryStepLimit = 64;
constexpr int kHistoryRangeLimit = 100'000;

constexpr grid::SideOrder kReversedSides{1, 0, 2};

}  // namespace

StoredRenumbering encode_renumbering(const grid::Renumbering& renumbering) {
  StoredRenumbering stored;
  for (const grid::RenumberedRange& range : renumbering) {
    RenumberedRange& entry = *stored.Add();
    entry.set_first_id(range.first_id);
    entry.set_last_id(range.last_id);
    if (range.first_previous_id) {
      entry.set_first_previous_id(*range.first_previous_id);
    }
    if (range.sides == kReversedSides) {
      entry.set_is_reversed(true);
    } else if (range.sides != grid::kSameSides) {
      entry.mutable_sides()->Add(range.sides.begin(), range.sides.end());
    }
  }
  return stored;
}

grid::Renumbering decode_renumbering(const StoredRenumbering& stored) {
  grid::Renumbering renumbering;
  for (const RenumberedRange& entry : stored) {
    grid::RenumberedRange& range = renumbering.emplace_back(
        grid::RenumberedRange{entry.first_id(), entry.last_id(),
                              entry.has_first_previous_id() ? std::optional(entry.first_previous_id()) : std::nullopt,
                              entry.is_reversed() ? kReversedSides : grid::kSameSides});
    for (int side = 0; side < entry.sides_size(); ++side) {
      range.sides.at(side) = entry.sides(side);
    }
  }
  return renumbering;
}

RemovedElements encode_removed_elements(const grid::RemovedElements& elements) {
  RemovedElements stored;
  for (const auto& [id, hash] : elements) {
    stored.add_ids(id);
    stored.add_hashes(hash);
  }
  return stored;
}

grid::RemovedElements decode_removed_elements(const RemovedElements& stored) {
  grid::RemovedElements elements;
  for (int index = 0; index < stored.ids_size(); ++index) {
    elements.emplace_hint(elements.end(), stored.ids(index), stored.hashes().at(index));
  }
  return elements;
}

grid::ElementMapping decode_mapping(const ModelHistory::Step& step) {
  return grid::ElementMapping(decode_renumbering(step.renumbering()), step.has_declared_feeders());
}

ModelHistory append_matching(ModelHistory history, TopologyVersion model_version, const Digest& previous_digest,
                             const grid::ElementMatching& matching) {
  if (!matching.renumbering.empty()) {
    ModelHistory::Step& step = *history.add_steps();
    step.set_model_version(model_version);
    step.set_previous_network_digest(previous_digest);
    *step.mutable_renumbering() = encode_renumbering(matching.renumbering);
    step.set_has_declared_feeders(matching.has_declared_feeders);
  }
  *history.mutable_removed_elements() = encode_removed_elements(matching.removed_elements);
  return history;
}

ModelHistory join_histories(ModelHistory earlier, const ModelHistory& later) {
  earlier.mutable_steps()->MergeFrom(later.steps());
  if (later.has_removed_elements()) {
    *earlier.mutable_removed_elements() = later.removed_elements();
  }
  return earlier;
}

ModelHistory get_model_history(const ModelActivation& activation, const TopologyRecord& record) {
  ModelHistory history = activation.history();
  if (!activation.has_history()) {
    history.set_first_model_version(record.model_version());
  }
  return history;
}

void append_step(ModelHistory::Step step, ModelHistory& history) {
  if (step.renumbering().empty()) {
    return;
  }
  auto& steps = *history.mutable_steps();
  int dropped_count = steps.size();
  for (int range_count = 0; dropped_count > 0 && steps.size() - dropped_count + 1 < kHistoryStepLimit;
       --dropped_count) {
    if (range_count += steps[dropped_count - 1].renumbering_size(); range_count > kHistoryRangeLimit) {
      break;
    }
  }
  if (dropped_count > 0) {
    history.set_first_model_version(steps[dropped_count - 1].model_version());
    steps.DeleteSubrange(0, dropped_count);
  }
  *steps.Add() = std::move(step);
}

// Two activations of one file have the same IDs, even for the elements that a model between them has lacked.
ModelMappings::ModelMappings(const ModelHistory& history, const TopologyRecord& newest, TopologyVersion target_version)
    : newest_model_version_(newest.model_version()) {
  const auto& steps = history.steps();
  first_versions_.push_back(history.first_model_version());
  std::ranges::transform(steps, std::back_inserter(first_versions_), &ModelHistory::Step::model_version);
  mappings_.resize(first_versions_.size());
  const int target = static_cast<int>(
      std::ranges::upper_bound(steps, target_version, {}, &ModelHistory::Step::model_version) - steps.begin());
  target_index_ = target;
  std::map<std::string_view, int> indices_by_digest{
      {target < steps.size() ? steps[target].previous_network_digest() : newest.network_digest(), target}};
  for (int index = target - 1; index >= 0; --index) {
    const auto [entry, is_new] = indices_by_digest.emplace(steps[index].previous_network_digest(), index);
    mappings_[index] =
        is_new ? decode_mapping(steps[index]).append_mapping(mappings_[index + 1]) : mappings_[entry->second];
  }
  for (int index = target; index < steps.size(); ++index) {
    mappings_[index + 1] = decode_mapping(steps[index]).invert_mapping().append_mapping(mappings_[index]);
  }
}

const grid::ElementMapping* ModelMappings::find_mapping(TopologyVersion version) const {
  if (version < first_versions_.front() || version > newest_model_version_) {
    return nullptr;
  }
  return &mappings_[std::ranges::upper_bound(first_versions_, version) - first_versions_.begin() - 1];
}

const grid::ElementMapping& ModelMappings::get_named_mapping(TopologyVersion version) const {
  const grid::ElementMapping* const mapping = find_mapping(version);
  if (mapping == nullptr) {
    throw InputError("model_version: expected {} to {}, the models whose IDs can be translated, got {}",
                     first_versions_.front(), newest_model_version_, version);
  }
  return *mapping;
}

}  // namespace gridse::protocol
