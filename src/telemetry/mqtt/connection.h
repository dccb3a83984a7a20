#pragma once

// A connection to an MQTT broker, on a thread of its own. It reconnects and subscribes again after any failure. The
// session is clean and uses QoS 0: after an outage, current and retained values matter, and a backlog does not.
// After a gap in the delivery, it requests the retained messages again on the same connection.

#include <memory>
#include <span>
#include <thread>

#include "telemetry/mqtt/broker_endpoint.h"
#include "telemetry/mqtt/link_monitor.h"
#include "telemetry/mqtt/retained_audit.h"
#include "telemetry/mqtt/subscription_queue.h"

struct mosquitto;  // NOLINT(readability-identifier-naming)

namespace gridse::telemetry::mqtt {

bool is_valid_topic(const std::string& topic);
bool is_valid_topic_filter(const std::string& filter);
bool matches_topic_filter(const std::string& topic, const std::string& filter);

class Connection {
 public:
  struct Publication {
    std::string_view topic;
    std::string_view payload;
    Message message;  // only how and when it was delivered
  };

  // They run on the connection's thread and must not throw. A client that only publishes omits all but the first two.
  struct Callbacks {
    std::function<void()> on_connect;
    std::function<void(const std::string& reason)> on_failure;
    std::function<bool(const Publication&)> on_message;  // returns false if it had to drop the message
    std::function<void()> on_gap;                        // the earlier messages may have lost successors
    std::function<void()> on_stall;
    std::function<void(LinkMonitor::Time)> on_progress;  // ends a stall; nothing before that time is still to come
  };

  // Throws InputError if the credentials or the TLS files are invalid.
  Connection(ClientOptions options, Callbacks callbacks);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Thread-safe. The message is lost if the broker is not connected.
  void publish_message(const std::string& topic, std::string_view payload, bool is_retained);

 private:
  // Ends the thread's wait when another thread has queued a packet.
  struct WakeupEvent {
    WakeupEvent();
    ~WakeupEvent();
    WakeupEvent(const WakeupEvent&) = delete;
    WakeupEvent& operator=(const WakeupEvent&) = delete;

    int descriptor;
  };

  void set_credentials();
  void set_callbacks();
  void run_network_loop(const std::stop_token& stop_token);
  // Returns why the connection has ended.
  std::string handle_failure(int result);
  // These return a MOSQ_ERR_ code.
  int start_connection();
  int exchange_packets();
  int send_probe();
  void handle_message(Publication publication);
  void handle_acknowledgement(int request_id);
  void report_gap();
  void start_subscriptions();
  void handle_connect(int return_code);
  void handle_subscription(int request_id, std::span<const int> results);
  void start_next_batch();
  void send_batch();
  void subscribe_topics(std::vector<std::string>& topics);
  // Ends the subscriptions that have only fetched a retained message.
  void unsubscribe_temporary_topics(std::vector<std::string>& topics);

  ClientOptions options_;
  BrokerEndpoint endpoint_{options_.address.host, options_.tls};
  // Any other subscription only fetches a retained message, and would duplicate a wildcard's messages if it stayed.
  TopicSet permanent_filters_;
  Callbacks callbacks_;
  std::string library_error_;                       // the first that libmosquitto logged in the current attempt
  std::optional<std::string> refusal_;              // of the current attempt's connection or subscription
  std::optional<SubscriptionQueue> subscriptions_;  // until all are acknowledged
  std::optional<LinkMonitor> monitor_;              // from the broker's acceptance of the connection
  RetainedAudit audit_{options_};
  LinkMonitor::Time connect_time_;
  bool is_subscribed_ = false;
  bool is_gap_reported_ = false;
  std::vector<std::string> batch_;
  int request_id_ = 0;
  Milliseconds resend_delay_{};
  std::chrono::steady_clock::time_point resend_time_;
  WakeupEvent wakeup_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
  std::jthread thread_;  // last, so that it is joined first
};

}  // namespace gridse::telemetry::mqtt
