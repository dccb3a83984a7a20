#pragma once

// Encodes published estimates off the main thread. Readers with equal queries share one encoding and one buffer. The
// bytes are a pure function of the publication and the query.

#include "api/burst_limiter.h"
#include "api/http/report_format.h"
#include "api/http/router.h"
#include "api/report/voltage_tables.h"
#include "reader/reader.h"

namespace gridse::api {

// One set of tables that can be derived from an estimate.
struct EstimateView {
  std::string_view name;
  std::vector<Table> (*make_tables)(const std::vector<SelectedZone>&, const protocol::EstimateFilter&) = nullptr;
  // Loads what make_tables needs besides the results, if anything.
  Future<protocol::Estimate> (protocol::EstimateLoader::*extend_estimate)(const protocol::Estimate&) = nullptr;
};

inline constexpr EstimateView kVoltageView{"voltages", make_voltage_tables};

struct EstimateQuery {
  EstimateView view = kVoltageView;
  protocol::EstimateFilter filter;
  std::optional<std::string> table_name;  // all tables if empty
  ReportFormat format = kJsonFormat;
  // Decides only the order of the encodings.
  std::string client_name;
};

// Reads the parameters `area`, `feeder`, `zone`, `bus` and `allow_absent`.
protocol::EstimateFilter parse_filter(const Request& request);
// Returns different text for different filters, for use in a cache key.
std::string format_filter(const protocol::EstimateFilter& filter);

Json describe_snapshot_range(const protocol::SnapshotRange& range);
Json describe_publication(const protocol::Publication& publication);
Json describe_skip(protocol::SnapshotId snapshot_id, const protocol::CommitRecord& record);

using BodyCache = protocol::FutureCache<net::SharedBytes>;
protocol::SizedValue<net::SharedBytes> make_cached_body(std::string body);

class EstimateEncoder {
 public:
  EstimateEncoder(protocol::Reader& reader, BodyCache& bodies) : reader_(reader), bodies_(bodies) {}

  Future<net::SharedBytes> encode_estimate(const protocol::Publication& publication, const EstimateQuery& query);
  // Adds `query` to those of the next prefetch, if it is standard or `snapshot_id` is recent or undecided. That
  // includes a skipped snapshot, or a gateway would seem to have no readers during skips.
  void record_query(protocol::SnapshotId snapshot_id, const EstimateQuery& query);
  // Starts the encodings that readers requested of the previous estimate. `publication` need not be committed: they are
  // cached by manifest digest, so a reader reaches them only through a commit record. Returns the newest delivery.
  Future<std::vector<net::SharedBytes>> prefetch_estimate(const protocol::Publication& publication);

 private:
  struct LiveQuery {
    EstimateQuery query;
    protocol::Duration time;  // of its last request; monotonic
  };

  // The encodings by which the coordinators judge this gateway's load: one of each of its areas, in the cheapest format
  // that is read. If others counted too, any reader could make the cluster shed or skip.
  struct Delivery {
    // By EstimateFilter::area_ids.
    std::map<std::set<Id>, EstimateQuery> queries;
    Future<std::vector<net::SharedBytes>> bodies{std::vector<net::SharedBytes>()};
  };

  static constexpr std::size_t kPrefetchedQueryLimit = 256;
  static constexpr int kRunningCustomReadLimit = 16;
  static constexpr int kPrefetchesPerIteration = 8;

  // The voltages of the network, or of one of this gateway's areas. There are few such queries, so they need no queue.
  [[nodiscard]] bool is_standard(const EstimateQuery& query) const;
  [[nodiscard]] bool is_live(protocol::SnapshotId snapshot_id) const;
  [[nodiscard]] std::map<std::set<Id>, EstimateQuery> select_delivery_queries() const;
  // Ready once the standard `query` of `snapshot_id` would not share the cores with that snapshot's delivery.
  [[nodiscard]] Future<std::monostate> wait_for_delivery(protocol::SnapshotId snapshot_id,
                                                         const EstimateQuery& query) const;
  Future<net::SharedBytes> find_or_encode(const protocol::Publication& publication, const EstimateQuery& query);
  Future<net::SharedBytes> find_or_load_body(const protocol::Publication& publication, const EstimateQuery& query);

  protocol::Reader& reader_;
  BodyCache& bodies_;
  BurstLimiter prefetch_limiter_{reader_.environment, kPrefetchesPerIteration};
  // The newest proposed snapshot, and the queries that readers have made of live estimates since its proposal.
  // Standard queries stay a few seconds longer.
  protocol::SnapshotId newest_snapshot_id_ = 0;
  std::map<std::string, LiveQuery> live_queries_;
  Delivery delivery_;
  int pending_prefetch_count_ = 0;
  // Of live estimates.
  protocol::ReadQueue custom_reads_{reader_.environment, kRunningCustomReadLimit};
};

}  // namespace gridse::api
