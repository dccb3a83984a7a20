#include "node/config_file.h"

#include <gmock/gmock.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/layout.h"
#include "support/temporary_directory.h"

namespace gridse::node {
namespace {

class ConfigFileTest : public ::testing::Test {
 protected:
  ConfigFileTest() {
    config_.nodes = lay_out_local_nodes(2, 7400);
    config_.cutoffs = {.inputs = protocol::Duration(123)};
    config_.access_tokens = {{"0123456789abcdef", api::AccessRole::kOperator, "desk-1"}};
    config_.tls = {"ca.crt", "machine.crt", "/keys/machine.key"};
    save_config(path_, config_);
  }

  void expect_error(const std::string& original, const std::string& replacement, const std::string& message) {
    save_config(path_, config_);
    std::string text = read_file(path_);
    write_file_atomically(path_, text.replace(text.find(original), original.size(), replacement));
    EXPECT_THAT([&] { load_config(path_); }, ::testing::ThrowsMessage<InputError>(::testing::HasSubstr(message)));
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / kConfigFileName;
  ClusterConfig config_ = create_cluster_config(protocol::Duration(500));
};

TEST_F(ConfigFileTest, RoundTripsAndResolvesRelativePaths) {
  const ClusterConfig loaded = load_config(path_);
  EXPECT_EQ(loaded.nodes, config_.nodes);
  EXPECT_EQ(loaded.secret, config_.secret);
  ASSERT_EQ(loaded.access_tokens.size(), 1);
  EXPECT_EQ(loaded.access_tokens[0].role, api::AccessRole::kOperator);
  EXPECT_EQ(loaded.period.count(), 500);
  EXPECT_EQ(loaded.describe_cluster().cutoffs.inputs.count(), 123);
  EXPECT_EQ(loaded.tls.value().authority, directory_.get_path() / "ca.crt");
  EXPECT_EQ(loaded.tls.value().private_key, "/keys/machine.key");
}

TEST_F(ConfigFileTest, OpensTheTablesOfTheFirstRelease) {
  config_.cutoffs.reset();
  save_config(path_, config_);
  write_file_atomically(path_,
                        read_file(path_) +
                            "\n[cutoffs_ms]\nframes = 1\nzones = 2\nfeeders = 3\nshards = 4\nskip = 5\ncommit = 6\n"
                            "[inject_zone_stall]\nzone_id = 7\nduration_ms = 3000\nsnapshot_interval = 1\n");
  using protocol::Duration;
  EXPECT_THAT(load_config(path_).describe_cluster().cutoffs,
              ::testing::FieldsAre(Duration(1), Duration(3), Duration(6)));
}

TEST_F(ConfigFileTest, ErrorsNameKeyAndValue) {
  expect_error("format_version = 1", "format_version = 2", "format_version is 2");
  expect_error("period_ms = 500", "period_ms = 0.5", "period_ms is 0.5, expected an integer");
  expect_error("period_ms = 500", "", "period_ms is missing");
  expect_error("period_ms = 500", "period_ms = 500\nperiod = 1", "unknown key \"period\"");
  expect_error("period_ms = 500", "period_ms = = 500", "line ");
  expect_error("factors = 1100", "factors = 100", "cutoffs_ms: factors is 100, expected 123 to");
  expect_error("port = 7402", "port = 70000", "node[0]: port is 70000");
  expect_error("port = 7402", "port = 7400", "127.0.0.1:7400 is used twice");
  expect_error("name = 'worker-1'", "name = 'worker-0'", "\"worker-0\" is used twice");
  expect_error("name = 'worker-1'", "name = '../worker'", "name is \"../worker\"");
  expect_error("'operator'", "'root'", "access_token[0]: role is \"root\"");
  expect_error("0123456789abcdef", "0123", "access_token[0]: secret has 4 characters");
  expect_error("0123456789abcdef", config_.token, "have the same secret");
  expect_error("'store'", "'disk'", "role is \"disk\"");
}

}  // namespace
}  // namespace gridse::node
