#include "aggregates/rows.h"

#include <boost/endian/buffers.hpp>
#include <map>

#include "cluster/record_codec.h"
#include "cluster/stable_hash.h"
#include "records/aggregates.pb.h"

namespace gridse::aggregates {
namespace {

using protocol::AggregateBucket;

// Only the loading of a branch with a tiny rating is larger. The sum of 2^19 such samples fits 63 bits.
constexpr double kMaxValue = 0x1p20;
constexpr int kRunFieldCount = 4;

auto get_key(const Row& row) { return std::tie(row.element_id, row.channel, row.start_time_ms); }

void encode_series(std::span<const Row> rows, const std::vector<std::int64_t>& times, AggregateBucket::Series& series) {
  series.set_element_id(rows.front().element_id);
  series.set_channel(static_cast<std::uint32_t>(rows.front().channel));
  auto next_time = times.begin();
  Statistics previous;
  for (const Row& row : rows) {
    const Statistics& values = row.statistics;
    const auto time = std::lower_bound(next_time, times.end(), row.start_time_ms);
    if (time != next_time || values.sample_count != previous.sample_count ||
        values.suspect_count != previous.suspect_count) {
      for (const std::uint32_t field :
           {static_cast<std::uint32_t>(time - next_time), 0U, values.sample_count, values.suspect_count}) {
        series.add_runs(field);
      }
    }
    ++series.mutable_runs()->at(series.runs_size() - kRunFieldCount + 1);
    series.add_maximum_deltas(values.maximum - previous.maximum);
    if (row.channel != Channel::kLoading) {
      series.add_ranges(values.maximum - values.minimum);
      series.add_deficits((values.maximum * values.sample_count) - values.sum);
    }
    next_time = time + 1;
    previous = values;
  }
}

// The next start and the number of samples bound an interval from before a change of the length under release 0.4.0.
std::int64_t find_duration(const AggregateBucket& bucket, int time_index, const RowFilter& filter,
                           std::int64_t sample_count) {
  if (time_index < bucket.durations_ms_size() && bucket.durations_ms(time_index) > 0) {
    return bucket.durations_ms(time_index);
  }
  std::int64_t duration_ms = filter.legacy_interval_ms;
  if (time_index + 1 < bucket.start_times_ms_size()) {
    duration_ms = std::min(duration_ms, bucket.start_times_ms(time_index + 1) - bucket.start_times_ms(time_index));
  }
  return (sample_count - 1) * filter.period_ms < duration_ms ? duration_ms : sample_count * filter.period_ms;
}

void decode_series(const AggregateBucket& bucket, const AggregateBucket::Series& series, const RowFilter& filter,
                   std::vector<Row>& rows) {
  Row row{series.element_id(), static_cast<Channel>(series.channel())};
  if (!filter.matches_series(row.element_id, row.channel)) return;
  Statistics& values = row.statistics;
  std::size_t time_index = 0;
  int index = 0;
  for (int run = 0; run + kRunFieldCount <= series.runs_size(); run += kRunFieldCount) {
    time_index += series.runs(run);
    values.sample_count = series.runs(run + 2);
    values.suspect_count = series.runs(run + 3);
    for (std::uint32_t count = 0; count < series.runs(run + 1); ++count, ++index, ++time_index) {
      check_stored_index("start_times_ms", time_index, bucket.start_times_ms_size());
      check_stored_index("maximum_deltas", index, series.maximum_deltas_size());
      row.start_time_ms = bucket.start_times_ms(static_cast<int>(time_index));
      row.duration_ms =
          static_cast<std::uint32_t>(find_duration(bucket, static_cast<int>(time_index), filter, values.sample_count));
      values.maximum += series.maximum_deltas(index);
      if (row.channel != Channel::kLoading) {
        check_stored_index("ranges", index, std::min(series.ranges_size(), series.deficits_size()));
        values.minimum = values.maximum - static_cast<std::int64_t>(series.ranges(index));
        values.sum = (values.maximum * values.sample_count) - static_cast<std::int64_t>(series.deficits(index));
      }
      if (row.start_time_ms >= filter.first_start_ms && row.start_time_ms <= filter.last_start_ms) rows.push_back(row);
    }
  }
}

}  // namespace

Statistics Statistics::from_sample(double value, bool is_suspect) {
  const std::int64_t units = std::llround(std::min(value, kMaxValue) / kResolution);
  return {.sample_count = 1, .suspect_count = is_suspect ? 1U : 0U, .maximum = units, .minimum = units, .sum = units};
}

void Statistics::merge(const Statistics& other) {
  maximum = sample_count == 0 ? other.maximum : std::max(maximum, other.maximum);
  minimum = sample_count == 0 ? other.minimum : std::min(minimum, other.minimum);
  sample_count += other.sample_count;
  suspect_count += other.suspect_count;
  sum += other.sum;
}

Index get_bucket(Id element_id, Index bucket_count) {
  const boost::endian::little_int32_buf_t bytes(element_id);
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), sizeof(bytes));
  return (protocol::hash_bytes(text, 0) >> 32U) % bucket_count;
}

void normalize_rows(std::vector<Row>& rows) {
  std::ranges::sort(rows, {}, get_key);
  std::size_t count = 0;
  for (const Row& row : rows) {
    if (count > 0 && get_key(rows[count - 1]) == get_key(row)) {
      rows[count - 1].statistics.merge(row.statistics);
      rows[count - 1].duration_ms = std::max(rows[count - 1].duration_ms, row.duration_ms);
    } else {
      rows[count++] = row;
    }
  }
  rows.resize(count);
}

std::string encode_bucket(const std::vector<Row>& rows) {
  std::map<std::int64_t, std::uint32_t> durations;
  for (const Row& row : rows) {
    std::uint32_t& duration_ms = durations[row.start_time_ms];
    duration_ms = std::max(duration_ms, row.duration_ms);
  }
  AggregateBucket bucket;
  for (const auto& [start_time_ms, duration_ms] : durations) {
    bucket.add_start_times_ms(start_time_ms);
    bucket.add_durations_ms(duration_ms);
  }
  const std::vector<std::int64_t> times(bucket.start_times_ms().begin(), bucket.start_times_ms().end());
  for (auto first = rows.begin(), end = first; first != rows.end(); first = end) {
    while (end != rows.end() && end->element_id == first->element_id && end->channel == first->channel) ++end;
    encode_series({first, end}, times, *bucket.add_series());
  }
  return protocol::encode_record(std::move(bucket));
}

void decode_bucket(std::string_view content, const RowFilter& filter, std::vector<Row>& rows) {
  const auto bucket = protocol::decode_record<AggregateBucket>(content);
  for (const AggregateBucket::Series& series : bucket.series()) decode_series(bucket, series, filter, rows);
}

}  // namespace gridse::aggregates
