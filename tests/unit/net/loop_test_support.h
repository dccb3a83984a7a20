#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/file_io.h"
#include "net/certificates.h"
#include "net/connection.h"
#include "support/temporary_directory.h"

namespace gridse::net {

using std::chrono::milliseconds;

inline constexpr auto kTestTimeout = std::chrono::seconds(30);
inline const std::string kHost = "127.0.0.1";

// A client that sends arbitrary bytes and records what it receives.
struct RawClient : Connection {
  using Connection::Connection;
  using Connection::set_reading_paused;

  void handle_data(std::string_view data) override { received += data; }
  void handle_close(const std::string& /*reason*/) override {}

  std::string received;
};

class LoopTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    loop_.post_after(duration, [this] { loop_.stop(); });
    loop_.run();
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error("the condition did not hold within kTestTimeout");
      }
      run_for(milliseconds(1));
    }
  }

  std::shared_ptr<RawClient> send_raw_bytes(std::uint16_t port, const std::string& bytes) {
    auto client = std::make_shared<RawClient>(loop_);
    client->connect({kHost, port}, nullptr, kTestTimeout);
    client->write({share_bytes(bytes)});
    return client;
  }

  // Writes a new authority and a certificate for `host`.
  TlsFiles create_tls_files(const std::string& name, const std::string& host = kHost) {
    const Credentials authority = create_certificate_authority(name);
    const Credentials credentials = issue_certificate(authority, host);
    TlsFiles files{directory_ / (name + ".ca"), directory_ / (name + ".crt"), directory_ / (name + ".key")};
    write_file_atomically(files.authority, authority.certificate_pem);
    write_file_atomically(files.certificate, credentials.certificate_pem);
    write_file_atomically(files.private_key, credentials.private_key_pem);
    return files;
  }

  EventLoop loop_;
  TemporaryDirectory temporary_directory_;
  std::filesystem::path directory_ = temporary_directory_.get_path();
};

}  // namespace gridse::net
