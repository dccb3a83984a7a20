#include "api/estimate_encoder.h"

#include "reader/lost_versions_error.h"

namespace gridse::api {
namespace {

// The read of an estimate that is this much older than the newest outcome is a bulk read.
constexpr std::int64_t kBulkReadAgeMs = 6000;

std::string format_query(const EstimateQuery& query) {
  return fmt::format("{}/{}/{}/{}{}", query.view.name, query.format.media_type, format_filter(query.filter),
                     query.table_name.has_value(), query.table_name.value_or(""));
}

std::string make_body_key(const protocol::Publication& publication, const EstimateQuery& query) {
  return publication.manifest().digest() + format_query(query);
}

// Returns the publication's area count. `allow_absent` covers only the areas of the active model, so that it hides no
// mistyped one.
Future<int> check_areas(protocol::PlanLoader& plans, const protocol::Publication& publication,
                        const protocol::EstimateFilter& filter) {
  return plans.load_index(publication.layout())
      .then([&plans, filter](const std::shared_ptr<const protocol::LayoutIndex>& index) {
        const int active_count = filter.allows_absent_ids ? plans.get_area_count() : 0;
        protocol::check_areas_exist(std::max(index->areas_size(), active_count), {.area_ids = filter.area_ids});
        return index->areas_size();
      });
}

// Returns `query`, changed to allow absent buses if the publication lacks one but the active model has them all.
Future<EstimateQuery> allow_added_buses(protocol::Reader& reader, const protocol::Publication& publication,
                                        EstimateQuery query) {
  const protocol::EstimateFilter buses{.bus_ids = query.filter.bus_ids};
  if (buses.bus_ids.empty() || !query.filter.allows_absent_ids || query.filter.allows_absent_buses) {
    return Future(std::move(query));
  }
  const auto check_active_model = [&reader, buses, query](const protocol::NotFoundError&) mutable {
    query.filter.allows_absent_buses = true;
    return reader.log.read_topology(std::nullopt)
        .then(std::bind_front(&protocol::LogFollower::read_planned_layout, &reader.log))
        .then([&reader, buses](const auto& planned) { return reader.plans.select_plans(planned.layout(), buses); })
        .then([query](const protocol::PlanList&) { return query; });
  };
  return protocol::catch_error<protocol::NotFoundError>(
      reader.plans.select_plans(publication.layout(), buses).then([query](const protocol::PlanList&) { return query; }),
      check_active_model);
}

Report make_report(const protocol::Publication& publication, const protocol::Estimate& estimate,
                   const EstimateQuery& query) {
  Report report{describe_publication(publication),
                query.view.make_tables(select_zones(estimate, query.filter), query.filter)};
  report.metadata["missing_streams"] = estimate.manifest->missing_streams();
  report.metadata["conflicting_streams"] = estimate.manifest->conflicting_streams();
  if (query.table_name) {
    report.tables = {report.get_table(*query.table_name)};
  }
  return report;
}

// A small response may use the thread that is reserved for the standard ones, which it delays only briefly.
protocol::ReadTaskPriority select_priority(const protocol::Estimate& estimate, bool is_bulk, bool is_urgent) {
  using enum protocol::ReadTaskPriority;
  constexpr std::size_t kSmallResponseBusLimit = 4096;
  if (is_urgent) return kCluster;
  std::size_t bus_count = 0;
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) bus_count += zone.buses.size();
  }
  return is_bulk || bus_count > kSmallResponseBusLimit ? kCustomResponse : kSmallResponse;
}

auto load_body(protocol::Reader& reader, const protocol::Publication& publication, const EstimateQuery& query,
               bool is_bulk, bool is_urgent) {
  protocol::EstimateLoader& loader = is_bulk ? reader.bulk_estimates : reader.estimates;
  protocol::TaskQueue& tasks = is_bulk ? reader.bulk_tasks : reader.tasks;
  Future<protocol::Estimate> loaded = loader.load_estimate(publication, query.filter);
  if (query.view.extend_estimate != nullptr) {
    loaded = loaded.then(std::bind_front(query.view.extend_estimate, &loader));
  }
  return loaded.then([=, &tasks](const protocol::Estimate& estimate) {
    return tasks.run_task(
        [=] { return make_cached_body(query.format.encode_report(make_report(publication, estimate, query))); },
        select_priority(estimate, is_bulk, is_urgent));
  });
}

}  // namespace

protocol::EstimateFilter parse_filter(const Request& request) {
  const bool allows_absent_buses = request.find_text("allow_absent") == "all";
  return {.feeder_ids = request.get_ids("feeder"),
          .zone_ids = request.get_ids("zone"),
          .bus_ids = request.get_ids("bus"),
          .allows_absent_ids = allows_absent_buses || request.get_flag("allow_absent"),
          .area_ids = request.get_ids("area"),
          .allows_absent_buses = allows_absent_buses};
}

std::string format_filter(const protocol::EstimateFilter& filter) {
  return fmt::format("{};{};{};{};{};{}", fmt::join(filter.area_ids, ","), fmt::join(filter.feeder_ids, ","),
                     fmt::join(filter.zone_ids, ","), fmt::join(filter.bus_ids, ","), filter.allows_absent_ids,
                     filter.allows_absent_buses);
}

Json describe_snapshot_range(const protocol::SnapshotRange& range) {
  return {{"first_snapshot_id", range.first_snapshot_id()}, {"last_snapshot_id", range.last_snapshot_id()}};
}

Json describe_publication(const protocol::Publication& publication) {
  Json json = {{"snapshot_id", publication.snapshot_id()},
               {"topology_version", publication.topology_version()},
               {"status", "published"}};
  if (publication.has_too_late_for()) {
    json["too_late_for"] = describe_snapshot_range(publication.too_late_for());
  }
  return json;
}

Json describe_skip(protocol::SnapshotId snapshot_id, const protocol::CommitRecord& record) {
  Json json = {{"snapshot_id", snapshot_id}, {"status", "skipped"}, {"reason", record.skip_reason()}};
  if (record.has_too_late_for() && snapshot_id == record.snapshot_id()) {
    json["too_late_for"] = describe_snapshot_range(record.too_late_for());
  }
  return json;
}

protocol::SizedValue<net::SharedBytes> make_cached_body(std::string body) {
  const std::size_t byte_count = body.capacity();
  return {net::share_bytes(std::move(body)), byte_count};
}

Future<net::SharedBytes> EstimateEncoder::encode_estimate(const protocol::Publication& publication,
                                                          const EstimateQuery& query, IfSuperseded if_superseded) {
  record_publication(publication);
  record_query(publication.snapshot_id(), query);
  return find_or_encode(publication, query, if_superseded);
}

void EstimateEncoder::record_publication(const protocol::Publication& publication) {
  if (publication.snapshot_id() <= published_snapshot_id_) return;
  published_snapshot_id_ = publication.snapshot_id();
  std::vector<Future<std::monostate>> encodings;
  encodings.reserve(urgent_encodings_.size());
  for (const auto& [query, end] : urgent_encodings_) encodings.push_back(end);
  protocol::join_futures(encodings).on_ready([this, snapshot_id = published_snapshot_id_](const auto&) {
    reader_.background_window.record_delivery(snapshot_id);
  });
}

void EstimateEncoder::record_query(protocol::SnapshotId snapshot_id, const EstimateQuery& query) {
  if (is_standard(query) || (is_live(snapshot_id) && live_queries_.size() < kPrefetchedQueryLimit)) {
    live_queries_[format_query(query)] = {query, reader_.environment.get_monotonic_time()};
  }
}

void EstimateEncoder::prefetch_estimate(const protocol::Publication& publication) {
  if (publication.snapshot_id() <= newest_snapshot_id_) {
    return;
  }
  newest_snapshot_id_ = publication.snapshot_id();
  live_bodies_.set_idle_timeout(reader_.get_live_cache_timeout());
  live_bodies_.set_capacity(kLiveBodyBytes + (kLiveBodyBytesPerCost * reader_.plans.get_own_cost()));
  reader_.shard_decoding_time = reads_own_areas() ? protocol::DecodingTime::kNow : protocol::DecodingTime::kAtFirstRead;
  // No request holds a quota for a prefetch, so they must not accumulate.
  const bool has_backlog = pending_prefetch_count_ > 0;
  for (const auto& [key, live_query] : std::exchange(live_queries_, {})) {
    const EstimateQuery& query = live_query.query;
    if (is_standard(query)) {
      // A reader that has fallen behind asks less than once per snapshot.
      if (reader_.environment.get_monotonic_time() - live_query.time < protocol::Duration(kBulkReadAgeMs)) {
        live_queries_.try_emplace(key, live_query);
      }
      find_or_encode(publication, query, IfSuperseded::kFail);
    } else if (!has_backlog) {
      ++pending_prefetch_count_;
      prefetch_limiter_.wait_for_slot()
          .then([this, publication, query](std::monostate) {
            return find_or_encode(publication, query, IfSuperseded::kFail);
          })
          .on_ready([this](const auto&) { --pending_prefetch_count_; });
    }
  }
}

bool EstimateEncoder::is_standard(const EstimateQuery& query) const {
  const protocol::EstimateFilter& filter = query.filter;
  return query.view.name == kVoltageView.name && !query.table_name && filter.feeder_ids.empty() &&
         filter.zone_ids.empty() && filter.bus_ids.empty() && filter.area_ids.size() <= 1 &&
         std::ranges::includes(reader_.plans.get_own_areas(), filter.area_ids);
}

BodyCache& EstimateEncoder::select_cache(const protocol::Publication& publication) {
  return is_live(publication.snapshot_id()) ? live_bodies_ : bodies_;
}

bool EstimateEncoder::reads_own_areas() const {
  std::set<Id> unread_areas = reader_.plans.get_own_areas();
  for (const auto& [key, live_query] : live_queries_) {
    if (const std::set<Id>& areas = live_query.query.filter.area_ids; is_standard(live_query.query)) {
      areas.empty() ? unread_areas.clear() : static_cast<void>(unread_areas.erase(*areas.begin()));
    }
  }
  return unread_areas.empty();
}

bool EstimateEncoder::is_live(protocol::SnapshotId snapshot_id) const {
  return reader_.log.get_followed_id() - snapshot_id < kBulkReadAgeMs;
}

Future<net::SharedBytes> EstimateEncoder::find_or_encode(const protocol::Publication& publication,
                                                         const EstimateQuery& query, IfSuperseded if_superseded) {
  if (!is_standard(query)) {
    return find_or_load_body(publication, query, /*is_urgent=*/false);
  }
  // Standard queries with the same response share one encoding, or a reader could multiply the urgent work.
  return check_areas(reader_.plans, publication, query.filter).then([=, this](int area_count) {
    EstimateQuery canonical = query;
    canonical.filter = {.allows_absent_ids = true, .area_ids = query.filter.area_ids};
    if (area_count == 1) {
      canonical.filter.area_ids.erase(0);
    }
    return find_or_encode_standard(publication, canonical, if_superseded);
  });
}

Future<net::SharedBytes> EstimateEncoder::find_or_encode_standard(const protocol::Publication& publication,
                                                                  const EstimateQuery& query,
                                                                  IfSuperseded if_superseded) {
  const bool is_cached = select_cache(publication).contains(make_body_key(publication, query));
  if (!is_cached && is_superseded(publication) && if_superseded == IfSuperseded::kFail) {
    throw SupersededError();
  }
  if (is_cached || is_superseded(publication) || !is_live(publication.snapshot_id())) {
    return find_or_load_body(publication, query, /*is_urgent=*/false);
  }
  Future<std::monostate>& end = urgent_encodings_.try_emplace(format_query(query), std::monostate()).first->second;
  if (!end.is_ready()) {
    return end.then([=, this](std::monostate) { return find_or_encode_standard(publication, query, if_superseded); });
  }
  end = {};
  Future<net::SharedBytes> body = find_or_load_body(publication, query, /*is_urgent=*/true);
  body.on_ready([end](const auto&) { end.set_result(std::monostate()); });
  return body;
}

Future<net::SharedBytes> EstimateEncoder::find_or_load_body(const protocol::Publication& publication,
                                                            const EstimateQuery& query, bool is_urgent) {
  return select_cache(publication).find_or_load(make_body_key(publication, query), [&] {
    const bool is_bulk = !is_live(publication.snapshot_id()) || (is_superseded(publication) && reader_.is_behind());
    const auto load = [&reader = reader_, publication, query, is_bulk, is_urgent] {
      return check_areas(reader.plans, publication, query.filter)
          .then([=, &reader](int) { return allow_added_buses(reader, publication, query); })
          .then([=, &reader](const EstimateQuery& checked) {
            return load_body(reader, publication, checked, is_bulk, is_urgent);
          });
    };
    return is_urgent ? load() : (is_bulk ? reader_.bulk_reads : custom_reads_).run_read(load, query.client_name);
  });
}

}  // namespace gridse::api
