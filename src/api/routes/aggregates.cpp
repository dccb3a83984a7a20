#include <fmt/ranges.h>

#include <bit>

#include "aggregates/renumbering.h"
#include "api/report/selected_zone.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

using aggregates::Channel;
using aggregates::ElementIds;
using aggregates::kResolution;
using aggregates::Row;

constexpr std::size_t kAggregateRowLimit = 2'000'000;
constexpr int kConcurrentAggregateLimit = 32;

enum class TableKind : std::uint8_t { kAggregates, kPhases, kServiceVoltages, kUnbalances, kLoadings };

struct AggregateTable {
  std::string_view name;
  TableKind kind;
  // The parameter that lists its elements.
  const char* id_parameter = "bus";
};

constexpr std::array kAggregateTables = {
    AggregateTable{"aggregates", TableKind::kAggregates}, AggregateTable{"phases", TableKind::kPhases},
    AggregateTable{"service_voltages", TableKind::kServiceVoltages},
    AggregateTable{"unbalances", TableKind::kUnbalances}, AggregateTable{"loadings", TableKind::kLoadings, "branch"}};

// Returns 1 to 3 if `channel` is in the group that starts with `first`, and otherwise 0.
Id find_phase(Channel channel, Channel first) {
  const Id phase = static_cast<Id>(channel) - static_cast<Id>(first) + 1;
  return phase >= 1 && phase <= 3 ? phase : 0;
}

bool reads_channel(TableKind kind, Channel channel) {
  switch (kind) {
    case TableKind::kAggregates:
      return channel == Channel::kVoltage;
    case TableKind::kPhases:
      return find_phase(channel, Channel::kPhaseA) + find_phase(channel, Channel::kUnlimitedA) > 0;
    case TableKind::kServiceVoltages:
      return channel != Channel::kLoading && channel < Channel::kUnbalance;
    case TableKind::kUnbalances:
      return channel == Channel::kUnbalance;
    case TableKind::kLoadings:
      return channel == Channel::kLoading;
  }
  return false;
}

const AggregateTable& select_aggregate_table(const Request& request) {
  const std::string name = request.find_text("table").value_or("aggregates");
  const auto* table = std::ranges::find(kAggregateTables, name, &AggregateTable::name);
  if (table == kAggregateTables.end()) {
    throw InputError("table: expected one of {}, got \"{}\"",
                     fmt::join(kAggregateTables | std::views::transform(&AggregateTable::name), ", "), name);
  }
  const char* other_parameter = table->kind == TableKind::kLoadings ? "bus" : "branch";
  if (request.parameters.contains(other_parameter)) {
    throw InputError("{}: the table {} takes {} instead", other_parameter, name, table->id_parameter);
  }
  return *table;
}

std::set<Index> select_part_buckets(const Request& request) {
  const auto count =
      static_cast<Index>(request.find_integer("part_count", {1, aggregates::kMergedBucketCount}).value_or(1));
  if (!std::has_single_bit(count)) throw InputError("part_count: expected a power of two, got {}", count);
  return aggregates::list_part_buckets(request.find_integer("part", {0, count - 1}).value_or(0), count);
}

Future<protocol::PlanList> load_newest_plans(protocol::Reader& reader, const protocol::EstimateFilter& filter) {
  return reader.log.read_latest_publication().then([&reader, filter](const protocol::Publication& publication) {
    return reader.plans.load_plans(publication.layout(), filter);
  });
}

std::set<Id> list_element_ids(const protocol::PlanList& plans, const protocol::EstimateFilter& filter,
                              const AggregateTable& table) {
  std::set<Id> ids;
  const auto add_ids = [&ids](const auto& elements) {
    for (const auto& element : elements) ids.insert(element.id);
  };
  for (const protocol::SelectedPlan& selected : plans) {
    for (const grid::ZonePlan& zone : selected.plan->zones) {
      if (!filter.matches_zone(zone)) continue;
      table.kind == TableKind::kLoadings ? add_ids(zone.branches) : add_ids(zone.get_owned_nodes());
    }
  }
  return ids;
}

// The filters area, feeder and zone select their elements in the newest estimate.
Future<ElementIds> select_elements(protocol::Reader& reader, const Request& request, const AggregateTable& table) {
  const std::set<Id> listed_ids = request.get_ids(table.id_parameter);
  const protocol::EstimateFilter filter{.feeder_ids = request.get_ids("feeder"),
                                        .zone_ids = request.get_ids("zone"),
                                        .area_ids = request.get_ids("area")};
  if (filter.feeder_ids.empty() && filter.zone_ids.empty() && filter.area_ids.empty()) {
    return Future(listed_ids.empty() ? ElementIds() : listed_ids);
  }
  return load_newest_plans(reader, filter).then([&reader, &table, filter, listed_ids](const protocol::PlanList& plans) {
    return reader.bulk_tasks.run_task([&table, plans, filter, listed_ids] {
      std::set<Id> ids = list_element_ids(plans, filter, table);
      if (!listed_ids.empty()) std::erase_if(ids, [&](Id id) { return !listed_ids.contains(id); });
      return ElementIds(std::move(ids));
    });
  });
}

aggregates::BlockQuery restrict_query(aggregates::BlockQuery query, const AggregateTable& table,
                                      const ElementIds& ids) {
  if (ids) {
    std::set<Index> buckets;
    for (const Id id : *ids) buckets.insert(aggregates::get_bucket(id, aggregates::kMergedBucketCount));
    std::erase_if(query.buckets, [&](Index bucket) { return !buckets.contains(bucket); });
    query.element_id = ids->size() == 1 ? std::optional(*ids->begin()) : std::nullopt;
  }
  query.filter.matches_series = [table, shared_ids = std::make_shared<const ElementIds>(ids), buckets = query.buckets](
                                    Id id, Channel channel) {
    return reads_channel(table.kind, channel) && (!*shared_ids || (*shared_ids)->contains(id)) &&
           buckets.contains(aggregates::get_bucket(id, aggregates::kMergedBucketCount));
  };
  return query;
}

// Keeps the voltages that the limits apply to. A bus's own row is one of them only in an interval without phases.
void select_service_voltages(std::vector<Row>& rows) {
  std::vector<std::pair<Id, std::int64_t>> per_phase_intervals;
  for (const Row& row : rows) {
    if (row.channel != Channel::kVoltage) per_phase_intervals.emplace_back(row.element_id, row.start_time_ms);
  }
  std::ranges::sort(per_phase_intervals);
  std::erase_if(rows, [&](const Row& row) {
    return row.channel == Channel::kVoltage
               ? std::ranges::binary_search(per_phase_intervals, std::pair(row.element_id, row.start_time_ms))
               : find_phase(row.channel, Channel::kUnlimitedA) > 0;
  });
}

Table make_aggregate_table(const AggregateTable& description, std::vector<Row>& rows) {
  const TableKind kind = description.kind;
  if (kind == TableKind::kServiceVoltages) select_service_voltages(rows);
  for (Row& row : rows) {
    if (const Id phase = find_phase(row.channel, Channel::kUnlimitedA); phase > 0) {
      row.channel = aggregates::get_phase_channel(Channel::kPhaseA, phase - 1);
    }
  }
  aggregates::normalize_rows(rows);
  const auto get_mean = [](const Row& row) {
    return static_cast<double>(row.statistics.sum) / row.statistics.sample_count * kResolution;
  };
  const auto get_maximum = [](const Row& row) { return static_cast<double>(row.statistics.maximum) * kResolution; };
  TableBuilder table(std::string(description.name), rows);
  table.add_column("start_time_ms", &Row::start_time_ms);
  table.add_column(kind == TableKind::kLoadings ? "branch_id" : "bus_id", &Row::element_id);
  if (kind == TableKind::kPhases || kind == TableKind::kServiceVoltages) {
    table.add_column("phase", [](const Row& row) {
      return find_phase(row.channel, Channel::kPhaseA) + find_phase(row.channel, Channel::kLineA);
    });
  }
  if (kind == TableKind::kServiceVoltages) {
    table.add_column("is_line_voltage", [](const Row& row) { return find_phase(row.channel, Channel::kLineA) > 0; });
  }
  table.add_column("sample_count", [](const Row& row) { return static_cast<Id>(row.statistics.sample_count); });
  table.add_column("suspect_count", [](const Row& row) { return static_cast<Id>(row.statistics.suspect_count); });
  if (kind == TableKind::kLoadings) {
    table.add_column("loading_max", get_maximum);
  } else if (kind == TableKind::kUnbalances) {
    table.add_column("unbalance_mean", get_mean);
    table.add_column("unbalance_max", get_maximum);
  } else {
    table.add_column("u_mean_pu", get_mean);
    table.add_column("u_min_pu",
                     [](const Row& row) { return static_cast<double>(row.statistics.minimum) * kResolution; });
    table.add_column("u_max_pu", get_maximum);
  }
  table.add_column("duration_ms", [](const Row& row) { return static_cast<Id>(row.duration_ms); });
  return table.take_table();
}

void check_model_parameters(const Request& request, const protocol::IdConvention& convention) {
  if (request.get_flag("replaced") && !convention.model_version) {
    throw InputError("replaced: the parameter model_version is required with it");
  }
  for (const char* name : {"area", "feeder", "zone"}) {
    if (convention.model_version && request.parameters.contains(name)) {
      throw InputError("{}: it selects elements of the newest estimate, so it excludes model_version", name);
    }
  }
}

Future<net::HttpResponse> get_aggregates(Services& services, const Request& request) {
  const ReportFormat format = negotiate_format(request.message.headers);
  const AggregateTable& table = select_aggregate_table(request);
  const aggregates::BlockQuery query{.buckets = select_part_buckets(request), .row_limit = kAggregateRowLimit};
  const std::pair range = parse_time_range(request);
  const protocol::IdConvention convention = parse_id_convention(request);
  const bool selects_replaced = request.get_flag("replaced");
  check_model_parameters(request, convention);
  protocol::Reader& reader = services.reader;
  const auto encode_result = [&reader, &table, format](const aggregates::QueryResult& result) {
    Json metadata = {{"interval_ms", result.interval_ms}, {"complete_time_ms", result.complete_time_ms}};
    if (table.kind == TableKind::kServiceVoltages) metadata["line_voltage_start_ms"] = result.legacy_end_ms;
    return reader.bulk_tasks.run_task([&table, format, metadata, rows = result.rows] {
      return net::share_bytes(format.encode_report({metadata, list_tables(make_aggregate_table(table, *rows))}));
    });
  };
  // A bus without rows may be a mistyped one.
  const auto check_buses = [&reader, ids = request.get_ids("bus"), convention](const aggregates::QueryResult& result) {
    if (ids.empty() || convention.model_version || !result.rows->empty() || result.complete_time_ms == 0)
      return Future(result);
    return load_newest_plans(reader, {.bus_ids = ids}).then([result](const protocol::PlanList&) { return result; });
  };
  const auto read_range = [query, &services, &table](std::int64_t first_ms, std::int64_t last_ms,
                                                     const ElementIds& ids) {
    aggregates::BlockQuery range_query = restrict_query(query, table, ids);
    range_query.filter.first_start_ms = first_ms;
    range_query.filter.last_start_ms = last_ms;
    return query_aggregates(services.reader, services.aggregate_blocks, services.aggregator.get_scrubber(),
                            range_query);
  };
  const auto read_body = [=, &reader, client_name = request.client_name](const ElementIds& ids) {
    const auto start_read = [=, &reader] {
      return aggregates::read_renumbered_rows(reader, {range.first, range.second, convention, ids, selects_replaced},
                                              read_range)
          .then(check_buses)
          .then(encode_result);
    };
    return reader.bulk_reads.run_read(start_read, client_name);
  };
  return respond_with_body(select_elements(reader, request, table).then(read_body), format.media_type);
}

}  // namespace

void add_aggregate_routes(Router& router, Services& services) {
  router.add_route(
      {"GET",
       "/v1/aggregates",
       AccessRole::kViewer,
       {"from", "to", "area", "feeder", "zone", "bus", "branch", "table", "part", "part_count", "newest_ids",
        "model_version", "replaced"},
       limit_concurrency(kConcurrentAggregateLimit, bind_services(get_aggregates, services), /*has_reserve=*/true)});
}

}  // namespace gridse::api
