#include "node/model_directory.h"

#include <gtest/gtest.h>

#include "blob_store/blob_client.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "node/layout.h"
#include "node/site.h"
#include "support/memory_blob_disk.h"
#include "support/temporary_directory.h"

namespace gridse::node {
namespace {

class ModelDirectoryTest : public testing::Test {
 protected:
  ModelDirectoryTest() {
    version_.record.set_network_digest("digest");
    for (const char* last_store : {"store-2", "store-2", "store-3"}) {
      version_.blobs.push_back(
          protocol::make_blob(std::string(version_.blobs.size() + 1, 'x'), 0, {"store-0", "store-1", last_store}));
    }
    const ClusterConfig config{.nodes = lay_out_nodes({.hosts = {"a", "b", "c", "d"}, .store_count = 4})};
    write_model_directories(site_.get_path(), config, version_, 2);
  }

  TemporaryDirectory site_;
  std::filesystem::path directory_ = get_machine_directory(site_.get_path(), "c") / kModelDirectoryName;
  protocol::InitialVersion version_;
  protocol::MemoryBlobDisk disk_;
};

TEST_F(ModelDirectoryTest, StoreImportsOnlyItsOwnBlobs) {
  import_initial_blobs(directory_, "store-2", disk_);
  EXPECT_EQ(disk_.list_blobs(std::nullopt, 10).size(), 2);
  EXPECT_EQ(disk_.read_blob(version_.blobs[1].reference()), "xx");
  EXPECT_FALSE(std::filesystem::exists(directory_ / "2"));
}

TEST_F(ModelDirectoryTest, ImportSkipsAFileWithAnotherDigest) {
  write_file_atomically(directory_ / "0", read_file(directory_ / "1"));
  import_initial_blobs(directory_, "store-2", disk_);
  EXPECT_FALSE(disk_.contains_blob(version_.blobs[0].reference()));
  EXPECT_TRUE(disk_.contains_blob(version_.blobs[1].reference()));
}

TEST_F(ModelDirectoryTest, RefusesACorruptIndex) {
  EXPECT_EQ(read_initial_record(directory_).network_digest(), "digest");
  std::string bytes = read_file(directory_ / "index");
  ++bytes.back();
  write_file_atomically(directory_ / "index", bytes);
  EXPECT_THROW(read_initial_record(directory_), InputError);
}

}  // namespace
}  // namespace gridse::node
