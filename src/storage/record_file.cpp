#include "storage/record_file.h"

#include <algorithm>
#include <utility>

#include "common/digest.h"

namespace gridse::storage {

std::string prepend_digest(std::string_view record) { return compute_digest(record).append(record); }

std::optional<std::string> extract_intact_record(std::string_view content) {
  constexpr std::size_t kDigestBytes = 32;
  const std::string_view record = content.substr(std::min(content.size(), kDigestBytes));
  return content.starts_with(compute_digest(record)) ? std::optional(std::string(record)) : std::nullopt;
}

struct RecordWriter::State {
  protocol::Environment& environment;
  WriteFunction write_content;
  std::string written_record;
  std::string newest_record;
  bool is_write_in_flight = false;
};

RecordWriter::RecordWriter(protocol::Environment& environment, std::string saved_record, WriteFunction write_content)
    : state_(std::make_shared<State>(State{environment, std::move(write_content), std::move(saved_record)})) {}

void RecordWriter::save_record(std::string record) const {
  state_->newest_record = std::move(record);
  start_write(state_);
}

void RecordWriter::start_write(const std::shared_ptr<State>& state) {
  if (state->is_write_in_flight || state->written_record == state->newest_record) {
    return;
  }
  state->is_write_in_flight = true;
  state->written_record = state->newest_record;
  state->environment.run_disk_task(
      [write_content = state->write_content, record = state->written_record] { write_content(prepend_digest(record)); },
      [state] {
        state->is_write_in_flight = false;
        start_write(state);
      });
}

}  // namespace gridse::storage
