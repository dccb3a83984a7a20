#include "protocol/reader/network_loader.h"

#include "grid/network_json.h"
#include "grid/topology_change.h"
#include "protocol/compiled_model.h"

namespace gridse::protocol {
namespace {

constexpr TopologyVersion kVersionsPerRead = 256;

// The last version of each distinct update. Updates assign values, so a repetition supersedes the earlier one.
using UpdateVersions = std::map<std::string, TopologyVersion>;

// Reads one page at a time, so that memory does not grow with the number of versions.
void read_updates(LogFollower& log, TopologyVersion first_version, TopologyVersion last_version,
                  const std::shared_ptr<UpdateVersions>& updates, const Future<UpdateVersions>& result) {
  const TopologyVersion end_version = std::min(first_version + kVersionsPerRead, last_version + 1);
  log.read_topologies(first_version, end_version - 1).on_ready([=, &log](const auto& page) {
    if (page.get_error()) {
      result.set_error(page.get_error());
      return;
    }
    for (const TopologyRecord& record : page.get_value()) {
      (*updates)[record.update_json()] = record.version();
    }
    if (end_version > last_version) {
      result.set_result(std::move(*updates));
    } else {
      read_updates(log, end_version, last_version, updates, result);
    }
  });
}

}  // namespace

grid::Network NetworkSources::build_network() const {
  grid::Network network = grid::parse_network(*model_json);
  const grid::ElementIndex index(network);
  for (const std::string& update_json : updates) {
    if (!update_json.empty()) {
      grid::apply_topology_change(grid::parse_topology_change(update_json, network, index), index, network);
    }
  }
  return network;
}

// With a capacity of 0, a loader keeps only its last blob.
NetworkLoader::NetworkLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, LogFollower& log)
    : log_(log),
      tasks_(tasks),
      models_(environment, blobs, tasks, decode_record<Model>, 0),
      chunks_(
          environment, blobs, tasks, [](std::string_view chunk) { return std::string(chunk); }, 0),
      activations_(environment, blobs, tasks, decode_record<ModelActivation>, 0) {}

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
    return tasks_.run_task([chunks] { return std::make_shared<const std::string>(join_network_chunks(chunks)); });
  });
}

Future<NetworkSources> NetworkLoader::load_sources(const TopologyRecord& record) {
  const Future<UpdateVersions> changes;
  read_updates(log_, record.model_version() + 1, record.version(), std::make_shared<UpdateVersions>(), changes);
  const auto activation = record.has_activation() ? activations_.load_blob(record.activation())
                                                  : Future(std::make_shared<const ModelActivation>());
  return load_model(record).then([=](const std::shared_ptr<const std::string>& model_json) {
    return activation.then([=](const std::shared_ptr<const ModelActivation>& loaded) {
      return changes.then([=](const UpdateVersions& versions) {
        NetworkSources sources{model_json, {loaded->update_json()}};
        std::ranges::transform(versions, std::back_inserter(sources.updates), &UpdateVersions::value_type::first);
        std::ranges::sort(sources.updates.begin() + 1, sources.updates.end(), {},
                          [&](const std::string& update) { return versions.at(update); });
        return sources;
      });
    });
  });
}

Future<std::vector<TopologyRecord>> NetworkLoader::read_activations(std::size_t limit, SnapshotId first_snapshot_id) {
  return append_activations({}, std::nullopt, limit, first_snapshot_id);
}

Future<std::vector<TopologyRecord>> NetworkLoader::append_activations(std::vector<TopologyRecord> records,
                                                                      std::optional<TopologyVersion> version,
                                                                      std::size_t limit, SnapshotId first_snapshot_id) {
  return log_.read_topology(version)
      .then([this](const TopologyRecord& record) { return log_.read_topology(record.model_version()); })
      .then([this, records = std::move(records), limit, first_snapshot_id](const TopologyRecord& activation) mutable {
        records.push_back(activation);
        if (!is_activation(activation) || records.size() >= limit ||
            activation.effective_snapshot_id() <= first_snapshot_id) {
          return Future(std::move(records));
        }
        return append_activations(std::move(records), activation.version() - 1, limit, first_snapshot_id);
      });
}

}  // namespace gridse::protocol
