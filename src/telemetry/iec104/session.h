#pragma once

// The controlling station of IEC 60870-5-104. It sends only STARTDT, TESTFR, acknowledgements and station
// interrogations. A probe is a TESTFR.

#include <memory>
#include <set>

#include "telemetry/outstation/session.h"

namespace gridse::telemetry::iec104 {

// Interrogates each of `common_addresses`, or the global address if it is empty. The references must outlive the
// result.
std::unique_ptr<outstation::Session> make_session(const std::set<std::uint16_t>& common_addresses,
                                                  outstation::SessionListener& listener, SourceStatus& status);

}  // namespace gridse::telemetry::iec104
