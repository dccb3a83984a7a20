// What an activation does with a source's credentials.

#include "telemetry/config.h"

#include <gmock/gmock.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "support/temporary_directory.h"

namespace gridse::telemetry {
namespace {

std::string make_config(std::string_view address, std::string_view lines) {
  return fmt::format("format_version = 1\npoints = 'a.csv'\n[sources.mq]\nprotocol = 'mqtt'\naddress = '{}'\n{}",
                     address, lines);
}

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() {
    write_file_atomically(local_path_,
                          make_config("broker:1", "username = 'u'\npassword = 'local'\nauthority = 'ca.pem'"));
  }

  mqtt::ClientOptions activate_source(std::string_view address, std::string_view lines) {
    const std::string text = remove_credentials("a.toml", make_config(address, lines));
    EXPECT_THAT(text, testing::Not(testing::HasSubstr("secret")));
    EXPECT_EQ(remove_credentials("a.toml", text), text);
    return std::get<mqtt::ClientOptions>(parse_activated_config(text, local_path_).sources.at(0).options);
  }

  TemporaryDirectory directory_;
  std::filesystem::path local_path_ = directory_.get_path() / "telemetry.toml";
};

TEST_F(CredentialsTest, PasswordComesFromTheLocalFileAndKeepsItsTls) {
  const mqtt::ClientOptions options = activate_source("broker:1", "username = 'secret'\npassword = 'secret' # secret");
  EXPECT_EQ(options.password, "local");
  EXPECT_EQ(options.tls.value().authority, directory_.get_path() / "ca.pem");
}

TEST_F(CredentialsTest, FileWithoutCredentialsKeepsTheLocalOnes) {
  const mqtt::ClientOptions options = activate_source("broker:1", "");
  EXPECT_EQ(options.password, "local");
  EXPECT_TRUE(options.tls.has_value());
}

TEST_F(CredentialsTest, OtherAddressGetsNone) {
  EXPECT_THROW(activate_source("other:1", "username = 'u'\npassword = 'secret'"), InputError);
  EXPECT_EQ(activate_source("other:1", "").password, std::nullopt);
}

TEST_F(CredentialsTest, OtherListOfAddressesGetsNone) {
  const auto make_outstation = [](std::string_view host) {
    return fmt::format(
        "format_version = 1\npoints = 'a.csv'\n[sources.rtu]\nprotocol = 'dnp3'\nauthority = 'ca.pem'\n"
        "address = ['a:1', '{}:1']\noutstation_address = 10\nmaster_address = [1, 2]",
        host);
  };
  write_file_atomically(local_path_, make_outstation("b"));
  const TelemetryConfig config =
      parse_activated_config(remove_credentials("a.toml", make_outstation("b")), local_path_);
  EXPECT_THAT(config.sources.at(0).find_outstation_options()->master_addresses, testing::ElementsAre(1, 2));
  EXPECT_THROW(parse_activated_config(remove_credentials("a.toml", make_outstation("c")), local_path_), InputError);
}

TEST_F(CredentialsTest, KeyThatTheLocalFileLacksIsAnError) {
  EXPECT_THROW(activate_source("broker:1", "certificate = 'secret'\nprivate_key = 'secret'"), InputError);
}

}  // namespace
}  // namespace gridse::telemetry
