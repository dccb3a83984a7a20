#include "results/coded_tables.h"

#include <utility>

#include "common/bit_stream.h"
#include "estimation/report/rounding.h"

namespace gridse::results {
namespace {

using estimation::BranchError;
using estimation::BusEstimate;
using estimation::kDroppedSigmaBitCount;

constexpr int kEnumeratorWidth = 8;
constexpr std::size_t kExpectedRowBytes = 8;

struct Numbers {
  double sigma = 0;
  std::array<double, 2> values{};
};

std::uint64_t get_bits(double number) { return std::bit_cast<std::uint64_t>(number); }

// Truncates. Returns 0 if the quotient is not finite or too large.
std::int64_t count_steps(double value, double inverse_step) {
  const double count = value * inverse_step;
  return std::abs(count) < kCodedIntegerLimit ? static_cast<std::int64_t>(count) : 0;
}

// Writes or reads the numbers of one table's rows.
template <double (*GetStep)(double), bool PredictsValues>
class NumberCodec {
 public:
  // Returns false if `numbers` is not rounded.
  bool write_numbers(const Numbers& numbers, BitWriter& writer) {
    const bool has_numbers = (get_bits(numbers.sigma) | get_bits(numbers.values[0]) | get_bits(numbers.values[1])) != 0;
    writer.write_bits(has_numbers ? 1 : 0, 1);
    if (!has_numbers) {
      return true;
    }
    const std::uint64_t previous_bits = std::exchange(sigma_bits_, get_bits(numbers.sigma) >> kDroppedSigmaBitCount);
    writer.write_integer(static_cast<std::int64_t>(sigma_bits_ - previous_bits), sigma_context_);
    bool is_rounded = sigma_bits_ << kDroppedSigmaBitCount == get_bits(numbers.sigma);
    const double step = GetStep(numbers.sigma);
    for (std::size_t part = 0; part < 2; ++part) {
      const std::int64_t count = count_steps(numbers.values[part], 1 / step);
      is_rounded &= get_bits(static_cast<double>(count) * step) == get_bits(numbers.values[part]);
      writer.write_integer(count - predict_count(part, step), value_contexts_[part]);
    }
    previous_values_ = numbers.values;
    return is_rounded && std::isfinite(step);
  }

  Numbers read_numbers(BitReader& reader) {
    if (reader.read_bits(1) == 0) {
      return {};
    }
    sigma_bits_ += reader.read_integer(sigma_context_);
    Numbers numbers{std::bit_cast<double>(sigma_bits_ << kDroppedSigmaBitCount)};
    const double step = GetStep(numbers.sigma);
    for (std::size_t part = 0; part < 2; ++part) {
      const std::int64_t count = predict_count(part, step) + reader.read_integer(value_contexts_[part]);
      numbers.values[part] = static_cast<double>(count) * step;
    }
    previous_values_ = numbers.values;
    return numbers;
  }

 private:
  [[nodiscard]] std::int64_t predict_count(std::size_t part, double step) const {
    return PredictsValues ? count_steps(previous_values_[part], 1 / step) : 0;
  }

  std::uint64_t sigma_bits_ = get_bits(0x1p-12) >> kDroppedSigmaBitCount;
  std::array<double, 2> previous_values_{1, 0};
  IntegerContext sigma_context_{6};
  std::array<IntegerContext, 2> value_contexts_{IntegerContext(PredictsValues ? 14 : 8),
                                                IntegerContext(PredictsValues ? 14 : 8)};
};

using BusCodec = NumberCodec<estimation::get_voltage_step, true>;
using BranchCodec = NumberCodec<estimation::get_current_step, false>;

BitWriter start_table(std::size_t row_count) {
  BitWriter writer(row_count * kExpectedRowBytes);
  IntegerContext context;
  writer.write_integer(static_cast<std::int64_t>(row_count), context);
  return writer;
}

std::size_t read_row_count(BitReader& reader) {
  IntegerContext context;
  const auto row_count = static_cast<std::size_t>(reader.read_integer(context));
  if (row_count > reader.count_remaining_bits()) {
    throw InputError("a coded table has {} rows, but only {} bits", row_count, reader.count_remaining_bits());
  }
  return row_count;
}

}  // namespace

[[gnu::flatten]] std::optional<std::string> encode_table(std::span<const BusEstimate> buses) {
  BitWriter writer = start_table(buses.size());
  BusCodec codec;
  for (BusEstimate previous{estimation::BusStatus::kEstimated}; const BusEstimate& bus : buses) {
    const bool has_new_status = bus.status != previous.status || bus.reason != previous.reason;
    writer.write_bits(has_new_status ? 1 : 0, 1);
    if (has_new_status) {
      writer.write_bits(static_cast<std::uint64_t>(bus.status), kEnumeratorWidth);
      writer.write_bits(static_cast<std::uint64_t>(bus.reason), kEnumeratorWidth);
    }
    if (!codec.write_numbers({bus.u_sigma_pu, {bus.u_pu, bus.u_angle}}, writer)) {
      return std::nullopt;
    }
    previous = bus;
  }
  return std::move(writer).take_bytes();
}

[[gnu::flatten]] std::optional<std::string> encode_table(std::span<const BranchError> branches) {
  BitWriter writer = start_table(branches.size());
  BranchCodec codec;
  for (const auto& [correction, sigma] : branches) {
    if (!codec.write_numbers({sigma, {correction.real(), correction.imag()}}, writer)) {
      return std::nullopt;
    }
  }
  return std::move(writer).take_bytes();
}

[[gnu::flatten]] std::vector<BusEstimate> decode_bus_table(std::string_view bytes) {
  BitReader reader(bytes);
  std::vector<BusEstimate> buses(read_row_count(reader));
  BusCodec codec;
  for (BusEstimate previous{estimation::BusStatus::kEstimated}; BusEstimate & bus : buses) {
    if (reader.read_bits(1) != 0) {
      previous.status = static_cast<estimation::BusStatus>(reader.read_bits(kEnumeratorWidth));
      previous.reason = static_cast<estimation::StatusReason>(reader.read_bits(kEnumeratorWidth));
    }
    const auto [sigma, values] = codec.read_numbers(reader);
    bus = {previous.status, previous.reason, values[0], values[1], sigma};
  }
  return buses;
}

[[gnu::flatten]] std::vector<BranchError> decode_branch_table(std::string_view bytes) {
  BitReader reader(bytes);
  std::vector<BranchError> branches(read_row_count(reader));
  BranchCodec codec;
  for (BranchError& branch : branches) {
    const auto [sigma, values] = codec.read_numbers(reader);
    branch = {std::complex<float>(Complex(values[0], values[1])), static_cast<float>(sigma)};
  }
  return branches;
}

}  // namespace gridse::results
