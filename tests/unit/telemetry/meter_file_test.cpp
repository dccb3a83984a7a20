#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/input_error.h"
#include "telemetry/meters/profile_update.h"
#include "unit/telemetry/sample_model.h"

namespace gridse::telemetry {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::int64_t kUploadTimeMs = 1'800'000'000'000;  // Friday 2027-01-15 08:00 UTC
constexpr std::int64_t kTestHourMs = 3'600'000;

class LoadProfileTest : public testing::Test {
 protected:
  LoadProfileTest() { network_.names[13] = "School; east"; }

  // Returns the number of new blobs.
  std::size_t upload_file(const std::string& csv, std::optional<std::string> time_zone = "Europe/Oslo") {
    std::vector<std::string> days;
    for (const protocol::BlobReference& day : profiles_.days()) days.push_back(blobs_.at(day.digest()));
    const ProfileUpdate update =
        update_load_profiles(csv, network_, {std::move(time_zone), 15, kUploadTimeMs}, profiles_, days);
    for (const protocol::Blob& blob : update.blobs) blobs_[blob.reference().digest()] = blob.content();
    profiles_ = update.profiles;
    return update.blobs.size();
  }
  std::size_t upload_rows(const std::string& rows) { return upload_file("load,start,kwh,kvarh,minutes\n" + rows); }

  std::optional<calibration::LoadEntry> find_prior(int hours_after_upload) {
    const protocol::BlobReference& priors =
        select_load_priors(profiles_, kUploadTimeMs + (hours_after_upload * kTestHourMs));
    const auto loads = protocol::decode_load_priors(blobs_.at(priors.digest())).front().calibration.loads;
    return loads.empty() ? std::nullopt : std::optional(loads.front());
  }
  double get_power_kw(int hours_after_upload) {
    return std::round(find_prior(hours_after_upload).value().p / 100) / 10;
  }

  grid::Network network_ = make_sample_network().network;
  protocol::LoadProfiles profiles_;
  std::map<std::string, std::string> blobs_;
};

TEST_F(LoadProfileTest, PriorIsTheMeanPowerOfItsLocalHourAndKindOfDay) {
  upload_rows(
      "13,2027-01-11 09:00,1,0.5\n13.0,2027-01-11T08:15Z,2,0.5,15.0\nid:13,2027-01-12 09:00,10,,60\n"
      "13,2027-01-09 09:30,0.25\n13,2027-01-09 10:00,\n13,2027-01-11 23:45,-1");
  EXPECT_EQ(get_power_kw(0), 8);  // the mean of Monday's 6 kW and Tuesday's 10 kW
  EXPECT_EQ(find_prior(0)->q, 2000);
  EXPECT_EQ(find_prior(1), std::nullopt);
  EXPECT_EQ(get_power_kw(14), -4);
  EXPECT_FALSE(find_prior(14)->has_q);
  EXPECT_EQ(get_power_kw(24), 1);
  // A Sunday takes Saturday's power, and a working day's only if there is no other.
  EXPECT_EQ(get_power_kw(48), 1);
  EXPECT_EQ(get_power_kw(48 + 14), -4);
  EXPECT_GT(find_prior(48 + 14)->sigma, find_prior(14)->sigma);
  // In summer, 09:00 is an hour earlier.
  EXPECT_EQ(get_power_kw((26 * 7 * 24) - 1), 8);
}

TEST_F(LoadProfileTest, PriorOfAnIdleWeekCoversTheSpecifiedPower) {
  constexpr double kSpecifiedPowerW = 600e3;
  network_.sym_loads[0].p_specified = kSpecifiedPowerW;
  for (const double energy_kwh : {0.0, 30.0}) {
    upload_rows(fmt::format("13,2027-01-11 09:00,{},,60", energy_kwh));
    const calibration::LoadEntry prior = find_prior(0).value();
    EXPECT_NEAR(prior.p, 1e3 * energy_kwh, 100);
    EXPECT_GT(prior.p + (4 * prior.sigma), kSpecifiedPowerW);
  }
  // A load that has run in another hour is known to be idle in this one.
  upload_rows("13,2027-01-11 09:00,0,,60\n13,2027-01-11 12:00,500,,60");
  EXPECT_LT(find_prior(0).value().sigma, 0.1 * kSpecifiedPowerW);
}

TEST_F(LoadProfileTest, LoadThatRanOnFewDaysIsIdle) {
  constexpr double kSpecifiedPowerW = 600e3;
  network_.sym_loads[0].p_specified = kSpecifiedPowerW;
  const auto upload_days = [&](int running_day_count) {
    for (int day = 0; day < 5; ++day) {
      upload_rows(fmt::format("13,2027-01-{0} 03:00,{1},,60\n13,2027-01-{0} 09:00,0,,60", 11 + day,
                              day < running_day_count ? 500 : 0));
    }
    return find_prior(0).value().sigma;
  };
  EXPECT_GT(4 * upload_days(1), kSpecifiedPowerW);
  EXPECT_LT(upload_days(4), 0.1 * kSpecifiedPowerW);
}

TEST_F(LoadProfileTest, IdleLoadWithoutAnyScaleGetsNoPrior) {
  upload_rows("13,2027-01-11 09:00,0");
  EXPECT_EQ(find_prior(0), std::nullopt);
}

TEST_F(LoadProfileTest, UploadsMergeInAnyOrderAndARepetitionStoresNothing) {
  upload_rows("13,2027-01-11 09:00,1");
  upload_rows("13,2027-01-12 09:00,2");
  EXPECT_EQ(upload_rows("13,2027-01-12 09:00,2"), 1);
  upload_rows("13,2027-01-04 09:00,100");  // an earlier Monday
  EXPECT_EQ(get_power_kw(0), 6);
  upload_file("load,start,kwh\n13,2027-01-12 09:00,3", std::nullopt);  // a correction
  EXPECT_EQ(get_power_kw(0), 8);
}

TEST_F(LoadProfileTest, PartsOfAnHourMergeInAnyOrder) {
  const std::string first = "13,2027-01-11 09:00,1,1\n13,2027-01-11 09:15,2";
  const std::string second = "13,2027-01-11 09:30,3,,10\n13,2027-01-11 09:40,4,1,40";
  upload_rows(first + "\n" + second);
  const std::string expected = profiles_.SerializeAsString();
  EXPECT_EQ(get_power_kw(0), 8);
  EXPECT_EQ(get_power_kw(1), 6);
  for (const auto& files : {std::vector{first, second, first}, std::vector{second, first}}) {
    profiles_.Clear();
    for (const std::string& rows : files) upload_rows(rows);
    EXPECT_EQ(profiles_.SerializeAsString(), expected);
  }
}

TEST_F(LoadProfileTest, CorrectionReplacesOnlyItsMinutesAndANewerDateTheHour) {
  upload_rows("13,2027-01-04 09:00,1\n13,2027-01-04 09:15,100\n13,2027-01-04 09:30,1,,30");
  upload_rows("13,2027-01-04 09:15,2");
  EXPECT_EQ(get_power_kw(0), 4);
  upload_rows("13,2027-01-04 09:00,8,,60");
  upload_rows("13,2027-01-04 09:45,0");
  EXPECT_EQ(get_power_kw(0), 6);
  upload_rows("13,2027-01-11 09:30,0.5");
  EXPECT_EQ(get_power_kw(0), 2);
}

TEST_F(LoadProfileTest, HourOfAnEarlierReleaseIsOneInterval) {
  upload_rows("13,2027-01-11 09:00,1,,30\n13,2027-01-11 09:30,7,,30");
  profiles_.mutable_days()->DeleteSubrange(protocol::kDaysPerWeek, protocol::kDaysPerWeek);
  upload_rows("13,2027-01-11 09:45,0");
  EXPECT_EQ(get_power_kw(0), 6);
}

TEST_F(LoadProfileTest, RoundsAStartToTheNearestMinute) {
  upload_rows("13,2027-01-11 09:00:01,1,,60\n13,2027-01-11 09:59:59,2,,60");
  EXPECT_EQ(get_power_kw(0), 1);
  EXPECT_EQ(get_power_kw(1), 2);
}

TEST_F(LoadProfileTest, AcceptsUnalignedIntervalsThroughTheHourThatDaylightSavingSkips) {
  EXPECT_NO_THROW(upload_rows("13,2026-03-29 01:30,1,,60\n13,2026-03-29 02:30,2,,60\n13,2026-03-29 03:30,3,,60"));
}

TEST_F(LoadProfileTest, RefusesWattHoursWithoutRatedBranches) {
  network_.sym_loads[0].node = 2;
  network_.sym_loads[0].p_specified = 1e5;
  // Expected failure: K541 of docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(upload_rows("13,2027-01-11 09:00,25000"), InputError), "throws nothing");
}

TEST_F(LoadProfileTest, SkipsMissingReadingsAndUnchangedRepetitions) {
  std::string rows = "13,2027-01-11 09:00,1,NaN\n13,2027-01-11 09:15,2\n13,2027-01-11 09:00,1";
  for (const char* word : {"NaN", "null", "NA", "n/a", "#N/A", "-", "None"}) {
    rows += fmt::format("\n13,2027-01-11 09:30,{}", word);
  }
  upload_rows(rows);
  EXPECT_EQ(get_power_kw(0), 6);
}

TEST_F(LoadProfileTest, DayAboveTwelveDecidesTheOrderOfDayAndMonth) {
  upload_rows("13,11/01/2027 09:00,1\n13,13/01/2027 10:00,2");
  EXPECT_EQ(get_power_kw(0), 4);
  upload_rows("13,1/11/2027 9:00 AM,2\n13,1/13/2027 1:00:00 PM,3");
  EXPECT_EQ(get_power_kw(0), 8);
  EXPECT_EQ(get_power_kw(4), 12);
  EXPECT_THAT([&] { upload_rows("13,13/01/2027 09:00,1\n13,01/14/2027 09:00,1"); },
              ThrowsMessage<InputError>(HasSubstr("whether the day or the month")));
}

TEST_F(LoadProfileTest, RefusesAPowerFarBeyondTheSupplyAndTheSpecifiedOne) {
  const std::string rows = "13,2027-01-11 09:15,2000";
  EXPECT_THAT([&] { upload_rows(rows); },
              ThrowsMessage<InputError>(HasSubstr("2027-01-11 09:15 has 8000 kW, but the branches to its node are "
                                                  "rated 400 kVA")));
  network_.sym_loads[0].p_specified = 1e6;
  upload_rows(rows);
  EXPECT_NEAR(get_power_kw(0), 8000, 20);
}

TEST_F(LoadProfileTest, ReadsASpreadsheetAndTheHourThatDaylightSavingRepeats) {
  upload_file(
      "\uFEFFMeter export\r\n\r\nStart;Load;kWh;Note\r\n2026-10-25 02:00;\"School; east\";1,125\r\n;;\r\n"
      "2026-10-25 02:00;13;0,375\r\n");
  EXPECT_EQ(get_power_kw(48 - 7), 3);
}

TEST_F(LoadProfileTest, ReadsASpreadsheetsUnambiguousDates) {
  int energy_kwh = 0;
  for (const char* start :
       {"11.01.2027 09:00", "11.1.2027 9:00:00", "2027/01/11 09:00", "11 Jan 2027 09:00:00", "11-Jan-2027 09:00"}) {
    upload_rows(fmt::format("13,{},{}", start, ++energy_kwh));
    EXPECT_EQ(get_power_kw(0), 4 * energy_kwh) << start;
  }
}

TEST_F(LoadProfileTest, NameMatchesInEitherUnicodeNormalForm) {
  network_.names[13] = "S\u00FCd";
  upload_rows("Su\u0308d,2027-01-11 09:00,1");
  EXPECT_EQ(get_power_kw(0), 4);
  network_.names[13] = "Su\u0308d";
  upload_rows("S\u00FCd,2027-01-11 09:00,2");
  EXPECT_EQ(get_power_kw(0), 8);
}

TEST_F(LoadProfileTest, RefusesAnInvalidFileWithItsRow) {
  for (const auto& [rows, error] : std::vector<std::pair<std::string, std::string>>{
           {"10,2027-01-11 09:00,1", "row 2: load: the network has no load or generator"},
           {"13,11/01/2027 09:00,1", "row 2: start: expected a time"},
           {"13,11.01.27 09:00,1", "row 2: start: expected a time"},
           {"13,11.01.2027 09:00 PM,1", "row 2: start: expected a time"},
           {"13,2027-01-15 09:15,1", "is in the future"},
           {"13,2027-01-11 09:00,1\n13,2027-01-11 09:10,1", "row 3: start: the interval overlaps"},
           {"13,2027-01-11 09:00,about 1", "row 2: kwh: expected a number"},
           {"13,2027-01-11 08:15,1,,60\n13,2027-01-11 09:00,1", "row 3: start: the interval overlaps"},
           {"13,2026-10-25 02:00+02:00,1\n13,2026-10-25 02:00+02:00,2", "row 3: start: the interval overlaps"},
           {"13,2027-03-28 02:00,1", "is in the future"},
           {"13,2027-01-11 09:00,1,1e30", "row 2: kvarh: expected a number"},
           {"13,2027-01-11 09:00,1,,1440", "row 2: minutes: expected"},
           {"13,2027-01-11 09:00,1,5,0,15", "row 2: it has 6 cells"},
           {"13,2027-01-11 09:00,", "no row has a value"}}) {
    EXPECT_THAT(([this, csv = rows] { upload_rows(csv); }), ThrowsMessage<InputError>(HasSubstr(error)));
  }
  const std::string csv = "load,start,kwh\n13,2027-01-11 09:00,1";
  EXPECT_THAT([&] { upload_file(csv, std::nullopt); }, ThrowsMessage<InputError>(HasSubstr("first upload")));
  upload_file(csv);
  EXPECT_THAT([&] { upload_file(csv, "UTC"); }, ThrowsMessage<InputError>(HasSubstr("have Europe/Oslo")));
}

TEST_F(LoadProfileTest, RowsAreLimitedInLengthButNotInNumber) {
  const std::string row = "13,2027-01-11 09:00,1";
  const std::string padding(std::size_t{1} << 20, ',');
  EXPECT_THAT([&] { upload_rows(row + padding); },
              ThrowsMessage<InputError>(HasSubstr("row 2: it is longer than 1048576 bytes")));
  const std::string empty_rows = padding.substr(padding.size() / 2) + "\n";
  upload_rows(empty_rows + empty_rows + empty_rows + row);
  EXPECT_EQ(get_power_kw(0), 4);
}

}  // namespace
}  // namespace gridse::telemetry
