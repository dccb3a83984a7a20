#include "node/event_trace.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/basic_file_sink.h>

#include <filesystem>

#include "cluster/schema/messages.pb.h"
#include "node/cpu_clock.h"

namespace gridse::node {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::vector<const FieldDescriptor*> list_set_fields(const Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return fields;
}

// Returns the first `snapshot_id` in `message` or below it, or 0. Of a repeated field it visits the first element.
std::int64_t find_snapshot_id(const Message& message) {  // NOLINT(misc-no-recursion): the depth is the schema's.
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (const FieldDescriptor* field : list_set_fields(message)) {
    if (field->name() == "snapshot_id" && field->cpp_type() == FieldDescriptor::CPPTYPE_INT64) {
      return reflection.GetInt64(message, field);
    }
    if (field->message_type() != nullptr) {
      const std::int64_t snapshot_id =
          find_snapshot_id(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, 0)
                                                : reflection.GetMessage(message, field));
      if (snapshot_id != 0) return snapshot_id;
    }
  }
  return 0;
}

// Returns the name of the body, such as `slice_batch`. A body with a body of its own also gets that name and those of
// its fields, as in `range.result.request_digest.factor`.
std::string format_message_type(const protocol::Envelope& envelope) {
  std::string type;
  const Message* message = &envelope;
  for (int depth = 0; depth < 2; ++depth) {
    const google::protobuf::OneofDescriptor* body = message->GetDescriptor()->FindOneofByName("body");
    const FieldDescriptor* field =
        body != nullptr ? message->GetReflection()->GetOneofFieldDescriptor(*message, body) : nullptr;
    if (field == nullptr) return type;
    type += (depth == 0 ? "" : ".") + field->name();
    if (field->message_type() == nullptr) return type;
    message = &message->GetReflection()->GetMessage(*message, field);
  }
  for (const FieldDescriptor* field : list_set_fields(*message)) type += "." + field->name();
  return type;
}

}  // namespace

EventTrace::EventTrace(const std::string& node_name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  if (const char* directory = std::getenv("GRIDSE_TRACE_DIRECTORY")) {
    const std::filesystem::path path = std::filesystem::path(directory) / (node_name + ".trace");
    logger_ = std::make_shared<spdlog::logger>(node_name, std::make_shared<spdlog::sinks::basic_file_sink_st>(path));
    logger_->set_pattern("%E%f %v");
    scheduler_statistics_.open("/proc/thread-self/schedstat");
  }
}

void EventTrace::record_message(std::string_view event, const protocol::Envelope& message, std::string_view peer) {
  if (logger_) {
    record_event(event, format_message_type(message), find_snapshot_id(message), message.ByteSizeLong(), peer);
  }
}

void EventTrace::record_event(std::string_view event, std::string_view type, std::int64_t snapshot_id,
                              std::size_t byte_count, std::string_view peer) {
  if (!logger_) return;
  std::int64_t running_ns = 0;
  std::int64_t run_queue_ns = 0;
  scheduler_statistics_.seekg(0) >> running_ns >> run_queue_ns;
  logger_->info("{} {} {} {} {} {} {} {}", read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID).count(),
                read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).count(), run_queue_ns / 1000, event, type, snapshot_id,
                byte_count, peer);
}

}  // namespace gridse::node
