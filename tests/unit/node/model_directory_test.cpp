#include "node/model_directory.h"

#include <gtest/gtest.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/layout.h"
#include "node/site.h"
#include "protocol/store/blob_client.h"
#include "support/memory_blob_disk.h"
#include "support/temporary_directory.h"

namespace gridse::node {
namespace {

class ModelDirectoryTest : public testing::Test {
 protected:
  ModelDirectoryTest() {
    version.record.set_network_digest("digest");
    for (const char* last_store : {"store-2", "store-2", "store-3"}) {
      version.blobs.push_back(
          protocol::make_blob(std::string(version.blobs.size() + 1, 'x'), 0, {"store-0", "store-1", last_store}));
    }
    const ClusterConfig config{.nodes = lay_out_nodes({.hosts = {"a", "b", "c", "d"}, .store_count = 4})};
    write_model_directories(site.get_path(), config, version, 2);
  }

  TemporaryDirectory site;
  std::filesystem::path directory = get_machine_directory(site.get_path(), "c") / kModelDirectoryName;
  protocol::InitialVersion version;
  protocol::MemoryBlobDisk disk;
};

TEST_F(ModelDirectoryTest, StoreImportsOnlyItsOwnBlobs) {
  import_initial_blobs(directory, "store-2", disk);
  EXPECT_EQ(disk.list_blobs(std::nullopt, 10).size(), 2);
  EXPECT_EQ(disk.read_blob(version.blobs[1].reference()), "xx");
  EXPECT_FALSE(std::filesystem::exists(directory / "2"));
}

TEST_F(ModelDirectoryTest, ImportSkipsAFileWithAnotherDigest) {
  write_file_atomically(directory / "0", read_file(directory / "1"));
  import_initial_blobs(directory, "store-2", disk);
  EXPECT_FALSE(disk.contains_blob(version.blobs[0].reference()));
  EXPECT_TRUE(disk.contains_blob(version.blobs[1].reference()));
}

TEST_F(ModelDirectoryTest, RefusesACorruptIndex) {
  EXPECT_EQ(read_initial_record(directory).network_digest(), "digest");
  std::string bytes = read_file(directory / "index");
  ++bytes.back();
  write_file_atomically(directory / "index", bytes);
  EXPECT_THROW(read_initial_record(directory), InputError);
}

}  // namespace
}  // namespace gridse::node
