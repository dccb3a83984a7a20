#include "reader/model_range.h"

#include "common/input_error.h"

namespace gridse::protocol {

const grid::ElementMapping& ModelRange::get_mapping(TopologyVersion version) const {
  return mappings->get_named_mapping(version);
}

Future<ModelRange> load_model_range(Reader& reader, SnapshotId first_snapshot_id, const IdConvention& convention) {
  const auto add_mappings = [&reader, convention](const std::vector<TopologyRecord>& activations) {
    const TopologyRecord& newest = activations.front();
    const TopologyVersion target_version = convention.model_version.value_or(newest.version());
    if (target_version > newest.version()) {
      throw InputError("model_version: expected at most {}, the newest model, got {}", newest.version(),
                       target_version);
    }
    const auto make_range = [activations, target_version](const ModelHistory& history) {
      return ModelRange{activations, history,
                        std::make_shared<const ModelMappings>(history, activations.front(), target_version)};
    };
    ModelHistory unchanged;
    unchanged.set_first_model_version(std::min(activations.back().version(), target_version));
    if (!convention.follows_elements || unchanged.first_model_version() == newest.version()) {
      return Future(make_range(unchanged));
    }
    return reader.networks.load_history(unchanged.first_model_version(), newest)
        .then([&reader, make_range](const ModelHistory& history) {
          return reader.bulk_tasks.run_task(std::bind_front(make_range, history));
        });
  };
  return reader.networks.read_activations(std::numeric_limits<std::size_t>::max(), first_snapshot_id)
      .then(add_mappings);
}

}  // namespace gridse::protocol
