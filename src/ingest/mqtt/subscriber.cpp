#include "ingest/mqtt/subscriber.h"

#include <atomic>

#include "common/input_error.h"
#include "ingest/mqtt/connection.h"
#include "ingest/mqtt/payload.h"

namespace gridse::ingest::mqtt {
namespace {

// For the messages that wait for the event loop.
constexpr std::size_t kQueueByteLimit = 64'000'000;
constexpr std::size_t kQueueEntryOverhead = 200;

class Subscriber final : public Source {
 public:
  Subscriber(net::EventLoop& loop, const ClientOptions& options, SourceStatus& status, MessageHandler on_message)
      : loop_(loop),
        status_(status),
        on_message_(std::move(on_message)),
        connection_(options,
                    {std::bind_front(&Subscriber::post_connect, this), std::bind_front(&Subscriber::post_failure, this),
                     std::bind_front(&Subscriber::post_message, this)}) {}

 private:
  void post_connect() {
    loop_.post([this] { status_.mark_connected(); });
  }

  void post_failure(const std::string& reason) {
    loop_.post([this, reason] { status_.mark_disconnected(reason); });
  }

  void post_message(std::string_view topic, std::string_view payload, bool is_retained) {
    const std::size_t byte_count = topic.size() + payload.size() + kQueueEntryOverhead;
    if (payload.size() > kPayloadSizeLimit || queued_byte_count_ + byte_count > kQueueByteLimit) {
      if (dropped_count_++ > 0) return;
      loop_.post([this] {
        status_.increment_counter("dropped_messages", dropped_count_.exchange(0));
        status_.mark_interrupted();
      });
      return;
    }
    queued_byte_count_ += byte_count;
    loop_.post([this, topic = std::string(topic), payload = std::string(payload), is_retained, byte_count] {
      queued_byte_count_ -= byte_count;
      deliver_message(topic, payload, is_retained);
    });
  }

  void deliver_message(const std::string& topic, std::string_view payload, bool is_retained) {
    if (payload.empty()) return;  // It deletes a retained message.
    try {
      Message message = decode_payload(payload);
      message.group = topic;
      message.is_retained = is_retained;
      on_message_(message);
    } catch (const InputError& error) {
      status_.record_error("invalid_messages", fmt::format("topic {:?}: {}", topic, error.what()));
      status_.mark_interrupted();
    }
  }

  net::EventLoop& loop_;
  SourceStatus& status_;
  MessageHandler on_message_;
  std::atomic<std::size_t> queued_byte_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  Connection connection_;  // last, so that its thread ends first
};

}  // namespace

std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, SourceStatus& status,
                                    MessageHandler on_message) {
  return std::make_unique<Subscriber>(loop, options, status, std::move(on_message));
}

}  // namespace gridse::ingest::mqtt
