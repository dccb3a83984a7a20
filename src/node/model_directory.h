#pragma once

// The initial topology version as files, so that no node has to upload it (journal/compiled-model.md).
//
// A machine's model directory has the file `index`, which is a SHA-256 digest followed by a protocol::ModelIndex. For
// each blob of the machine's stores it also has a zstd file, whose name is the blob's index in that list.

#include "blob_store/blob_disk.h"
#include "node/config.h"
#include "records/model/compiled_model.h"

namespace gridse::node {

// Writes the model directory of every host that has a store or a coordinator. Equal files are hard links.
void write_model_directories(const std::filesystem::path& site, const ClusterConfig& config,
                             const protocol::InitialVersion& version, unsigned thread_count);

// Throws InputError if the index is unreadable or corrupt, or has a newer format.
protocol::TopologyRecord read_initial_record(const std::filesystem::path& model_directory);

// Writes the blobs of `store_name` that `disk` lacks. An error is only logged, because other stores have copies.
void import_initial_blobs(const std::filesystem::path& model_directory, const std::string& store_name,
                          protocol::BlobDisk& disk);

}  // namespace gridse::node
