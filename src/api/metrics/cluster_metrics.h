#pragma once

#include <prometheus/metric_family.h>

#include "reader/status_probe.h"

namespace gridse::api {

// Returns the gauges of docs/monitoring.md. A value that `status` lacks has no series.
std::vector<prometheus::MetricFamily> make_cluster_metrics(const protocol::ClusterDescription& cluster,
                                                           const protocol::ClusterStatus& status, bool is_ready);

std::vector<prometheus::MetricFamily> make_calibration_metrics(const protocol::CalibrationProgress& progress);

}  // namespace gridse::api
