#pragma once

// Encodes published estimates off the main thread. Readers with equal queries share one encoding and one buffer. The
// bytes are a pure function of the publication and the query.
//
// Only the newest estimate has priority, and each standard query has one such encoding at a time. So a gateway that
// cannot keep up leaves estimates out instead of falling behind (journal/readers-and-the-record.md).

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

// A newer estimate was published while this one waited for its encoding.
class SupersededError : public std::runtime_error {
 public:
  SupersededError() : std::runtime_error("a newer estimate has been published") {}
};

// What a reader gets in that case: the estimate at a low priority, or SupersededError.
enum class IfSuperseded : std::uint8_t { kEncode, kFail };

class EstimateEncoder {
 public:
  EstimateEncoder(protocol::Reader& reader, BodyCache& bodies) : reader_(reader), bodies_(bodies) {}

  Future<net::SharedBytes> encode_estimate(const protocol::Publication& publication, const EstimateQuery& query,
                                           IfSuperseded if_superseded);
  // `publication` must be committed.
  void record_publication(const protocol::Publication& publication);
  [[nodiscard]] bool is_superseded(const protocol::Publication& publication) const {
    return publication.snapshot_id() < published_snapshot_id_;
  }
  // Adds `query` to those of the next prefetch, if it is standard or `snapshot_id` is recent or undecided. That
  // includes a skipped snapshot, or a gateway would seem to have no readers during skips.
  void record_query(protocol::SnapshotId snapshot_id, const EstimateQuery& query);
  // Starts the encodings that readers requested of the previous estimate. `publication` need not be committed: they are
  // cached by manifest digest, so a reader reaches them only through a commit record.
  void prefetch_estimate(const protocol::Publication& publication);

 private:
  struct LiveQuery {
    EstimateQuery query;
    protocol::Duration time;  // of its last request; monotonic
  };

  static constexpr std::size_t kPrefetchedQueryLimit = 256;
  static constexpr std::size_t kLiveBodyBytes = std::size_t{32} << 20;
  // Per unit of FeederLayout.cost of this gateway's areas. One estimate takes about 60 in all three formats.
  static constexpr std::size_t kLiveBodyBytesPerCost = 256;
  static constexpr int kRunningCustomReadLimit = 16;
  static constexpr int kPrefetchesPerIteration = 8;

  // The voltages of the network, or of one of this gateway's areas. There are few such queries, so they need no queue.
  [[nodiscard]] bool is_standard(const EstimateQuery& query) const;
  [[nodiscard]] bool is_live(protocol::SnapshotId snapshot_id) const;
  BodyCache& select_cache(const protocol::Publication& publication);
  // Whether the standard queries of the next prefetch need all areas of this gateway.
  [[nodiscard]] bool reads_own_areas() const;
  Future<net::SharedBytes> find_or_encode(const protocol::Publication& publication, const EstimateQuery& query,
                                          IfSuperseded if_superseded);
  Future<net::SharedBytes> find_or_encode_standard(const protocol::Publication& publication, const EstimateQuery& query,
                                                   IfSuperseded if_superseded);
  Future<net::SharedBytes> find_or_load_body(const protocol::Publication& publication, const EstimateQuery& query,
                                             bool is_urgent);

  protocol::Reader& reader_;
  // Of the bulk reads, and of the live estimates.
  BodyCache& bodies_;
  BodyCache live_bodies_{reader_.environment, kLiveBodyBytes};
  BurstLimiter prefetch_limiter_{reader_.environment, kPrefetchesPerIteration};
  protocol::SnapshotId published_snapshot_id_ = 0;
  // The newest proposed snapshot, and the queries that readers have made of live estimates since its proposal.
  // Standard queries stay a few seconds longer.
  protocol::SnapshotId newest_snapshot_id_ = 0;
  std::map<std::string, LiveQuery> live_queries_;
  // By standard query: ready when its newest encoding with priority has ended.
  std::map<std::string, Future<std::monostate>> urgent_encodings_;
  int pending_prefetch_count_ = 0;
  // Of live estimates.
  protocol::ReadQueue custom_reads_{reader_.environment, kRunningCustomReadLimit};
};

}  // namespace gridse::api
