#pragma once

// The application layer of a DNP3 master. It sends only confirmations and four fixed requests: it enables unsolicited
// responses, reads the event classes (a probe), reads all classes (a poll), and clears the restart indication.

#include <memory>

#include "telemetry/dnp3/link.h"
#include "telemetry/outstation/session.h"

namespace gridse::telemetry::dnp3 {

// `listener` must outlive the result.
std::unique_ptr<outstation::Session> make_session(LinkAddresses addresses, outstation::SessionListener& listener);

}  // namespace gridse::telemetry::dnp3
