#include "telemetry/c37118/json_lines.h"

#include <unistd.h>

#include <map>
#include <memory>

#include "common/input_error.h"
#include "common/json_writer.h"
#include "common/standard_output.h"
#include "telemetry/c37118/data.h"

namespace gridse::telemetry::c37118 {
namespace {

void write_block(const PmuConfiguration& pmu, const PmuData& block, JsonWriter& writer) {
  writer.begin_object();
  writer.write_member("id", pmu.id);
  writer.write_member("station", pmu.station);
  writer.write_member("stat", block.status);
  writer.write_member("frequency_hz", block.frequency_hz);
  writer.write_member("rocof_hz_per_s", block.frequency_change_hz_per_s);
  writer.write_key("phasors");
  writer.begin_array();
  for (std::size_t index = 0; index < pmu.phasors.size(); ++index) {
    const std::optional<Phasor>& phasor = block.phasors[index];
    writer.begin_object();
    writer.write_member("name", pmu.phasors[index].name);
    writer.write_member("unit", pmu.phasors[index].is_current ? "A" : "V");
    writer.write_member("magnitude", phasor ? std::optional(phasor->magnitude) : std::nullopt);
    writer.write_member("angle", phasor ? std::optional(phasor->angle) : std::nullopt);
    writer.end_object();
  }
  writer.end_array();
  writer.write_key("analogs");
  writer.begin_array();
  for (std::size_t index = 0; index < pmu.analogs.size(); ++index) {
    writer.begin_object();
    writer.write_member("name", pmu.analogs[index].name);
    writer.write_member("value", block.analogs[index]);
    writer.end_object();
  }
  writer.end_array();
  writer.write_member("digitals", block.digital_words);
  writer.end_object();
}

std::string format_data_frame(const Configuration& configuration, const Frame& frame) {
  const std::vector<PmuData> blocks = decode_data(configuration, frame.body);
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("stream_id", frame.stream_id);
  writer.write_member("time_us", decode_time_us(configuration, frame));
  writer.write_member("time_quality", frame.time_quality);
  writer.write_key("pmus");
  writer.begin_array();
  for (std::size_t index = 0; index < blocks.size(); ++index)
    write_block(configuration.pmus[index], blocks[index], writer);
  writer.end_array();
  writer.end_object();
  return writer.take_text();
}

class FramePrinter {
 public:
  // Empty `bytes` mark the end of the input.
  void print_frames(std::string_view bytes) {
    splitter_.append_bytes(bytes);
    while (const std::optional<Frame> frame = splitter_.take_frame(bytes.empty())) {
      ++frame_count_;
      try {
        print_frame(*frame, streams_[frame->stream_id]);
      } catch (const InputError& error) {
        if (error_count_++ == 0) first_error_ = fmt::format("frame {}: {}", frame_count_, error.what());
      }
    }
    flush_standard_output();
  }

  void report_errors(const std::string& path) {
    if (frame_count_ == 0) throw InputError("{} holds no C37.118 frame", path);
    if (const std::size_t byte_count = splitter_.take_skipped_byte_count(); byte_count > 0) {
      fmt::print(stderr, "warning: skipped {} bytes that are in no valid frame\n", byte_count);
    }
    if (error_count_ == 0) return;
    if (!has_printed_) throw InputError("{}: {}", path, first_error_);
    fmt::print(stderr, "warning: skipped {} frames; the first is {}\n", error_count_, first_error_);
  }

 private:
  struct Stream {
    ConfigurationDecoder decoder;
    std::optional<Configuration> configuration;
  };

  void print_frame(const Frame& frame, Stream& stream) {
    if (frame.type == FrameType::kConfiguration2 || frame.type == FrameType::kConfiguration3) {
      stream.configuration.reset();  // The previous one is obsolete even if this one is invalid.
      stream.configuration = stream.decoder.add_frame(frame);
    } else if (frame.type == FrameType::kData) {
      if (!stream.configuration) throw InputError("no CFG-2 or CFG-3 of stream {} precedes it", frame.stream_id);
      fmt::print("{}\n", format_data_frame(*stream.configuration, frame));
      has_printed_ = true;
    }
  }

  FrameSplitter splitter_;
  std::map<std::uint16_t, Stream> streams_;
  std::size_t frame_count_ = 0;
  std::size_t error_count_ = 0;
  std::string first_error_;
  bool has_printed_ = false;
};

}  // namespace

void print_data_frames(const std::string& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(path == "-" ? stdin : std::fopen(path.c_str(), "rb"),
                                                             std::fclose);
  FramePrinter printer;
  std::string buffer(std::size_t{1} << 16, '\0');
  for (ssize_t byte_count = 1; byte_count > 0;) {
    // Unlike fread, read returns what a pipe holds without waiting for a full buffer.
    byte_count = file ? read(fileno(file.get()), buffer.data(), buffer.size()) : -1;
    if (byte_count < 0) throw InputError("cannot read {}: {}", path, std::strerror(errno));
    printer.print_frames(std::string_view(buffer).substr(0, byte_count));
  }
  printer.report_errors(path);
}

}  // namespace gridse::telemetry::c37118
