#include "telemetry/mqtt/subscriber.h"

#include <atomic>

#include "common/input_error.h"
#include "telemetry/mqtt/connection.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::telemetry::mqtt {
namespace {

// For the messages that wait for the event loop.
constexpr std::size_t kQueueByteLimit = 64'000'000;
constexpr std::size_t kQueueEntryOverhead = 200;

class Subscriber final : public Source {
 public:
  Subscriber(net::EventLoop& loop, const ClientOptions& options, SourceStatus& status, MessageHandler on_message,
             ProgressHandler on_progress)
      : loop_(loop),
        status_(status),
        array_selectors_(options.array_selectors),
        on_message_(std::move(on_message)),
        on_progress_(std::move(on_progress)),
        connection_(
            options,
            {std::bind_front(&Subscriber::post_connect, this), std::bind_front(&Subscriber::post_failure, this),
             std::bind_front(&Subscriber::post_message, this), std::bind_front(&Subscriber::post_gap, this),
             std::bind_front(&Subscriber::post_stall, this), std::bind_front(&Subscriber::post_progress, this)}) {}

 private:
  void post_connect() {
    loop_.post([this] { status_.mark_connected(); });
  }

  void post_failure(const std::string& reason) {
    loop_.post([this, reason] { status_.mark_disconnected(reason); });
  }

  void post_gap() {
    loop_.post([this] {
      status_.record_error("delivery_gaps", "messages may have been lost, so the retained ones are requested again");
      status_.mark_interrupted();
    });
  }

  void post_stall() {
    loop_.post([this] { status_.set_stalled(true); });
  }

  void post_progress(LinkMonitor::Time time) {
    loop_.post([this, time] {
      status_.set_stalled(false);
      on_progress_(time);
    });
  }

  bool post_message(const Connection::Publication& publication) {
    const bool is_oversized = publication.payload.size() > kPayloadSizeLimit;
    // An empty payload invalidates the points of its topic.
    const std::string_view payload = is_oversized ? "" : publication.payload;
    const std::size_t byte_count = publication.topic.size() + payload.size() + kQueueEntryOverhead;
    const bool is_queue_full = queued_byte_count_ + byte_count > kQueueByteLimit;
    if ((is_oversized || is_queue_full) && dropped_count_++ == 0) {
      loop_.post([this] { status_.increment_counter("dropped_messages", dropped_count_.exchange(0)); });
    }
    if (is_queue_full) return false;
    queued_byte_count_ += byte_count;
    loop_.post([this, delivery = publication.message, topic = std::string(publication.topic),
                payload = std::string(payload), byte_count] {
      queued_byte_count_ -= byte_count;
      Message message = decode_message(topic, payload);
      message.group = topic;
      message.is_retained = delivery.is_retained;
      message.is_audited = delivery.is_audited;
      message.repeats_payload = delivery.repeats_payload;
      message.read_time = delivery.read_time;
      message.max_delay = delivery.max_delay;
      message.max_age = delivery.max_age;
      on_message_(message);
    });
    return true;
  }

  Message decode_message(const std::string& topic, std::string_view payload) {
    try {
      const auto selectors = array_selectors_.find(topic);
      return selectors == array_selectors_.end() ? decode_payload(payload) : decode_payload(payload, selectors->second);
    } catch (const InputError& error) {
      status_.record_error("invalid_messages", fmt::format("topic {:?}: {}", topic, error.what()));
      return decode_payload("");
    }
  }

  net::EventLoop& loop_;
  SourceStatus& status_;
  std::map<std::string, ArraySelectors> array_selectors_;  // by topic
  MessageHandler on_message_;
  ProgressHandler on_progress_;
  std::atomic<std::size_t> queued_byte_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  Connection connection_;  // last, so that its thread ends first
};

}  // namespace

std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, SourceStatus& status,
                                    MessageHandler on_message, ProgressHandler on_progress) {
  return std::make_unique<Subscriber>(loop, options, status, std::move(on_message), std::move(on_progress));
}

}  // namespace gridse::telemetry::mqtt
