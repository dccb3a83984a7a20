#include "node/model_directory.h"

#include <spdlog/spdlog.h>

#include "cluster/record_codec.h"
#include "common/compression.h"
#include "common/digest.h"
#include "common/error_context.h"
#include "common/file_io.h"
#include "common/parallel_for.h"
#include "node/site.h"
#include "records/model/compiled_model.pb.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIndexFileName = "index";
constexpr std::size_t kDigestBytes = 32;

void write_model_file(const fs::path& site, const std::set<std::string>& hosts, const std::string& file_name,
                      std::string_view contents) {
  std::optional<fs::path> first_path;
  for (const std::string& host : hosts) {
    const fs::path directory = get_machine_directory(site, host) / kModelDirectoryName;
    fs::create_directories(directory);
    if (first_path) {
      link_or_copy_file(*first_path, directory / file_name);
    } else {
      write_file_atomically(first_path.emplace(directory / file_name), contents);
    }
  }
}

void check_digest(std::string_view contents, std::string_view expected_digest) {
  if (compute_digest(contents) != expected_digest) {
    throw InputError("the file is corrupt; copy it again from the output of `gridse init`");
  }
}

protocol::ModelIndex read_index(const fs::path& model_directory) {
  const fs::path path = model_directory / kIndexFileName;
  return call_with_error_context(path.string(), [bytes = read_file(path)] {
    const std::string digest = bytes.substr(0, kDigestBytes);
    const std::string record = bytes.substr(digest.size());
    check_digest(record, digest);
    return protocol::decode_record<protocol::ModelIndex>(record);
  });
}

protocol::Blob read_blob(const fs::path& path, const protocol::BlobReference& reference) {
  return call_with_error_context(path.string(), [&reference, frame = read_file(path)] {
    protocol::Blob blob;
    *blob.mutable_reference() = reference;
    blob.set_content(decompress_content(frame));
    check_digest(blob.content(), reference.digest());
    return blob;
  });
}

void run_import_step(const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    spdlog::warn("cannot import a part of the initial network model: {}", error.what());
  }
}

}  // namespace

void write_model_directories(const fs::path& site, const ClusterConfig& config, const protocol::InitialVersion& version,
                             unsigned thread_count) {
  protocol::ModelIndex index;
  *index.mutable_record() = version.record;
  for (const protocol::Blob& blob : version.blobs) {
    *index.add_blobs() = blob.reference();
  }
  std::set<std::string> index_hosts;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kStore || node.role == NodeRole::kCoordinator) {
      index_hosts.insert(node.host);
    }
  }
  const std::string record = protocol::encode_record(std::move(index));
  write_model_file(site, index_hosts, kIndexFileName, compute_digest(record) + record);

  visit_in_parallel(version.blobs.size(), thread_count, [&](std::size_t blob_index) {
    const protocol::Blob& blob = version.blobs[blob_index];
    std::set<std::string> hosts;
    for (const std::string& store : blob.reference().stores()) {
      hosts.insert(config.get_node(store).host);
    }
    write_model_file(site, hosts, std::to_string(blob_index), compress_content(blob.content()));
  });
}

protocol::TopologyRecord read_initial_record(const fs::path& model_directory) {
  return read_index(model_directory).record();
}

void import_initial_blobs(const fs::path& model_directory, const std::string& store_name, protocol::BlobDisk& disk) {
  protocol::ModelIndex index;
  run_import_step([&] { index = read_index(model_directory); });
  for (int blob_index = 0; blob_index < index.blobs_size(); ++blob_index) {
    const protocol::BlobReference& reference = index.blobs(blob_index);
    run_import_step([&] {
      if (std::ranges::count(reference.stores(), store_name) > 0 && !disk.contains_blob(reference)) {
        const protocol::Blob blob = read_blob(model_directory / std::to_string(blob_index), reference);
        disk.write_blobs({&blob});
      }
    });
  }
}

}  // namespace gridse::node
