#include "aggregates/renumbering.h"

namespace gridse::aggregates {
namespace {

// A time in which the IDs did not change. It lasts until the next one starts.
struct NumberingEpoch {
  std::int64_t start_ms = 0;
  // To the model of the query.
  grid::ElementMapping mapping;
};
// Ascending. The first starts at 0.
using NumberingEpochs = std::vector<NumberingEpoch>;

NumberingEpochs list_epochs(const protocol::ModelRange& models) {
  NumberingEpochs epochs;
  for (const protocol::TopologyRecord& activation : models.activations | std::views::reverse) {
    const grid::ElementMapping& mapping = models.get_mapping(activation.version());
    if (!epochs.empty() && epochs.back().mapping == mapping) continue;
    epochs.push_back({epochs.empty() ? 0 : activation.effective_snapshot_id(), mapping});
  }
  return epochs;
}

// An element that a rollback has returned belongs to the later activation of its file, as in ModelMappings.
std::set<Id> list_replaced_ids(const protocol::ModelRange& models, const RenumberedQuery& query) {
  using Step = protocol::ModelHistory::Step;
  const protocol::TopologyRecord& newest = models.activations.front();
  const protocol::TopologyVersion version = query.convention.model_version.value_or(newest.version());
  const auto& steps = models.history.steps();
  const auto step = std::ranges::upper_bound(steps, version, {}, &Step::model_version);
  if (step == steps.end() || step->previous_network_digest() == newest.network_digest() ||
      std::ranges::count(step + 1, steps.end(), step->previous_network_digest(), &Step::previous_network_digest) > 0 ||
      std::ranges::any_of(models.activations, [&](const protocol::TopologyRecord& activation) {
        return version < activation.version() && activation.version() < step->model_version();
      })) {
    return {};
  }
  std::set<Id> ids;
  for (const grid::ElementMapping inverse = protocol::decode_mapping(*step).invert_mapping();
       const grid::RenumberedRange& range : inverse.get_renumbering()) {
    for (std::int64_t id = range.first_id; !range.first_previous_id && id <= range.last_id; ++id) {
      if (!query.ids || query.ids->contains(static_cast<Id>(id))) ids.insert(static_cast<Id>(id));
    }
  }
  return ids;
}

ElementIds find_stored_ids(const ElementIds& ids, const grid::ElementMapping& mapping) {
  if (!ids) return ids;
  std::set<Id> stored_ids;
  for (const Id id : *ids) {
    if (const std::optional<grid::MappedElement> element = mapping.find_predecessor(id)) stored_ids.insert(element->id);
  }
  return stored_ids;
}

std::optional<Id> translate_row_id(const NumberingEpochs& epochs, const Row& row, std::int64_t legacy_end_ms) {
  auto epoch = std::prev(std::ranges::upper_bound(epochs, row.start_time_ms, {}, &NumberingEpoch::start_ms));
  const std::optional<Id> id = epoch->mapping.find_successor_id(row.element_id);
  if (row.start_time_ms >= legacy_end_ms) return id;
  for (++epoch; epoch != epochs.end() && epoch->start_ms < row.start_time_ms + row.duration_ms; ++epoch) {
    if (epoch->mapping.find_successor_id(row.element_id) != id) return std::nullopt;
  }
  return id;
}

QueryResult combine_results(const NumberingEpochs& epochs, const std::vector<QueryResult>& results) {
  QueryResult combined = std::ranges::min(results, {}, &QueryResult::complete_time_ms);
  combined.rows = std::make_shared<std::vector<Row>>();
  for (const QueryResult& result : results) {
    for (const Row& row : *result.rows) {
      if (const std::optional<Id> id = translate_row_id(epochs, row, result.legacy_end_ms);
          id && row.start_time_ms < combined.complete_time_ms) {
        combined.rows->emplace_back(row).element_id = *id;
      }
    }
  }
  return combined;
}

Future<QueryResult> read_epochs(protocol::Reader& reader, const protocol::ModelRange& models,
                                const RenumberedQuery& query, const RangeReader& read_range) {
  const ElementIds ids = query.selects_replaced ? list_replaced_ids(models, query) : query.ids;
  const NumberingEpochs epochs = list_epochs(models);
  if ((epochs.size() == 1 && epochs.front().mapping.is_identity()) || query.last_ms < 0) {
    return read_range(query.first_ms, query.last_ms, ids);
  }
  std::vector<Future<QueryResult>> reads;
  for (std::size_t index = 0; index < epochs.size(); ++index) {
    const std::int64_t from_ms = std::max(query.first_ms, epochs[index].start_ms);
    const std::int64_t to_ms =
        index + 1 < epochs.size() ? std::min(query.last_ms, epochs[index + 1].start_ms - 1) : query.last_ms;
    if (from_ms <= to_ms) reads.push_back(read_range(from_ms, to_ms, find_stored_ids(ids, epochs[index].mapping)));
  }
  return join_futures(reads).then([&reader, epochs](const std::vector<QueryResult>& results) {
    return reader.bulk_tasks.run_task([epochs, results] { return combine_results(epochs, results); });
  });
}

}  // namespace

Future<QueryResult> read_renumbered_rows(protocol::Reader& reader, const RenumberedQuery& query,
                                         const RangeReader& read_range) {
  if (!query.convention.follows_elements) return read_range(query.first_ms, query.last_ms, query.ids);
  return load_model_range(reader, query.first_ms, query.convention)
      .then([=, &reader](const protocol::ModelRange& models) {
        const protocol::TopologyVersion newest_version = models.activations.front().version();
        return read_epochs(reader, models, query, read_range).then([=, &reader](const QueryResult& result) {
          // An interval of a later model may have been completed meanwhile.
          return reader.log.read_topology(std::nullopt).then([=, &reader](const protocol::TopologyRecord& head) {
            return head.model_version() == newest_version ? Future(result)
                                                          : read_renumbered_rows(reader, query, read_range);
          });
        });
      });
}

}  // namespace gridse::aggregates
