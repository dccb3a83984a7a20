// Server-sent events. A subscription is a cursor into the commit log that advances only when the client's socket has
// accepted the previous event, so a slow client misses no outcome and occupies the memory of one event.
// If it is the gateway that cannot keep up, the events of superseded estimates say so instead of carrying values.

#include "api/routes/routes.h"
#include "reader/lost_versions_error.h"

namespace gridse::api {
namespace {

using protocol::CommitRecord;
using protocol::SnapshotId;

constexpr protocol::Duration kKeepAliveInterval{3000};
constexpr int kSkipsPerWrite = 256;
constexpr int kWritesPerIteration = 32;

std::string format_event(SnapshotId snapshot_id, const Json& data) {
  return fmt::format("id: {}\ndata: {}\n\n", snapshot_id, format_json(data));
}

struct EventCursor {
  SnapshotId next_id = 0;
  // The last values took the gateway longer than a period, and were the newest when it began.
  bool is_gateway_behind = false;

  auto operator<=>(const EventCursor&) const = default;
};

struct Events {
  std::vector<net::SharedBytes> buffers;
  EventCursor cursor;
};

net::SharedBytes format_event_without_values(const protocol::Publication& publication, std::string_view status) {
  Json description = describe_publication(publication);
  description["status"] = status;
  return net::share_bytes(format_event(publication.snapshot_id(), description));
}

// Subscriptions with the same cursor and query share one read.
class EventReader {
 public:
  explicit EventReader(Services& services) : services_(services) {}

  // Returns the events from `cursor` on of one commit record, or a keep-alive comment. Without `query` they carry no
  // values.
  Future<Events> read_events(EventCursor cursor, const std::optional<EstimateQuery>& query) {
    const auto [entry, is_new] = pending_reads_.try_emplace({cursor, query ? format_filter(query->filter) : ""});
    Future<Events> events = entry->second;
    if (is_new) {
      if (query) {
        services_.encoder.record_query(cursor.next_id, *query);
      }
      events.on_ready([this, entry = entry](const Future<Events>&) { pending_reads_.erase(entry); });
      events.set_result(services_.reader.log.read_commits(cursor.next_id, 1, kKeepAliveInterval)
                            .then(std::bind_front(&EventReader::encode_events, this, cursor, query)));
    }
    return events.then([this](const Events& ready) {
      return write_limiter_.wait_for_slot().then([ready](std::monostate) { return ready; });
    });
  }

 private:
  Future<Events> encode_events(EventCursor cursor, const std::optional<EstimateQuery>& query,
                               const std::vector<CommitRecord>& records) {
    if (records.empty()) {
      return Future(Events{{net::share_bytes(": keep-alive\n\n")}, cursor});
    }
    if (!protocol::is_published(records.front())) {
      return Future(encode_skips(cursor, records.front()));
    }
    const protocol::Publication& publication = records.front().last_publication();
    cursor.next_id = publication.snapshot_id() + services_.cluster.period.count();
    if (const bool is_expired = publication.snapshot_id() < services_.reader.log.get_first_retained_id();
        is_expired || !query) {
      return Future(Events{{format_event_without_values(publication, is_expired ? "expired" : "published")}, cursor});
    }
    return encode_values(cursor, publication, *query);
  }

  Future<Events> encode_values(EventCursor cursor, const protocol::Publication& publication,
                               const EstimateQuery& query) {
    const auto omit_values = [publication, next_id = cursor.next_id](auto&&...) {
      return Future(Events{{format_event_without_values(publication, "superseded")}, {next_id, true}});
    };
    const bool is_newest = !services_.encoder.is_superseded(publication);
    if (!is_newest && cursor.is_gateway_behind) {
      return omit_values();
    }
    const protocol::Environment& environment = services_.reader.environment;
    const auto make_events =
        [&environment, is_newest, snapshot_id = publication.snapshot_id(), next_id = cursor.next_id,
         deadline = environment.get_monotonic_time() + services_.cluster.period](const net::SharedBytes& body) {
          return Events{{net::share_bytes(fmt::format("id: {}\ndata: ", snapshot_id)), body, net::share_bytes("\n\n")},
                        {next_id, is_newest && environment.get_monotonic_time() > deadline}};
        };
    const IfSuperseded if_superseded = cursor.is_gateway_behind ? IfSuperseded::kFail : IfSuperseded::kEncode;
    return protocol::catch_error<SupersededError>(
        deliver_estimate(services_, publication, query, if_superseded).then(make_events), omit_values);
  }

  [[nodiscard]] Events encode_skips(EventCursor cursor, const CommitRecord& record) const {
    std::string events;
    SnapshotId& next_id = cursor.next_id = std::max(cursor.next_id, record.first_snapshot_id());
    for (int count = 0; count < kSkipsPerWrite && next_id <= record.snapshot_id(); ++count) {
      events += format_event(next_id, describe_skip(next_id, record));
      next_id += services_.cluster.period.count();
    }
    return {{net::share_bytes(std::move(events))}, cursor};
  }

  Services& services_;
  BurstLimiter write_limiter_{services_.reader.environment, kWritesPerIteration};
  std::map<std::pair<EventCursor, std::string>, Future<Events>> pending_reads_;
};

class Subscription : public std::enable_shared_from_this<Subscription> {
 public:
  Subscription(Services& services, EventReader& reader, Responder responder, net::HttpHeaders headers,
               std::optional<EstimateQuery> query, SnapshotId after_id,
               std::function<void(const std::shared_ptr<Subscription>&)> on_end)
      : access_(services.access),
        reader_(reader),
        responder_(std::move(responder)),
        headers_(std::move(headers)),
        query_(std::move(query)),
        cursor_{services.cluster.round_up_to_snapshot(after_id + 1)},
        on_end_(std::move(on_end)) {}

  void start_stream() {
    net::HttpHeaders headers = make_headers("text/event-stream");
    headers.emplace_back("X-Accel-Buffering", "no");  // By default, nginx holds a response until its buffer is full.
    responder_->start_stream(200, std::move(headers), bind_weakly(&Subscription::end_stream));
    responder_->set_drain_handler(bind_weakly(&Subscription::read_next_outcome));
    responder_->write_stream(net::share_bytes(": connected\n\n"));
  }

 private:
  template <typename... Arguments>
  std::function<void(Arguments...)> bind_weakly(void (Subscription::*method)(Arguments...)) {
    return [weak = weak_from_this(), method](Arguments... arguments) {
      if (const auto self = weak.lock()) {
        (*self.*method)(arguments...);
      }
    };
  }

  void read_next_outcome() {
    if (!std::exchange(is_reading_, true)) {
      reader_.read_events(cursor_, query_).on_ready(bind_weakly(&Subscription::write_events));
    }
  }

  void write_events(const Future<Events>& ready) {
    try {
      std::ignore = access_.authorize_client(headers_, AccessRole::kViewer);  // The token may be revoked.
      cursor_ = ready.get_value().cursor;
    } catch (const std::exception&) {
      // A comment, so that every `data` line of the stream is an outcome.
      const net::SharedBytes problem = make_problem_response(std::current_exception()).body;
      responder_->write_stream(net::share_bytes(fmt::format(": error {}\n\n", *problem)));
      end_stream();
      return;
    }
    for (const net::SharedBytes& buffer : ready.get_value().buffers) {
      responder_->write_stream(buffer);
    }
    is_reading_ = false;
  }

  void end_stream() { on_end_(shared_from_this()); }

  const AccessControl& access_;
  EventReader& reader_;
  Responder responder_;
  net::HttpHeaders headers_;
  std::optional<EstimateQuery> query_;  // empty if the events carry no values
  EventCursor cursor_;
  std::function<void(const std::shared_ptr<Subscription>&)> on_end_;
  bool is_reading_ = false;
};

struct Subscriptions {
  explicit Subscriptions(Services& services) : reader(services) {}

  EventReader reader;
  std::set<std::shared_ptr<Subscription>> active;
};

std::optional<EstimateQuery> parse_value_query(const Request& request) {
  protocol::EstimateFilter filter = parse_filter(request);
  // A topology version may lack an area, a feeder, a zone or an added bus, which must not end the stream.
  filter.allows_absent_ids =
      !filter.area_ids.empty() || !filter.feeder_ids.empty() || !filter.zone_ids.empty() || !filter.bus_ids.empty();
  if (request.get_flag("values")) {
    return EstimateQuery{.filter = std::move(filter), .client_name = request.client_name};
  }
  return std::nullopt;
}

void subscribe_to_events(Services& services, Subscriptions& subscriptions, const Request& request,
                         const Responder& responder) {
  std::optional<SnapshotId> after_id = request.find_integer("after");
  if (const auto header = net::find_header(request.message.headers, "Last-Event-ID"); header && !header->empty()) {
    after_id = parse_integer("Last-Event-ID", *header);
  }
  services.reader.log.read_heads().on_ready([&services, &subscriptions, responder, after_id,
                                             headers = request.message.headers,
                                             query = parse_value_query(request)](const auto& heads) {
    if (heads.get_error()) {
      responder->send_response(make_problem_response(heads.get_error()));
      return;
    }
    const std::optional<protocol::CommitEntry>& head = heads.get_value().commit;
    const auto subscription = std::make_shared<Subscription>(
        services, subscriptions.reader, responder, headers, query,
        after_id.value_or(head ? head->record.snapshot_id() : 0),
        [&subscriptions](const std::shared_ptr<Subscription>& ended) { subscriptions.active.erase(ended); });
    subscriptions.active.insert(subscription);
    subscription->start_stream();
  });
}

}  // namespace

void add_event_routes(Router& router, Services& services) {
  const auto subscriptions = std::make_shared<Subscriptions>(services);
  router.add_route({"GET",
                    "/v1/events",
                    AccessRole::kViewer,
                    {"after", "values", "area", "feeder", "zone", "bus"},
                    [&services, subscriptions](const Request& request, const Responder& responder) {
                      subscribe_to_events(services, *subscriptions, request, responder);
                    }});
}

}  // namespace gridse::api
