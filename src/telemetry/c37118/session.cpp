#include "telemetry/c37118/session.h"

#include <algorithm>
#include <array>
#include <numbers>

#include "common/input_error.h"

namespace gridse::telemetry::c37118 {
namespace {

constexpr Milliseconds kRequestInterval{500};
// How long a device keeps the configuration change bit set.
constexpr std::chrono::minutes kChangeBitDuration{1};
// Covers the rounding of FRACSEC, and is well below the interval between frames at any rate.
constexpr std::int64_t kAlignmentToleranceUs = 1000;

struct StopAttempt {
  Milliseconds duration;
  Milliseconds retry_delay;
};
// The second follows soon, because another gateway's start command may have ended the first. The last one repeats.
constexpr std::array<StopAttempt, 3> kStopAttempts = {{{kRequestInterval, std::chrono::seconds(1)},
                                                       {2 * kRequestInterval, std::chrono::seconds(30)},
                                                       {4 * kRequestInterval, std::chrono::minutes(5)}}};

std::int64_t get_second_us(const Frame& frame) {
  return std::chrono::microseconds(std::chrono::seconds(frame.second)).count();
}

bool has_same_change_counts(const Configuration& first, const Configuration& second) {
  return std::ranges::equal(first.pmus, second.pmus, [](const PmuConfiguration& left, const PmuConfiguration& right) {
    return left.id == right.id && left.change_count == right.change_count;
  });
}

std::vector<Sample> list_measurements(const PmuConfiguration& pmu, const PmuData& block, const BlockQuality& quality) {
  const double angle_sigma = 2 * std::numbers::pi * pmu.nominal_frequency_hz * quality.time_error_s;
  std::vector<Sample> samples;
  for (std::size_t index = 0; index < pmu.phasors.size(); ++index) {
    const SampleKind kind = pmu.phasors[index].is_current ? SampleKind::kCurrentPhasor : SampleKind::kVoltagePhasor;
    samples.push_back({.key = pmu.phasors[index].name, .angle_sigma = angle_sigma, .kind = kind});
    if (const std::optional<Phasor>& phasor = block.phasors[index]) {
      samples.back().value = phasor->magnitude;
      if (quality.has_angles) samples.back().angle = phasor->angle;
    }
  }
  for (std::size_t index = 0; index < pmu.analogs.size(); ++index) {
    samples.push_back({pmu.analogs[index].name, block.analogs[index]});
  }
  return samples;
}

}  // namespace

Session::Session(const ClientOptions& options, Milliseconds period, SourceStatus& status, CommandSender send_command,
                 MessageHandler on_message, StopBackoff stop_backoff)
    : options_(options),
      period_(period),
      status_(status),
      send_command_(std::move(send_command)),
      on_message_(std::move(on_message)),
      stop_backoff_(stop_backoff) {
  request_configuration();
}

void Session::handle_frame(const Frame& frame) {
  if (frame.stream_id != options_.stream_id) {
    status_.record_error("frames_of_other_streams", fmt::format("stream_id is {}, but a frame has IDCODE {}",
                                                                options_.stream_id, frame.stream_id));
    return;
  }
  try {
    if (frame.type == FrameType::kData) {
      handle_data(frame);
    } else if (std::optional<Configuration> configuration = decoder_.add_frame(frame)) {
      handle_configuration(frame, std::move(*configuration));
    }
  } catch (const InputError& error) {
    status_.record_error("invalid_frames", error.what());
    // An unsolicited stream's configuration cannot be requested, so it stays in use for the frames that fit it.
    if (!options_.address) return;
    has_invalid_frame_ = true;
    is_configuration_valid_ = false;
    request_configuration();
  }
}

std::optional<std::string> Session::handle_tick() {
  request_delay_ -= kTickInterval;
  stop_backoff_.delay -= kTickInterval;
  if (restart_delay_) *restart_delay_ -= kTickInterval;
  silence_ += kTickInterval;
  status_.set_stalled(silence_ > 2 * kTickInterval + get_frame_interval());
  if (options_.address && unanswered_request_count_ * kRequestInterval > options_.timeout + 2 * kRequestInterval) {
    if (std::exchange(is_configuration_valid_, false) && status_.is_delivering()) {
      answers_while_streaming_ = false;
    }
  }
  // Some devices answer only while they are stopped, and some ignore two commands that arrive together. So the stop
  // command is sent between two requests.
  if (!is_configuration_valid_ && request_delay_ > Milliseconds(0)) stop_or_restart_stream();
  if (needs_configuration_) {
    request_configuration();
  } else if (-request_delay_ >= options_.timeout &&
             std::ranges::any_of(pmu_states_, [](const auto& entry) { return entry.second.change_bit; })) {
    // A further change has no edge while the bit is set.
    send_request();
  }
  if (restart_delay_ || silence_ <= options_.timeout + get_frame_interval()) return std::nullopt;
  const auto silence_ms = std::exchange(silence_, {}).count();
  if (is_configuration_valid_) return fmt::format("no data frame for {} ms", silence_ms);
  return fmt::format(
      "no valid CFG-{} for {} ms; set configuration to the type that the device sends, and stream_id ({}) to its "
      "IDCODE",
      options_.configuration_type.value_or(2), silence_ms, options_.stream_id);
}

// A stream to a listen address may have other receivers, so only a device that streams instead of answering is stopped.
// It is started again even if that brings no answer.
void Session::stop_or_restart_stream() {
  const StopAttempt& attempt = kStopAttempts.at(stop_backoff_.attempt_index);
  if (options_.listen_addresses.empty()) {
    send_command_(Command::kStop);
  } else if (restart_delay_) {
    if (*restart_delay_ > Milliseconds(0)) return;
    restart_delay_.reset();
    stop_backoff_ = {std::min(stop_backoff_.attempt_index + 1, kStopAttempts.size() - 1), attempt.retry_delay};
    send_command_(Command::kStart);
  } else if (options_.address && data_time_us_ != 0 && stop_backoff_.delay <= Milliseconds(0) &&
             unanswered_request_count_ * kRequestInterval > options_.timeout / 2) {
    restart_delay_ = attempt.duration;
    send_command_(Command::kStop);
  }
}

Milliseconds Session::get_frame_interval() const {
  if (!configuration_ || configuration_->data_rate == 0) return {};
  const int rate = configuration_->data_rate;
  return rate < 0 ? std::chrono::seconds(-rate) : Milliseconds(std::chrono::seconds(1)) / rate;
}

void Session::request_configuration() {
  needs_configuration_ = true;
  if (request_delay_ > Milliseconds(0)) return;
  ++unanswered_request_count_;
  ++queued_request_count_;
  send_request();
}

void Session::send_request() {
  request_delay_ = kRequestInterval;
  send_command_(options_.configuration_type == 3 ? Command::kSendConfiguration3 : Command::kSendConfiguration2);
}

void Session::handle_configuration(const Frame& frame, Configuration configuration) {
  const int type = frame.type == FrameType::kConfiguration3 ? 3 : 2;
  status_.increment_counter(type == 3 ? kConfiguration3Counter : kConfiguration2Counter);
  if (type != options_.configuration_type.value_or(options_.address ? 2 : type)) {
    if (configuration_ && has_same_change_counts(*configuration_, configuration)) return;
    is_configuration_valid_ = false;
    request_configuration();
    return;
  }
  if (options_.address && queued_request_count_ > 0) {
    --queued_request_count_;
    if (!has_invalid_frame_) silence_ = {};
  }
  configuration_time_us_ = get_second_us(frame);
  apply_configuration(std::move(configuration));
}

void Session::apply_configuration(Configuration configuration) {
  const bool has_changed = configuration_ && configuration_ != configuration;
  std::map<std::uint16_t, PmuState> pmu_states;
  for (const PmuConfiguration& pmu : configuration.pmus) {
    const PmuState& previous = pmu_states_[pmu.id];
    if (const auto& block = previous.withheld_block; block && is_configuration_valid_ && !has_changed) {
      deliver_block(pmu, block->data, block->quality, block->time_ms, block->is_aligned);
    }
    const PmuState state{previous.change_bit, data_time_us_, previous.block_time_us, previous.is_slow};
    const auto [entry, is_new] = pmu_states.emplace(pmu.id, state);
    entry->second.is_ambiguous = !is_new;
  }
  if (has_changed) status_.increment_counter("configuration_changes");
  if (options_.address && is_configuration_valid_ && needs_configuration_) answers_while_streaming_ = true;
  if (!is_configuration_valid_) send_command_(Command::kStart);
  configuration_ = std::move(configuration);
  pmu_states_ = std::move(pmu_states);
  is_configuration_valid_ = true;
  needs_configuration_ = false;
  restart_delay_.reset();
  stop_backoff_ = {};
  unanswered_request_count_ = 0;
}

void Session::handle_data(const Frame& frame) {
  status_.increment_counter(is_configuration_valid_ ? "data_frames" : "frames_without_configuration");
  data_time_us_ = get_second_us(frame);
  if (!is_configuration_valid_) return;
  const std::vector<PmuData> blocks = decode_data(*configuration_, frame.body);
  const std::int64_t time_us = decode_time_us(*configuration_, frame);
  data_time_us_ = time_us;
  has_invalid_frame_ = false;
  queued_request_count_ = unanswered_request_count_;
  silence_ = {};
  status_.set_stalled(false);
  status_.mark_connected();

  const std::int64_t period_us = std::chrono::microseconds(period_).count();
  const std::int64_t snapshot_index = (time_us + period_us / 2) / period_us;
  const bool is_aligned = std::abs(time_us - snapshot_index * period_us) <= kAlignmentToleranceUs;
  const std::int64_t time_ms = is_aligned ? snapshot_index * period_.count() : time_us / 1000;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const PmuConfiguration& pmu = configuration_->pmus[index];
    const PmuData& block = blocks[index];
    const BlockQuality quality = assess_block(block.status, frame.time_quality, options_.quality);
    PmuState& state = pmu_states_.at(pmu.id);
    if (is_aligned) state.withheld_block.reset();
    if (state.is_ambiguous) {
      if (is_aligned) deliver_block(pmu, block, BlockQuality(), time_ms, is_aligned);
    } else if (!track_change_bit(pmu.id, block.status, time_us)) {
      status_.increment_counter("withheld_blocks");
      state.withheld_block = WithheldBlock{block, quality, time_ms, is_aligned};
      if (is_aligned) on_message_({.group = std::to_string(pmu.id), .time_ms = time_ms, .is_withheld = true});
    } else if (is_aligned || block.digital_words != state.digital_words) {
      deliver_block(pmu, block, quality, time_ms, is_aligned);
    }
  }
}

bool Session::track_change_bit(std::uint16_t pmu_id, std::uint16_t status, std::int64_t time_us) {
  PmuState& state = pmu_states_.at(pmu_id);
  const bool change_bit = (status & kConfigurationChange) != 0;
  const auto get_age = [&](std::int64_t other_time_us) {
    return std::chrono::microseconds(std::abs(time_us - other_time_us));
  };
  const Milliseconds age_limit = options_.timeout + get_frame_interval();
  const bool is_verified = std::min(get_age(state.verified_time_us), get_age(configuration_time_us_)) <= age_limit;
  if ((status & kDataError) != 0) {
    // The other bits of a filler block mean nothing, so this only prepares a request for when good blocks resume.
    if ((status & kDataError) == kTestMode && change_bit != state.change_bit) state.has_unconfirmed_edge = true;
    if (!answers_while_streaming_ && state.is_slow && is_verified &&
        get_age(state.block_time_us.value_or(configuration_time_us_)) + age_limit < kChangeBitDuration) {
      state.verified_time_us = time_us;
    }
    return true;
  }
  if (change_bit != state.change_bit || state.has_unconfirmed_edge || !is_verified) {
    state.is_withheld = true;
    request_configuration();
  }
  state.change_bit = change_bit;
  state.verified_time_us = time_us;
  state.is_slow = !state.block_time_us || get_age(*state.block_time_us) > age_limit;
  state.block_time_us = time_us;
  return !state.is_withheld;
}

void Session::deliver_block(const PmuConfiguration& pmu, const PmuData& block, const BlockQuality& quality,
                            std::int64_t time_ms, bool is_aligned) {
  if (!quality.problem.empty()) {
    status_.record_error(quality.problem,
                         fmt::format("{}: PMU {} has STAT {:#06x}", quality.problem, pmu.id, block.status));
  }
  Message message{.group = std::to_string(pmu.id), .time_ms = time_ms, .is_unsynchronized = quality.is_unsynchronized};
  if (is_aligned) message.samples = list_measurements(pmu, block, quality);
  for (std::size_t bit = 0; bit < pmu.digitals.size(); ++bit) {
    const std::uint16_t word = block.digital_words[bit / kBitsPerDigitalWord];
    Sample& sample = message.samples.emplace_back(Sample{.key = pmu.digitals[bit].name, .kind = SampleKind::kBoolean});
    if (pmu.digitals[bit].is_valid || options_.quality.ignores_digital_masks) {
      sample.value = word >> bit % kBitsPerDigitalWord & 1;
    } else {
      sample.error = "DIGUNIT marks the bit as invalid; set ignore_digital_masks if the device does not fill its masks";
    }
  }
  std::erase_if(message.samples, [](const Sample& sample) { return sample.key.empty(); });
  PmuState& state = pmu_states_.at(pmu.id);
  // Delivering a dropped block's channels as invalid spares its stream the wait for them.
  for (Sample& sample : message.samples) {
    if (!quality.has_values) sample.value.reset();
    if (state.is_ambiguous) sample.error = "the address is ambiguous, because several PMUs of the stream have this ID";
  }
  state.digital_words = block.digital_words;
  on_message_(message);
}

}  // namespace gridse::telemetry::c37118
