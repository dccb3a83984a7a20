#pragma once

#include "ingest/source.h"
#include "net/address.h"
#include "net/tls.h"

namespace gridse::ingest::mqtt {

struct ClientOptions {
  net::Address address;
  std::optional<std::string> username;
  std::optional<std::string> password;
  std::optional<net::TlsFiles> tls;
  std::vector<std::string> topic_filters;
  // A value counts as measured at a snapshot if their times differ by no more than this.
  Milliseconds tolerance{100};
};

}  // namespace gridse::ingest::mqtt
