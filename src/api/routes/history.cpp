#include <deque>

#include "api/report/phase_tables.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

using protocol::CommitRecord;
using protocol::SnapshotId;

constexpr std::int64_t kSnapshotLimit = 50'000;
constexpr std::int64_t kDefaultSnapshotCount = 300;
constexpr std::int64_t kRecordsPerPage = 128;
constexpr std::size_t kPendingPageLimit = protocol::Reader::kRunningBulkReadLimit;
constexpr int kConcurrentHistoryLimit = 32;

struct HistoryRow {
  SnapshotId snapshot_id = 0;
  std::optional<protocol::TopologyVersion> topology_version;  // empty if the snapshot was skipped
  bool is_absent = false;                                     // the version's model lacks the bus
  bool is_suspect = false;
  // A balanced estimate has only summary.bus.
  results::NodePhases node;
  results::PhaseSummary summary;

  void set_values(const estimation::BusEstimate& bus) { summary.bus = bus; }
  void set_values(const results::NodePhases& phases) { summary = results::summarize_phases(node = phases); }
};

// By model version: the bus's ID in that model, unless the model lacks the bus.
using BusPresence = std::map<protocol::TopologyVersion, std::optional<Id>>;

void check_model_known(const BusPresence& presence, protocol::TopologyVersion version) {
  if (version < presence.begin()->first) {
    throw protocol::UnavailableError(fmt::format(
        "the models before topology version {} are unknown, because the restored backup lacked an archive of the log",
        presence.begin()->first));
  }
}

// Shared, because a Future copies its value into each Future that is chained to it.
using HistoryRows = std::shared_ptr<const std::vector<HistoryRow>>;

// Reads the commit log page by page, a few pages ahead of the rows that are loaded. Only the rows grow with the range,
// and the main thread handles one page at a time.
class HistoryScan : public std::enable_shared_from_this<HistoryScan> {
 public:
  HistoryScan(Services& services, BusPresence presence, SnapshotId first_id, SnapshotId last_id)
      : services_(services), presence_(std::move(presence)), next_id_(first_id), last_id_(last_id) {}

  Future<HistoryRows> start_scan() {
    rows_->reserve(std::max<std::int64_t>(count_remaining_snapshots(), 0));
    advance_scan();
    return result_;
  }

 private:
  [[nodiscard]] std::int64_t get_period_ms() const { return services_.cluster.period.count(); }
  [[nodiscard]] std::int64_t count_remaining_snapshots() const { return ((last_id_ - next_id_) / get_period_ms()) + 1; }

  void advance_scan() {
    if (next_id_ <= last_id_ && pending_pages_.size() <= kPendingPageLimit) {
      run_step(services_.reader.log.read_commits(next_id_, std::min(kRecordsPerPage, count_remaining_snapshots())),
               &HistoryScan::start_page);
    } else if (!pending_pages_.empty()) {
      const Future<std::vector<HistoryRow>> page = pending_pages_.front();
      pending_pages_.pop_front();
      run_step(page, &HistoryScan::append_page);
    } else {
      result_.set_result(HistoryRows(rows_));
    }
  }

  // Passes the value of `input` to `step`, and advances the scan. An error ends it.
  template <typename Value>
  void run_step(const Future<Value>& input, void (HistoryScan::*step)(const Value&)) {
    input.on_ready([self = shared_from_this(), step](const Future<Value>& ready) {
      try {
        std::invoke(step, self, ready.get_value());
      } catch (const std::exception&) {
        self->result_.set_error(std::current_exception());
        return;
      }
      self->advance_scan();
    });
  }

  void start_page(const std::vector<CommitRecord>& records) {
    pending_pages_.push_back(load_rows(next_id_, records));
    next_id_ = (records.empty() ? last_id_ : records.back().snapshot_id()) + get_period_ms();
  }

  void append_page(const std::vector<HistoryRow>& page) { rows_->insert(rows_->end(), page.begin(), page.end()); }

  Future<std::vector<HistoryRow>> load_rows(SnapshotId first_id, const std::vector<CommitRecord>& records) {
    std::vector<HistoryRow> rows;
    std::map<Id, std::vector<protocol::Publication>> publications_by_bus_id;
    for (const CommitRecord& record : records) {
      const SnapshotId last_id = std::min(record.snapshot_id(), last_id_);
      for (SnapshotId id = std::max(record.first_snapshot_id(), first_id); id <= last_id; id += get_period_ms()) {
        HistoryRow& row = rows.emplace_back(HistoryRow{id});
        if (protocol::is_published(record)) {
          const protocol::TopologyVersion version = record.last_publication().topology_version();
          row.topology_version = version;
          check_model_known(presence_, version);
          const std::optional<Id> bus_id = std::prev(presence_.upper_bound(version))->second;
          row.is_absent = !bus_id;
          if (bus_id) {
            publications_by_bus_id[*bus_id].push_back(record.last_publication());
          }
        }
      }
    }
    using BusEstimates = protocol::HistoryLoader::BusEstimates;
    std::vector<Future<BusEstimates>> reads;
    reads.reserve(publications_by_bus_id.size());
    for (auto& [bus_id, publications] : publications_by_bus_id) {
      reads.push_back(services_.reader.bulk_reads.run_read(std::bind_front(
          &protocol::HistoryLoader::load_bus_estimates, &services_.reader.histories, bus_id, std::move(publications))));
    }
    return join_futures(reads).then([rows = std::move(rows)](const std::vector<BusEstimates>& estimates) mutable {
      for (const auto& [snapshot_id, bus] : estimates | std::views::join) {
        HistoryRow& row = *std::ranges::lower_bound(rows, snapshot_id, {}, &HistoryRow::snapshot_id);
        std::visit([&row](const auto& values) { row.set_values(values); }, bus.voltages);
        row.is_suspect = bus.is_suspect;
      }
      return std::move(rows);
    });
  }

  Services& services_;
  BusPresence presence_;
  SnapshotId next_id_;
  SnapshotId last_id_;
  std::deque<Future<std::vector<HistoryRow>>> pending_pages_;
  std::shared_ptr<std::vector<HistoryRow>> rows_ = std::make_shared<std::vector<HistoryRow>>();
  Future<HistoryRows> result_;
};

Report make_history_report(Id bus_id, const std::vector<HistoryRow>& rows, const std::optional<std::string>& table_name,
                           bool includes_suspect) {
  TableBuilder table("history", rows);
  table.add_column("snapshot_id", &HistoryRow::snapshot_id);
  table.add_column("topology_version", &HistoryRow::topology_version);
  table.add_column("status", [](const HistoryRow& row) -> std::string_view {
    if (row.is_absent) {
      return "absent";
    }
    return row.topology_version ? results::get_status_name(row.summary.bus.status) : "skipped";
  });
  add_voltage_columns(table, [](const HistoryRow& row) -> auto& { return row.summary.bus; });
  if (includes_suspect) table.add_column("suspect", &HistoryRow::is_suspect);
  Table phases = make_conductor_table(rows, "snapshot_id", &HistoryRow::snapshot_id);
  if (phases.row_count > 0) add_extreme_phase_columns(table);
  Report report{{{"bus_id", bus_id}}, list_tables(table.take_table())};
  if (phases.row_count > 0 || table_name == phases.name) report.tables.push_back(std::move(phases));
  if (table_name) report.tables = {report.get_table(*table_name)};
  return report;
}

Future<bool> check_bus_exists(Services& services, Id bus_id, const protocol::TopologyRecord& record) {
  const Future<std::monostate> completion;
  const Future<protocol::PlanList> plans =
      services.reader.plans.load_plans(record.base_layout(), {.bus_ids = {bus_id}});
  plans.on_ready([completion](const auto&) { completion.set_result(std::monostate()); });
  return completion.then([plans](std::monostate) {
    try {
      return !plans.get_value().empty();
    } catch (const protocol::NotFoundError&) {
      return false;
    }
  });
}

Future<BusPresence> check_models(Services& services, Id bus_id, const protocol::ModelRange& models) {
  std::vector<Future<std::pair<protocol::TopologyVersion, std::optional<Id>>>> entries;
  entries.reserve(models.activations.size());
  for (const protocol::TopologyRecord& activation : models.activations) {
    const std::optional<grid::MappedElement> bus = models.get_mapping(activation.version()).find_predecessor(bus_id);
    entries.push_back((bus ? check_bus_exists(services, bus->id, activation) : Future(false))
                          .then([bus, version = activation.version()](bool has_bus) {
                            return std::pair(version, has_bus ? std::optional(bus->id) : std::nullopt);
                          }));
  }
  return join_futures(entries).then([](const auto& loaded) { return BusPresence(loaded.begin(), loaded.end()); });
}

// Covers at least the models from `first_id` on. Fails with NotFoundError if no model has ever had the bus.
Future<BusPresence> load_presence(Services& services, Id bus_id, const protocol::IdConvention& convention,
                                  SnapshotId first_id) {
  return load_model_range(services.reader, first_id, convention)
      .then(std::bind_front(check_models, std::ref(services), bus_id))
      .then([=, &services](const BusPresence& presence) {
        if (std::ranges::any_of(std::views::values(presence), &std::optional<Id>::has_value)) {
          return Future(presence);
        }
        if (first_id <= 0) {
          check_model_known(presence, protocol::kInitialTopologyVersion);
          throw protocol::NotFoundError(fmt::format("bus {} does not exist", bus_id));
        }
        return load_presence(services, bus_id, convention, 0);
      });
}

Future<HistoryRows> read_history(Services& services, Id bus_id, const protocol::IdConvention& convention,
                                 std::optional<std::int64_t> from_ms, std::optional<std::int64_t> to_ms) {
  if (from_ms && to_ms && *from_ms > *to_ms) {
    throw InputError("from: expected at most the value of to, {}, got {}", *to_ms, *from_ms);
  }
  return services.reader.log.read_heads().then([=, &services](const protocol::LogHeads& heads) {
    if (!heads.commit || !heads.topology) {
      return Future(std::make_shared<const std::vector<HistoryRow>>());
    }
    const std::int64_t period_ms = services.cluster.period.count();
    const SnapshotId decided_id = heads.commit->record.snapshot_id();
    const SnapshotId last_id =
        services.cluster.round_down_to_snapshot(std::min(to_ms.value_or(decided_id), decided_id));
    const SnapshotId first_id =
        from_ms ? services.cluster.round_up_to_snapshot(*from_ms) : last_id - ((kDefaultSnapshotCount - 1) * period_ms);
    if (const std::int64_t count = ((last_id - first_id) / period_ms) + 1; count > kSnapshotLimit) {
      throw InputError("from: the range from {} to {} has {} snapshots; the limit is {}", first_id, last_id, count,
                       kSnapshotLimit);
    }
    return load_presence(services, bus_id, convention, first_id).then([=, &services](const BusPresence& presence) {
      const SnapshotId retained_id = std::max(first_id, services.reader.log.get_first_retained_id());
      return std::make_shared<HistoryScan>(services, presence, retained_id, last_id)->start_scan();
    });
  });
}

Future<net::HttpResponse> get_history(Services& services, const Request& request) {
  const auto bus_id = static_cast<Id>(request.find_integer("bus_id", kIdRange).value());
  const ReportFormat format = negotiate_format(request.message.headers);
  const auto encode_rows = [&services, bus_id, format, table_name = request.find_text("table"),
                            includes_suspect = request.get_flag("suspect")](const HistoryRows& rows) {
    return services.reader.bulk_tasks.run_task([=] {
      return net::share_bytes(format.encode_report(make_history_report(bus_id, *rows, table_name, includes_suspect)));
    });
  };
  return respond_with_body(read_history(services, bus_id, parse_id_convention(request), request.find_integer("from"),
                                        request.find_integer("to"))
                               .then(encode_rows),
                           format.media_type);
}

}  // namespace

protocol::IdConvention parse_id_convention(const Request& request) {
  const protocol::IdConvention convention{
      .follows_elements = !request.parameters.contains("newest_ids") || request.get_flag("newest_ids"),
      .model_version = request.find_integer(
          "model_version", {protocol::kInitialTopologyVersion, std::numeric_limits<std::int64_t>::max()})};
  if (convention.model_version && request.parameters.contains("newest_ids")) {
    throw InputError("model_version: expected either it or newest_ids, got both");
  }
  return convention;
}

void add_history_routes(Router& router, Services& services) {
  router.add_route(
      {"GET",
       "/v1/buses/{bus_id}/history",
       AccessRole::kViewer,
       {"from", "to", "table", "suspect", "newest_ids", "model_version"},
       limit_concurrency(kConcurrentHistoryLimit, bind_services(get_history, services), /*has_reserve=*/true)});
}

}  // namespace gridse::api
