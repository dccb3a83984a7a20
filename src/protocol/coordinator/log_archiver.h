#pragma once

// Keeps etcd small by moving the oldest records of a log into a blob. One transaction deletes the records and adds the
// key that refers to the durable blob, so a reader always finds a record in exactly one of the two. Those keys are
// archived in the same way, so the archives form a tree and etcd holds a logarithmic number of them.

#include "protocol/coordinator/coordinator_context.h"
#include "protocol/log_keys.h"

namespace gridse::protocol {

// Archives `record_count` records at a time while etcd holds at least twice as many. Stops at the first failure.
void archive_old_records(CoordinatorContext& context, const LogKeys& keys, std::size_t record_count);

}  // namespace gridse::protocol
