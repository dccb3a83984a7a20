#include "aggregates/renumbering.h"

#include "grid/element_mapping.h"

namespace gridse::aggregates {
namespace {

// A time in which the IDs did not change. It lasts until the next one starts.
struct NumberingEpoch {
  std::int64_t start_ms = 0;
  // To the newest model.
  grid::ElementMapping mapping;
};
// Ascending. The first starts at 0.
using NumberingEpochs = std::vector<NumberingEpoch>;

Future<NumberingEpochs> load_epochs(protocol::Reader& reader, std::int64_t first_ms) {
  const auto load_mappings = [&reader](const std::vector<protocol::TopologyRecord>& activations) {
    std::vector<Future<grid::ElementMapping>> mappings;
    mappings.reserve(activations.size());
    for (const protocol::TopologyRecord& activation : activations) {
      mappings.push_back(reader.networks.load_mapping(activation.version(), activations.front()));
    }
    return join_futures(mappings).then([activations](const std::vector<grid::ElementMapping>& loaded) {
      NumberingEpochs epochs;
      for (std::size_t index = loaded.size(); index-- > 0;) {
        if (!epochs.empty() && epochs.back().mapping == loaded[index]) continue;
        epochs.push_back({epochs.empty() ? 0 : activations[index].effective_snapshot_id(), loaded[index]});
      }
      return epochs;
    });
  };
  return reader.networks.read_activations(std::numeric_limits<std::size_t>::max(), first_ms).then(load_mappings);
}

ElementIds find_stored_ids(const ElementIds& ids, const grid::ElementMapping& mapping) {
  if (!ids) return ids;
  std::set<Id> stored_ids;
  for (const Id id : *ids) {
    if (const std::optional<grid::MappedElement> element = mapping.find_predecessor(id)) stored_ids.insert(element->id);
  }
  return stored_ids;
}

std::optional<Id> find_newest_id(const NumberingEpochs& epochs, const Row& row) {
  auto epoch = std::prev(std::ranges::upper_bound(epochs, row.start_time_ms, {}, &NumberingEpoch::start_ms));
  const std::optional<Id> id = epoch->mapping.find_successor_id(row.element_id);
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
      if (const std::optional<Id> id = find_newest_id(epochs, row);
          id && row.start_time_ms < combined.complete_time_ms) {
        combined.rows->emplace_back(row).element_id = *id;
      }
    }
  }
  return combined;
}

}  // namespace

Future<QueryResult> read_renumbered_rows(protocol::Reader& reader, std::int64_t first_ms, std::int64_t last_ms,
                                         const ElementIds& ids, const RangeReader& read_range) {
  return load_epochs(reader, first_ms).then([=, &reader](const NumberingEpochs& epochs) {
    if (epochs.size() == 1 || last_ms < 0) return read_range(first_ms, last_ms, ids);
    std::vector<Future<QueryResult>> reads;
    for (std::size_t index = 0; index < epochs.size(); ++index) {
      const std::int64_t from_ms = std::max(first_ms, epochs[index].start_ms);
      const std::int64_t to_ms =
          index + 1 < epochs.size() ? std::min(last_ms, epochs[index + 1].start_ms - 1) : last_ms;
      if (from_ms <= to_ms) reads.push_back(read_range(from_ms, to_ms, find_stored_ids(ids, epochs[index].mapping)));
    }
    return join_futures(reads).then([&reader, epochs](const std::vector<QueryResult>& results) {
      return reader.bulk_tasks.run_task([epochs, results] { return combine_results(epochs, results); });
    });
  });
}

}  // namespace gridse::aggregates
