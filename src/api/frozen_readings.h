#pragma once

#include "gateway/ingest.h"
#include "reader/reader.h"

namespace gridse::api {

// Gives `ingest` the verdicts of the newest estimate on frozen values, which etcd may lack: releases up to 0.4.0 stored
// them nowhere else, and a gateway may stop before it has saved one. Retries until it has, or there is no estimate.
void restore_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest);

}  // namespace gridse::api
