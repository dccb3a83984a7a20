#pragma once

// One-line descriptions for the trace.

#include <string>

#include "support/simulation.h"

namespace gridse::simulation {

// Shortens each bytes field to its first bytes in hexadecimal.
std::string format_message(const protocol::Envelope& message);

std::string format_transaction(const protocol::Transaction& transaction,
                               const protocol::FaultModel::TransactionDelays& delays);

}  // namespace gridse::simulation
