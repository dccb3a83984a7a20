#include "reader/network_loader.h"

#include "cluster/switch_table.h"
#include "grid/network_json.h"
#include "grid/topology_change.h"
#include "reader/lost_versions_error.h"

namespace gridse::protocol {
namespace {

// The last version of each distinct update. Updates assign values, so a repetition supersedes the earlier one.
using UpdateVersions = std::map<std::string, TopologyVersion>;

// Reads one page at a time, so that memory does not grow with the number of versions.
void read_updates(LogFollower& log, TopologyVersion first_version, TopologyVersion last_version,
                  const std::shared_ptr<UpdateVersions>& updates, const Future<UpdateVersions>& result) {
  log.read_topologies(first_version, last_version).on_ready([=, &log](const auto& page) {
    if (page.get_error()) {
      result.set_error(page.get_error());
      return;
    }
    for (const TopologyRecord& record : page.get_value()) {
      (*updates)[record.update_json()] = record.version();
    }
    if (const TopologyVersion end_version = first_version + std::ssize(page.get_value()); end_version > last_version) {
      result.set_result(std::move(*updates));
    } else {
      read_updates(log, end_version, last_version, updates, result);
    }
  });
}

// Returns what `record` shows of the activation of its model.
TopologyRecord derive_activation(const TopologyRecord& record) {
  TopologyRecord activation;
  activation.set_version(record.model_version());
  activation.set_model_version(record.model_version());
  activation.set_period_ms(record.period_ms());
  activation.set_network_digest(record.network_digest());
  *activation.mutable_model() = record.model();
  *activation.mutable_base_layout() = record.base_layout();
  if (record.has_activation()) {
    *activation.mutable_activation() = record.activation();
  }
  return activation;
}

}  // namespace

ModelParts PlannerSources::decode_parts() const {
  ModelContents contents;
  for (const auto& [digest, chunk] : chunks) {
    contents[digest] = *chunk;
  }
  return {*model, directory, std::move(contents)};
}

grid::ElementStates PlannerSources::build_states(const ModelParts& parts) const {
  grid::ElementStates states(parts.decode_elements());
  for (const std::string& update_json : updates) {
    if (!update_json.empty()) {
      states.apply_change(states.get_table().parse_change(update_json));
    }
  }
  return states;
}

void apply_updates(const std::vector<std::string>& updates, const grid::ElementIndex& index, grid::Network& network) {
  for (const std::string& update_json : updates) {
    if (!update_json.empty()) {
      grid::apply_topology_change(grid::parse_topology_change(update_json, network, index), index, network);
    }
  }
}

grid::Network NetworkSources::build_network() const {
  grid::Network network = grid::parse_network(*model_json);
  apply_updates(updates, grid::ElementIndex(network), network);
  return network;
}

// With a capacity of 0, a loader keeps only its last blob.
NetworkLoader::NetworkLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, LogFollower& log)
    : log_(log),
      tasks_(tasks),
      models_(environment, blobs, tasks, decode_record<Model>, 0),
      chunks_(
          environment, blobs, tasks, [](std::string_view chunk) { return std::string(chunk); }, 0),
      activations_(environment, blobs, tasks, decode_record<ModelActivation>, 0),
      checkpoints_(environment, blobs, tasks, decode_record<StateCheckpoint>, 0, ReadPurpose::kRecomputable) {}

Future<std::shared_ptr<const std::string>> NetworkLoader::load_model(const TopologyRecord& record) {
  using Bytes = std::shared_ptr<const std::string>;
  const auto load_chunks = [this](const std::shared_ptr<const Model>& model) {
    std::vector<Future<std::string>> chunks;
    for (const BlobReference& chunk : model->network_chunks()) {
      chunks.push_back(chunks_.load_blob(chunk).then([](const Bytes& bytes) { return *bytes; }));
    }
    return join_futures(chunks);
  };
  return load_model_record(record).then(load_chunks).then([this](const std::vector<std::string>& chunks) {
    return tasks_.run_task([chunks] { return std::make_shared<const std::string>(join_chunks(chunks)); });
  });
}

Future<NetworkSources> NetworkLoader::load_sources(const TopologyRecord& record) {
  return load_model(record).then([updates = load_updates(record)](const std::shared_ptr<const std::string>& json) {
    return updates.then([json](const std::vector<std::string>& loaded) { return NetworkSources{json, loaded}; });
  });
}

Future<PlannerSources> NetworkLoader::load_planner_sources(const TopologyRecord& record, bool includes_parts) {
  using Bytes = std::shared_ptr<const std::string>;
  const auto load_chunks = [this, includes_parts](const std::shared_ptr<const Model>& model, const Bytes& bytes) {
    const auto directory = decode_shared_record<Directory>(*bytes);
    std::vector<Future<std::pair<Digest, Bytes>>> chunks;
    for (const BlobReference& chunk :
         includes_parts ? list_planner_blobs(*model, *directory) : list_element_blobs(*model)) {
      chunks.push_back(chunks_.load_blob(chunk).then(
          [digest = chunk.digest()](const Bytes& content) { return std::pair(digest, content); }));
    }
    return join_futures(chunks).then([model, directory](const auto& loaded) {
      return PlannerSources{model, directory, {loaded.begin(), loaded.end()}};
    });
  };
  const auto load_directory = [this, load_chunks](const std::shared_ptr<const Model>& model) {
    return chunks_.load_blob(model->directory()).then(std::bind_front(load_chunks, model));
  };
  return load_model_record(record).then(load_directory).then([updates = load_updates(record)](const auto& sources) {
    return updates.then([sources](const std::vector<std::string>& loaded) {
      return PlannerSources{sources.model, sources.directory, sources.chunks, loaded};
    });
  });
}

Future<std::pair<TopologyVersion, StateCheckpoint>> NetworkLoader::load_start_state(const TopologyRecord& record) {
  if (!record.has_checkpoint()) {
    const auto make_first_state = [version = record.model_version()](const auto& activation) {
      return std::pair(version, make_first_checkpoint(*activation));
    };
    return record.has_activation() ? activations_.load_blob(record.activation()).then(make_first_state)
                                   : Future(std::pair(record.model_version(), StateCheckpoint()));
  }
  const auto make_state = [](TopologyVersion version, const auto& blob) { return std::pair(version, *blob); };
  Future<std::pair<TopologyVersion, StateCheckpoint>> state;
  checkpoints_.load_blob(record.checkpoint()).on_ready([=, this](const auto& blob) {
    TopologyRecord record_without_checkpoint = record;
    record_without_checkpoint.clear_checkpoint();
    state.set_result(blob.get_error() ? load_start_state(record_without_checkpoint)
                                      : blob.then(std::bind_front(make_state, record.checkpoint_version())));
  });
  return state;
}

Future<std::shared_ptr<const ModelActivation>> NetworkLoader::load_activation(const TopologyRecord& record) {
  return record.has_activation() ? activations_.load_blob(record.activation())
                                 : Future(std::make_shared<const ModelActivation>());
}

Future<grid::ElementMapping> NetworkLoader::load_mapping(TopologyVersion source_version, const TopologyRecord& record) {
  if (source_version > record.version()) {
    return log_.read_topology(source_version)
        .then(std::bind_front(&NetworkLoader::load_mapping, this, record.version()))
        .then(std::mem_fn(&grid::ElementMapping::invert_mapping));
  }
  if (source_version >= record.model_version()) {
    return Future(grid::ElementMapping());
  }
  return load_history(source_version, record).then([=](const ModelHistory& history) {
    return ModelMappings(history, record, record.model_version()).get_named_mapping(source_version);
  });
}

Future<ModelHistory> NetworkLoader::load_history(TopologyVersion first_version, const TopologyRecord& record) {
  if (const auto entry = matched_histories_.find(record.model_version());
      entry != matched_histories_.end() && entry->second.first_model_version() <= first_version) {
    return Future(entry->second);
  }
  return load_activation(record).then([=, this](const std::shared_ptr<const ModelActivation>& activation) {
    const ModelHistory stored = get_model_history(*activation, record);
    if (stored.first_model_version() <= first_version) {
      return Future(stored);
    }
    if (activation->has_history()) {
      return log_.read_topology(stored.first_model_version())
          .then(std::bind_front(&NetworkLoader::load_history, this, first_version))
          .then([stored](const ModelHistory& earlier) { return join_histories(earlier, stored); });
    }
    return log_.read_topology(record.model_version() - 1).then([=, this](const TopologyRecord& previous) {
      return load_history(first_version, previous)
          .then(std::bind_front(&NetworkLoader::match_model_files, this, previous, record));
    });
  });
}

Future<ModelHistory> NetworkLoader::match_model_files(const TopologyRecord& previous, const TopologyRecord& next,
                                                      const ModelHistory& history) {
  if (previous.network_digest() == next.network_digest()) {
    return Future(history);
  }
  const TopologyVersion version = next.model_version();
  return join_futures(std::vector{load_model(previous), load_model(next)})
      .then([this, history, version, digest = previous.network_digest()](const auto& files) {
        return tasks_.run_task([=] {
          return append_matching(history, version, digest,
                                 grid::match_elements(grid::parse_network(*files[0]), grid::parse_network(*files[1]),
                                                      decode_removed_elements(history.removed_elements())));
        });
      })
      .then([this, version](const ModelHistory& matched) { return matched_histories_[version] = matched; });
}

Future<std::vector<std::string>> NetworkLoader::load_updates(const TopologyRecord& record) {
  return load_start_state(record).then([this, last_version = record.version()](const auto& start_state) {
    const Future<UpdateVersions> changes;
    read_updates(log_, start_state.first + 1, last_version, std::make_shared<UpdateVersions>(), changes);
    return changes.then([first_json = start_state.second.update_json()](const UpdateVersions& versions) {
      std::vector updates{first_json};
      std::ranges::transform(versions, std::back_inserter(updates), &UpdateVersions::value_type::first);
      std::ranges::sort(updates.begin() + 1, updates.end(), {},
                        [&](const std::string& update) { return versions.at(update); });
      return updates;
    });
  });
}

Future<std::vector<TopologyRecord>> NetworkLoader::read_activations(std::size_t limit, SnapshotId first_snapshot_id,
                                                                    std::optional<TopologyVersion> last_version) {
  return append_activations({}, last_version, limit, first_snapshot_id);
}

Future<std::vector<TopologyRecord>> NetworkLoader::append_activations(std::vector<TopologyRecord> records,
                                                                      std::optional<TopologyVersion> version,
                                                                      std::size_t limit, SnapshotId first_snapshot_id) {
  return log_.read_topology(version)
      .then([this](const TopologyRecord& record) {
        return catch_lost_versions(log_.read_topology(record.model_version()),
                                   [record](const LostVersionsError&) { return derive_activation(record); });
      })
      .then([this, records = std::move(records), limit, first_snapshot_id](const TopologyRecord& activation) mutable {
        records.push_back(activation);
        if (!is_activation(activation) || records.size() >= limit ||
            activation.effective_snapshot_id() <= first_snapshot_id) {
          return Future(std::move(records));
        }
        return catch_lost_versions(append_activations(records, activation.version() - 1, limit, first_snapshot_id),
                                   [records](const LostVersionsError&) { return records; });
      });
}

}  // namespace gridse::protocol
