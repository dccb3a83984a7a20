#pragma once

// The settings that each machine reads from its own files, and that should agree.

#include <string>
#include <vector>

#include "api/status_text.h"
#include "reader/status_probe.h"

namespace gridse::api {

// Returns the `retention` object of the status.
Json describe_retention(const protocol::ClusterDescription& cluster, const protocol::RetentionSettings& settings);
// Returns its `aggregates` object.
Json describe_aggregate_settings(const protocol::AggregateSettings& settings);

// Adds the digests with which `gridse rotate` compares the site's files to a node's object of the status.
void add_setting_digests(const protocol::NodeReport& report, Json& node);

// They are no problems, because a rolling change of a setting passes through them.
std::vector<std::string> list_setting_warnings(const protocol::ClusterDescription& cluster,
                                               const protocol::ClusterStatus& status);

}  // namespace gridse::api
