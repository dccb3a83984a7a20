#include "cluster/readings/coded_readings.h"

#include <utility>

#include "common/bit_stream.h"
#include "common/versioned_message.h"

namespace gridse::protocol {
namespace {

// A value's notation is its digit count, which indexes this array, or one of the next two constants.
constexpr std::array kPowersOfTen = {1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};
constexpr std::uint8_t kBinary = kPowersOfTen.size();
constexpr std::uint8_t kAbsent = kBinary + 1;
constexpr int kNotationWidth = 4;
constexpr int kEnumeratorWidth = 2;
constexpr double kLowVoltageLimit = 1e3;
constexpr std::size_t kLowVoltageClass = static_cast<std::size_t>(grid::SensorKind::kGlobalCurrent) + 1;
constexpr std::size_t kExpectedReadingBytes = 8;
constexpr grid::Reading kEmptyReading;

// Its fields are packed as in the stream, so that two forms are compared in a register.
class Form {
 public:
  static constexpr int kWidth = (2 * kNotationWidth) + (2 * kEnumeratorWidth) + 1;
  // With this in place of the origin, the form continues with that of the reading and those of its two values.
  static constexpr grid::Origin kMixedOrigin{3};
  static constexpr int kMixedOriginCount = 3;

  explicit Form(std::uint64_t bits) : bits_(bits) {}
  // `has_equal_variances`: the prediction of variance[1] is variance[0] instead of infinity. The bits of `qualifier`
  // are 0 in format 2 of FeederInputs.
  Form(unsigned first_notation, unsigned second_notation, grid::Origin origin, grid::Qualifier qualifier,
       bool has_equal_variances)
      : bits_(first_notation | (second_notation << kNotationWidth) | (static_cast<unsigned>(origin) << kOriginShift) |
              (static_cast<unsigned>(qualifier) << kQualifierShift) |
              (static_cast<unsigned>(has_equal_variances) << (kWidth - 1))) {}

  bool operator==(const Form&) const = default;

  void add_mixed_origins(const grid::Reading& reading) {
    bits_ |= static_cast<std::uint64_t>(kMixedOrigin) << kOriginShift;
    for (int shift = kWidth;
         const grid::Origin origin : {reading.origin, reading.get_origin(0), reading.get_origin(1)}) {
      bits_ |= static_cast<std::uint64_t>(origin) << std::exchange(shift, shift + kEnumeratorWidth);
    }
  }

  [[nodiscard]] grid::Origin get_mixed_origin(int index) const {
    return grid::Origin{get_field(kWidth + (index * kEnumeratorWidth), kEnumeratorWidth)};
  }
  [[nodiscard]] int get_width() const {
    return kWidth + (get_origin() == kMixedOrigin ? kMixedOriginCount * kEnumeratorWidth : 0);
  }
  [[nodiscard]] std::uint64_t get_bits() const { return bits_; }
  [[nodiscard]] std::uint8_t get_notation(std::size_t part) const {
    return get_field(part * kNotationWidth, kNotationWidth);
  }
  [[nodiscard]] grid::Origin get_origin() const { return grid::Origin{get_field(kOriginShift, kEnumeratorWidth)}; }
  [[nodiscard]] grid::Qualifier get_qualifier() const {
    return grid::Qualifier{get_field(kQualifierShift, kEnumeratorWidth)};
  }
  [[nodiscard]] double predict_second_variance(double first_variance) const {
    return get_field(kWidth - 1, 1) != 0 ? first_variance : kEmptyReading.variance[1];
  }

 private:
  static constexpr int kOriginShift = 2 * kNotationWidth;
  static constexpr int kQualifierShift = kOriginShift + kEnumeratorWidth;

  [[nodiscard]] std::uint8_t get_field(std::size_t shift, int width) const {
    return (bits_ >> shift) & ((1U << width) - 1);
  }

  std::uint64_t bits_;
};

bool have_equal_bits(double left, double right) {
  return std::bit_cast<std::uint64_t>(left) == std::bit_cast<std::uint64_t>(right);
}

// The previous reading of one class.
struct ClassState {
  Form form{kAbsent, kAbsent, grid::Origin::kMeasured, grid::Qualifier::kNone, true};
  double default_variance = 0;
  double variance = 0;
  std::array<std::int64_t, 2> predicted_integers{};
  std::array<IntegerContext, 2> contexts{IntegerContext(9), IntegerContext(9)};
};

// The state that the encoder and the decoder share.
struct SliceState {
  // Also makes ClassState::variance the prediction for this sensor.
  ClassState& select_class(const ReadingModel& model) {
    ClassState& state =
        classes[model.base < kLowVoltageLimit ? kLowVoltageClass : static_cast<std::size_t>(model.kind)];
    if (std::exchange(state.default_variance, model.default_variance) != model.default_variance) {
      state.variance = model.default_variance;
    }
    return state;
  }

  std::array<ClassState, kLowVoltageClass + 1> classes;
  std::int64_t next_index = 0;
  IntegerContext index_context{1};
};

bool is_voltage(const ReadingModel& model) { return model.kind == grid::SensorKind::kVoltage; }

double get_base(const ReadingModel& model, std::size_t part) { return part == 1 && is_voltage(model) ? 1 : model.base; }

double convert_integer(std::int64_t integer, std::uint8_t digit_count, double base) {
  return static_cast<double>(integer) / kPowersOfTen[digit_count] / base;
}

bool find_integer(double value, std::uint8_t digit_count, double base, std::int64_t& integer) {
  const double scaled = value * base * kPowersOfTen[digit_count];
  integer = std::abs(scaled) < kCodedIntegerLimit ? static_cast<std::int64_t>(scaled + std::copysign(0.5, scaled)) : 0;
  return have_equal_bits(convert_integer(integer, digit_count, base), value);
}

// Prefers `previous_notation`, because a change is an exception.
std::uint8_t find_notation(double value, double base, std::uint8_t previous_notation, std::int64_t& integer) {
  if (have_equal_bits(value, kEmptyReading.value[0])) {
    return kAbsent;
  }
  if (previous_notation < kBinary && find_integer(value, previous_notation, base, integer)) {
    return previous_notation;
  }
  if (!find_integer(value, kBinary - 1, base, integer)) {
    return kBinary;
  }
  std::uint8_t digit_count = 0;
  while (!find_integer(value, digit_count, base, integer)) {
    ++digit_count;
  }
  return digit_count;
}

bool write_flag(bool is_set, BitWriter& writer) {
  writer.write_bits(is_set ? 1 : 0, 1);
  return is_set;
}

bool read_flag(BitReader& reader) { return reader.read_bits(1) != 0; }

Form read_form(BitReader& reader) {
  Form form(reader.read_bits(Form::kWidth));
  check_stored_index("notation", std::max(form.get_notation(0), form.get_notation(1)), kAbsent + 1);
  if (form.get_origin() == Form::kMixedOrigin) {
    form = Form(form.get_bits() | (std::uint64_t{reader.read_bits(form.get_width() - Form::kWidth)} << Form::kWidth));
    for (int index = 0; index < Form::kMixedOriginCount; ++index) {
      check_stored_index("origin", static_cast<std::size_t>(form.get_mixed_origin(index)), grid::kOriginNames.size());
    }
  }
  return form;
}

void write_reading(Index index, const grid::Reading& reading, const ReadingModel& model, SliceState& slice,
                   BitWriter& writer) {
  ClassState& state = slice.select_class(model);
  const std::array<double, 2>& values = reading.value;
  const std::array<double, 2>& variances = reading.variance;
  std::array<std::int64_t, 2> integers{};
  Form form(find_notation(values[0], get_base(model, 0), state.form.get_notation(0), integers[0]),
            find_notation(values[1], get_base(model, 1), state.form.get_notation(1), integers[1]), reading.origin,
            reading.qualifier, have_equal_bits(variances[0], variances[1]));
  if (reading.has_mixed_origins()) form.add_mixed_origins(reading);
  const std::int64_t skipped_count = index - std::exchange(slice.next_index, std::int64_t{index} + 1);
  const bool has_form = std::exchange(state.form, form) != form;
  const std::array has_variances = {!have_equal_bits(std::exchange(state.variance, variances[0]), variances[0]),
                                    !have_equal_bits(form.predict_second_variance(variances[0]), variances[1])};
  if (write_flag(skipped_count != 0 || has_form || has_variances[0] || has_variances[1], writer)) {
    writer.write_integer(skipped_count, slice.index_context);
    if (write_flag(has_form, writer)) writer.write_bits(form.get_bits(), form.get_width());
    if (write_flag(has_variances[0], writer)) writer.write_double(variances[0]);
    if (write_flag(has_variances[1], writer)) writer.write_double(variances[1]);
  }
#pragma GCC unroll 2
  for (std::size_t part = 0; part < 2; ++part) {
    if (form.get_notation(part) < kBinary) {
      writer.write_integer(integers[part] - state.predicted_integers[part], state.contexts[part]);
      state.predicted_integers[part] = is_voltage(model) ? integers[part] : 0;
    } else if (form.get_notation(part) == kBinary) {
      writer.write_double(values[part]);
    }
  }
}

void read_reading(bool has_exception, const ReadingModel& model, ClassState& state, BitReader& reader,
                  grid::Reading& reading) {
  if (has_exception && read_flag(reader)) state.form = read_form(reader);
  if (has_exception && read_flag(reader)) state.variance = reader.read_double();
  reading.origin = state.form.get_origin();
  if (reading.origin == Form::kMixedOrigin) {
    reading.origin = state.form.get_mixed_origin(0);
    reading.set_origins(state.form.get_mixed_origin(1), state.form.get_mixed_origin(2));
  }
  reading.qualifier = state.form.get_qualifier();
  reading.variance = {state.variance, has_exception && read_flag(reader)
                                          ? reader.read_double()
                                          : state.form.predict_second_variance(state.variance)};
#pragma GCC unroll 2
  for (std::size_t part = 0; part < 2; ++part) {
    if (const std::uint8_t notation = state.form.get_notation(part); notation < kBinary) {
      // The sum is unsigned because it can overflow for malformed bytes.
      const auto integer = static_cast<std::int64_t>(static_cast<std::uint64_t>(state.predicted_integers[part]) +
                                                     reader.read_integer(state.contexts[part]));
      state.predicted_integers[part] = is_voltage(model) ? integer : 0;
      reading.value[part] = convert_integer(integer, notation, get_base(model, part));
    } else {
      reading.value[part] = notation == kBinary ? reader.read_double() : kEmptyReading.value[part];
    }
  }
}

}  // namespace

[[gnu::flatten]] std::string encode_readings(std::span<const IndexedReading> readings) {
  BitWriter writer(readings.size() * kExpectedReadingBytes);
  SliceState slice;
  for (const auto& [index, reading, model] : readings) {
    write_reading(index, *reading, *model, slice, writer);
  }
  return std::move(writer).take_bytes();
}

[[gnu::flatten]] void decode_readings(std::string_view bytes, std::size_t reading_count,
                                      std::span<const ReadingModel> models, std::span<grid::Reading> readings) {
  BitReader reader(bytes);
  for (SliceState slice; reading_count > 0; --reading_count) {
    const bool has_exception = read_flag(reader);
    slice.next_index += has_exception ? reader.read_integer(slice.index_context) : 0;
    const auto index = static_cast<std::size_t>(slice.next_index++);
    if (index >= readings.size()) {
      throw InputError("coded readings: index {} of {} is out of range", index, readings.size());
    }
    read_reading(has_exception, models[index], slice.select_class(models[index]), reader, readings[index]);
  }
}

}  // namespace gridse::protocol
