#include "telemetry/mqtt/connection.h"

#include <mosquitto.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "common/input_error.h"

namespace gridse::telemetry::mqtt {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kKeepAliveSeconds = 5;
constexpr Milliseconds kPollTimeout{100};
constexpr Milliseconds kReconnectDelay{250};
constexpr Milliseconds kMinResendDelay{500};
constexpr Milliseconds kMaxResendDelay{16'000};
constexpr int kQualityOfService = 0;
constexpr int kSubscriptionFailure = 0x80;
// A broker must acknowledge an UNSUBSCRIBE even if it has no such subscription (MQTT 3.1.1, section 3.10.4).
constexpr const char* kProbeFilter = "gridse/unused-probe-filter";

mosquitto* create_client(const std::string& id, Connection* connection) {
  static std::once_flag initialization;
  std::call_once(initialization, mosquitto_lib_init);
  mosquitto* client = mosquitto_new(id.empty() ? nullptr : id.c_str(), /*clean_session=*/true, connection);
  if (client == nullptr) throw InputError("cannot create the MQTT client {:?}: {}", id, std::strerror(errno));
  return client;
}

bool is_valid_text(const std::string& text) {
  return !text.empty() && mosquitto_validate_utf8(text.data(), static_cast<int>(text.size())) == MOSQ_ERR_SUCCESS;
}

}  // namespace

bool is_valid_topic(const std::string& topic) {
  return is_valid_text(topic) && mosquitto_pub_topic_check(topic.c_str()) == MOSQ_ERR_SUCCESS;
}

bool is_valid_topic_filter(const std::string& filter) {
  return is_valid_text(filter) && mosquitto_sub_topic_check(filter.c_str()) == MOSQ_ERR_SUCCESS;
}

bool matches_topic_filter(const std::string& topic, const std::string& filter) {
  bool is_match = false;
  mosquitto_topic_matches_sub(filter.c_str(), topic.c_str(), &is_match);
  return is_match;
}

Connection::WakeupEvent::WakeupEvent() : descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor < 0) throw InputError("cannot create the MQTT client's eventfd: {}", std::strerror(errno));
}

Connection::WakeupEvent::~WakeupEvent() { close(descriptor); }

Connection::Connection(ClientOptions options, Callbacks callbacks)
    : options_(std::move(options)),
      permanent_filters_(options_.topic_filters.begin(), options_.topic_filters.end()),
      callbacks_(std::move(callbacks)),
      client_(create_client(options_.client_id, this), mosquitto_destroy) {
  mosquitto_threaded_set(client_.get(), true);
  mosquitto_int_option(client_.get(), MOSQ_OPT_TCP_NODELAY, 1);
  set_credentials();
  set_callbacks();
  thread_ = std::jthread(std::bind_front(&Connection::run_network_loop, this));
}

void Connection::publish_message(const std::string& topic, std::string_view payload, bool is_retained) {
  mosquitto_publish(client_.get(), nullptr, topic.c_str(), static_cast<int>(payload.size()), payload.data(),
                    kQualityOfService, is_retained);
  eventfd_write(wakeup_.descriptor, 1);
}

void Connection::set_credentials() {
  if (options_.username &&
      mosquitto_username_pw_set(client_.get(), options_.username->c_str(),
                                options_.password ? options_.password->c_str() : nullptr) != MOSQ_ERR_SUCCESS) {
    throw InputError("username {:?} is not valid in MQTT", *options_.username);
  }
}

void Connection::set_callbacks() {
  mosquitto_connect_callback_set(client_.get(), [](mosquitto*, void* self, int return_code) {
    static_cast<Connection*>(self)->handle_connect(return_code);
  });
  mosquitto_subscribe_callback_set(client_.get(), [](mosquitto*, void* self, int id, int count, const int* results) {
    static_cast<Connection*>(self)->handle_subscription(id, std::span(results, count));
  });
  mosquitto_log_callback_set(client_.get(), [](mosquitto*, void* self, int level, const char* text) {
    std::string& error = static_cast<Connection*>(self)->library_error_;
    if (level == MOSQ_LOG_ERR && error.empty()) error = text;
  });
  mosquitto_unsubscribe_callback_set(client_.get(), [](mosquitto*, void* self, int id) {
    static_cast<Connection*>(self)->handle_acknowledgement(id);
  });
  mosquitto_message_callback_set(client_.get(), [](mosquitto*, void* self, const mosquitto_message* message) {
    const std::string_view payload(static_cast<const char*>(message->payload), message->payloadlen);
    static_cast<Connection*>(self)->handle_message(
        {message->topic, payload, {.is_retained = message->retain, .read_time = Clock::now()}});
  });
}

// mosquitto_loop_start is not used, because its thread ends for good after a refusal or a TLS or DNS error.
void Connection::run_network_loop(const std::stop_token& stop_token) {
  const std::stop_callback end_wait(stop_token, [this] { eventfd_write(wakeup_.descriptor, 1); });
  std::mutex mutex;
  while (!stop_token.stop_requested()) {
    refusal_.reset();
    subscriptions_.reset();
    monitor_.reset();
    library_error_.clear();
    is_subscribed_ = false;
    connect_time_ = Clock::now();
    int result = start_connection();
    while (result == MOSQ_ERR_SUCCESS && !refusal_) {
      if (stop_token.stop_requested()) return;
      result = exchange_packets();
      if (result == MOSQ_ERR_SUCCESS && monitor_ && Clock::now() >= monitor_->get_next_probe_time()) {
        result = send_probe();
      }
      // A broker with a full queue drops acknowledgements too. One that is only late must not be requested again,
      // because the repeated retained messages could fill that queue.
      if (subscriptions_ && monitor_->get_acknowledged_time() > resend_time_) {
        resend_delay_ = std::min(2 * resend_delay_, kMaxResendDelay);
        send_batch();
      }
    }
    callbacks_.on_failure(handle_failure(result));
    if (endpoint_.has_untried_address()) continue;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop_token, kReconnectDelay, [] { return false; });
  }
}

int Connection::start_connection() try {
  if (void* context = endpoint_.take_new_tls_context()) {
    mosquitto_int_option(client_.get(), MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 0);
    if (const int result = mosquitto_void_option(client_.get(), MOSQ_OPT_SSL_CTX, context);
        result != MOSQ_ERR_SUCCESS) {
      throw std::logic_error(fmt::format("libmosquitto refuses a TLS context: {}", mosquitto_strerror(result)));
    }
  }
  const std::string address = endpoint_.take_address();
  return mosquitto_connect_async(client_.get(), address.c_str(), options_.address.port, kKeepAliveSeconds);
} catch (const InputError& error) {
  refusal_ = error.what();
  return MOSQ_ERR_EAI;
}

std::string Connection::handle_failure(int result) {
  if (refusal_) return *refusal_;
  // Release 2.0.11 has no text for it.
  if (result == MOSQ_ERR_KEEPALIVE) return fmt::format("the broker has not answered for {} s", kKeepAliveSeconds);
  // The library disconnects on such a topic, which only a wildcard can match.
  if (result == MOSQ_ERR_MALFORMED_UTF8 && options_.topic_filters != options_.expected_topics) {
    options_.topic_filters = options_.expected_topics;
    permanent_filters_ = {options_.topic_filters.begin(), options_.topic_filters.end()};
    return "a topic has a control character or is not UTF-8, so only the mapped topics are subscribed from now on";
  }
  return library_error_.empty() ? mosquitto_strerror(result) : library_error_;
}

// mosquitto_loop is not used, because it calls select, which fails for a descriptor of 1024 or more.
int Connection::exchange_packets() {
  mosquitto* client = client_.get();
  if (mosquitto_socket(client) < 0) return MOSQ_ERR_NO_CONN;
  const auto events = static_cast<std::int16_t>(POLLIN | (mosquitto_want_write(client) ? POLLOUT : 0));
  std::array<pollfd, 2> descriptors{{{mosquitto_socket(client), events}, {wakeup_.descriptor, POLLIN}}};
  const Milliseconds timeout =
      monitor_ ? std::chrono::ceil<Milliseconds>(monitor_->get_next_probe_time() - Clock::now()) : kPollTimeout;
  poll(descriptors.data(), descriptors.size(), static_cast<int>(std::max(timeout, Milliseconds(0)).count()));
  if (eventfd_t count = 0; descriptors[1].revents != 0) eventfd_read(wakeup_.descriptor, &count);
  const int ready_events = descriptors[0].revents;
  if (monitor_) {
    const bool was_stalled = monitor_->is_stalled();
    monitor_->record_poll((ready_events & POLLIN) != 0, Clock::now());
    if (monitor_->is_stalled() && !was_stalled) callbacks_.on_stall();
  }
  // Reading also continues a TLS handshake that has waited to write.
  int result = ready_events != 0 ? mosquitto_loop_read(client, 1) : MOSQ_ERR_SUCCESS;
  if (result == MOSQ_ERR_SUCCESS && (ready_events & POLLOUT) != 0) result = mosquitto_loop_write(client, 1);
  if (result != MOSQ_ERR_SUCCESS) return result;
  // If the TCP connection fails during the TLS handshake, libmosquitto returns success.
  if (options_.tls && (ready_events & (POLLERR | POLLHUP)) != 0) return MOSQ_ERR_CONN_LOST;
  return mosquitto_loop_misc(client);
}

int Connection::send_probe() {
  if (monitor_->has_failed()) refusal_ = "the broker's answers have been overdue for 10 s";
  int request_id = 0;
  const int result = mosquitto_unsubscribe(client_.get(), &request_id, kProbeFilter);
  monitor_->record_probe(request_id, Clock::now());
  return result;
}

void Connection::handle_message(Publication publication) {
  if (!monitor_) return;
  Message& message = publication.message;
  const Clock::time_point time = *message.read_time;
  monitor_->record_message(publication.topic.size() + publication.payload.size());
  report_gap();
  if (subscriptions_) subscriptions_->record_message(publication.topic, message.is_retained);
  message.max_delay = monitor_->get_max_delay(time);
  message.max_age = monitor_->get_max_age(time);
  if (!audit_.check_message(publication.topic, publication.payload, monitor_->get_acknowledged_time(), time, message)) {
    return;
  }
  if (!callbacks_.on_message(publication)) monitor_->record_gap();
  report_gap();
}

void Connection::handle_acknowledgement(int request_id) {
  if (!monitor_) return;
  const std::optional<LinkMonitor::Time> probe_time = monitor_->record_acknowledgement(request_id, Clock::now());
  report_gap();
  if (!probe_time) return;
  if (monitor_->has_gap()) {
    if (subscriptions_) return;
    // The messages since the gap began may have lost successors too.
    callbacks_.on_gap();
    start_subscriptions();
  }
  callbacks_.on_progress(*probe_time);
  if (subscriptions_) return;
  if (std::vector<std::string> topics = audit_.take_due_topics(*probe_time, Clock::now()); !topics.empty()) {
    subscribe_topics(topics);
    unsubscribe_temporary_topics(topics);
  }
}

void Connection::report_gap() {
  if (!monitor_->has_gap() || std::exchange(is_gap_reported_, true)) return;
  callbacks_.on_gap();
  callbacks_.on_stall();
}

void Connection::handle_connect(int return_code) {
  if (return_code != 0) {
    refusal_ = mosquitto_connack_string(return_code);
  } else if (!callbacks_.on_message) {
    callbacks_.on_connect();
  } else {
    monitor_.emplace(connect_time_);
    send_probe();
    start_subscriptions();
  }
}

void Connection::start_subscriptions() {
  monitor_->begin_fetch();
  audit_.begin_fetch();
  is_gap_reported_ = false;
  subscriptions_.emplace(options_, permanent_filters_, is_subscribed_);
  resend_delay_ = kMinResendDelay;
  start_next_batch();
}

void Connection::handle_subscription(int request_id, std::span<const int> results) {
  if (!subscriptions_ || request_id != request_id_) return;
  for (std::size_t index = 0; index < std::min(results.size(), batch_.size()); ++index) {
    if (permanent_filters_.contains(batch_[index]) && results[index] >= kSubscriptionFailure) {
      refusal_ = fmt::format("the broker refused the subscription to {:?}", batch_[index]);
      return;
    }
  }
  unsubscribe_temporary_topics(batch_);
  start_next_batch();
}

void Connection::start_next_batch() {
  batch_ = subscriptions_->take_batch();
  if (batch_.empty()) {
    subscriptions_.reset();
    monitor_->end_fetch(Clock::now());
    is_subscribed_ = true;
    callbacks_.on_connect();
  } else {
    send_batch();
  }
}

void Connection::send_batch() {
  subscribe_topics(batch_);
  resend_time_ = Clock::now() + resend_delay_;
}

void Connection::subscribe_topics(std::vector<std::string>& topics) {
  std::vector<char*> filters;
  filters.reserve(topics.size());
  for (std::string& topic : topics) filters.push_back(topic.data());
  const int result = mosquitto_subscribe_multiple(client_.get(), &request_id_, static_cast<int>(filters.size()),
                                                  filters.data(), kQualityOfService, 0, nullptr);
  if (result != MOSQ_ERR_SUCCESS) refusal_ = mosquitto_strerror(result);
}

void Connection::unsubscribe_temporary_topics(std::vector<std::string>& topics) {
  std::vector<char*> filters;
  for (std::string& topic : topics) {
    if (!permanent_filters_.contains(topic)) filters.push_back(topic.data());
  }
  if (filters.empty()) return;
  mosquitto_unsubscribe_multiple(client_.get(), nullptr, static_cast<int>(filters.size()), filters.data(), nullptr);
}

}  // namespace gridse::telemetry::mqtt
