#include <gtest/gtest.h>

#include "cluster/record_codec.h"
#include "common/input_error.h"

namespace gridse::protocol {
namespace {

TEST(RecordFormatTest, EarlierReleasesRefuseACommitRecordWithPublicationGaps) {
  constexpr std::uint32_t kFormatVersionOfEarlierReleases = 1;
  CommitRecord record;
  record.add_publication_gaps()->set_duration_ms(1);
  EXPECT_THROW(parse_versioned_message<CommitRecord>(encode_record(record), kFormatVersionOfEarlierReleases),
               InputError);
  EXPECT_EQ(decode_record<CommitRecord>(encode_record(record)).publication_gaps_size(), 1);
}

}  // namespace
}  // namespace gridse::protocol
