// Random sequences of copies, moves, edits and starts of both releases. The model knows each directory's history, which
// the code under test has to derive from the files.

#include "node/local_paths.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/layout.h"
#include "support/temporary_directory.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

constexpr int kStepCount = 40;
constexpr std::size_t kDirectoryLimit = 4;

class LocalPathsTest : public ::testing::TestWithParam<unsigned> {
 protected:
  struct Directory {
    fs::path path;
    fs::path used_data;     // By the last start, which may be that of the original.
    std::string estimates;  // One character for each that this start could read.
    // At its own last start. A directory that replaces it there counts as its restored backup.
    fs::path start_path;
    bool is_edited = false;
  };
  struct Owner {
    std::size_t index = 0;
    fs::path path;  // The `start_path` of its last start on this data.
  };

  LocalPathsTest() {
    spdlog::set_level(spdlog::level::err);
    const fs::path path = directories_.emplace_back(Directory{.path = select_free_path()}).path;
    ClusterConfig config = create_cluster_config(protocol::Duration(500));
    config.nodes = lay_out_local_nodes(2, 7400);
    config.network_path = "data/network.json";
    fs::create_directories(path / "data");
    write_file_atomically(path / config.network_path, "");
    write_file_atomically(path / "data/estimates", "");
    save_config(path / kConfigFileName, config);
    owners_[path / "data"] = {};
    publish_estimate(0);
  }

  fs::path select_free_path() {
    while (true) {
      fs::path path = root_ / std::to_string(random_() % (kDirectoryLimit + 1));
      if (!fs::exists(path)) return path;
    }
  }

  [[nodiscard]] fs::path get_configured_data(std::size_t index) const {
    return load_config(directories_[index].path / kConfigFileName).data_directory;
  }

  [[nodiscard]] bool is_owner(std::size_t index, const fs::path& data) const {
    return owners_.contains(data) && owners_.at(data).index == index;
  }

  void publish_estimate(std::size_t index) {
    Directory& directory = directories_[index];
    const ClusterConfig config = load_config(directory.path / kConfigFileName);
    directory.used_data = config.data_directory;
    directory.estimates = read_file(directory.used_data / "estimates") + static_cast<char>(++start_count_);
    directory.start_path = directory.path;
    directory.is_edited = false;
    write_file_atomically(directory.used_data / "estimates", directory.estimates);
    save_client_file(directory.path / kClientFileName, config, {{"store-0", start_count_}});
  }

  // With an option, release 0.2.0 saved the resolved paths.
  void start_old_release(std::size_t index) {
    if (!fs::exists(get_configured_data(index))) return;
    const fs::path path = directories_[index].path / kConfigFileName;
    save_config(path, load_config(path));
    publish_estimate(index);
  }

  void edit_paths(std::size_t index, const fs::path& data) {
    ClusterConfig config = load_site_config(directories_[index].path);
    config.data_directory = data;
    config.network_path = data / "network.json";
    save_config(directories_[index].path / kConfigFileName, config);
    directories_[index].is_edited = true;
  }

  void copy_directory(std::size_t index) {
    if (directories_.size() == kDirectoryLimit) return;
    const Directory original = directories_[index];
    const fs::path data = original.path / "data";
    const fs::path path = select_free_path();
    const std::size_t copy_index = directories_.size();
    fs::copy(original.path, path, fs::copy_options::recursive);
    directories_.push_back({path, original.used_data, original.estimates});
    owners_[path / "data"] = is_owner(index, data) ? Owner{.index = copy_index} : owners_.at(data);
    if (is_owner(index, data) && original.used_data == data && get_configured_data(index) == data &&
        random_() % 2 == 0) {
      EXPECT_TRUE(start_new_release(copy_index)) << "a plain copy is refused";
    }
  }

  void move_directory(std::size_t index) {
    const fs::path path = select_free_path();
    const fs::path old_path = std::exchange(directories_[index].path, path);
    fs::rename(old_path, path);
    owners_[path / "data"] = owners_.extract(old_path / "data").mapped();
  }

  void copy_data_to_disk(std::size_t index) {
    if (!fs::exists(get_configured_data(index))) return;
    const fs::path data = root_ / fmt::format("disk-{}", random_());
    fs::create_directories(data);
    for (const char* name : {"estimates", "network.json"}) fs::copy(get_configured_data(index) / name, data);
    edit_paths(index, data);
  }

  bool start_new_release(std::size_t index) {
    const Directory& directory = directories_[index];
    const fs::path configured_data = get_configured_data(index);
    ClusterConfig config = load_site_config(directory.path);
    try {
      if (select_data_directory(directory.path, config)) save_config(directory.path / kConfigFileName, config);
    } catch (const InputError& error) {
      EXPECT_TRUE(!fs::exists(configured_data) || !is_owner(index, configured_data)) << error.what();
      return false;
    }
    record_data_owner(directory.path, config);
    check_selection(index, configured_data);
    const fs::path data = get_configured_data(index);
    owners_[data] = {index, data == directory.path / "data" ? "" : directory.path};
    publish_estimate(index);
    return true;
  }

  void check_selection(std::size_t index, const fs::path& configured_data) {
    const Directory& directory = directories_[index];
    const fs::path data = get_configured_data(index);
    ASSERT_TRUE(owners_.contains(data)) << directory.path << " runs on " << data << ", which has no owner";
    if (!is_owner(index, data)) {
      const Owner& owner = owners_.at(data);
      const fs::path& start_path = directories_[owner.index].start_path;
      const bool is_unused_copy = start_path.empty() || start_path == directory.path;
      EXPECT_TRUE(owner.path == directory.path || (is_unused_copy && data != directory.used_data))
          << directory.path << " runs on " << data << " of " << directories_[owner.index].path;
    }
    if (data == configured_data) return;
    EXPECT_FALSE(directory.is_edited && configured_data != directory.used_data) << "the edit is reverted";
    for (const char estimate : directory.estimates) {
      EXPECT_GE(std::ranges::count(read_file(data / "estimates"), estimate),
                std::ranges::count(read_file(configured_data / "estimates"), estimate))
          << data << " is older than " << configured_data;
    }
  }

  void apply_remedy(std::size_t index) {
    if (!fs::exists(get_configured_data(index)) || random_() % 2 == 0) edit_paths(index, "data");
    if (const fs::path data = get_configured_data(index); !is_owner(index, data)) {
      write_file_atomically(data / "owner", directories_[index].path.string() + "\r\n");
      owners_[data] = {.index = index};
    }
    EXPECT_TRUE(start_new_release(index)) << "the remedy has no effect";
  }

  void run_step() {
    const std::size_t index = random_() % directories_.size();
    switch (random_() % 10) {
      case 0:
        return copy_directory(index);
      case 1:
        return move_directory(index);
      case 2:
        return copy_data_to_disk(index);
      case 3:  // That directory may be created later.
        return edit_paths(index, root_ / std::to_string(random_() % (kDirectoryLimit + 1)) / "data");
      case 4:
        return edit_paths(index, "data");
      case 5:
      case 6:
        return start_old_release(index);
      default:
        if (!start_new_release(index) && random_() % 2 == 0) apply_remedy(index);
    }
  }

  std::mt19937 random_{GetParam()};
  TemporaryDirectory temporary_directory_;
  fs::path root_ = fs::canonical(temporary_directory_.get_path());
  std::vector<Directory> directories_;
  // By data directory. Data on another disk has no owner until the operator adopts it.
  std::map<fs::path, Owner> owners_;
  int start_count_ = 0;
};

TEST_P(LocalPathsTest, NoDirectoryRunsOnForeignOrOutdatedData) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) run_step();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LocalPathsTest, ::testing::Range(0U, 200U));

}  // namespace
}  // namespace gridse::node
