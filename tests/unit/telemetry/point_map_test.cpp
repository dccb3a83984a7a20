#include <gmock/gmock.h>

#include "common/input_error.h"
#include "telemetry/points/row_parser.h"
#include "unit/telemetry/sample_model.h"

namespace gridse::telemetry {
namespace {

// Returns the description of the points, or the error message.
std::string describe_csv(const std::string& csv) {
  try {
    std::string text;
    for (const TelemetryModel model = make_sample_model(csv); const Point& point : model.map.points)
      text += describe_point(point) + "\n";
    return text;
  } catch (const InputError& error) {
    return error.what();
  }
}

TEST(PointMapTest, ReadsEverySpreadsheetDialectAlike) {
  for (const char* csv : {
           "address,sensor,unit,ratio,sign,accuracy\nmq/a/b#p,1022,kW,1200.5,-1,0.125\nmq/a/b#q,1022,var,,,",
           "\uFEFFAddress;Sensor;Unit;Ratio;Sign;Accuracy\r\nmq/a/b#p;1.022;kW;1.200,5;-1;0,125\r\nmq/a/"
           "b#q;1022;VAr\r\n;;;\r\n",
           "Export, May\r\runit\tsensor\tnote\taddress\tratio\tsign\taccuracy\rvar\t1022.0\t\"a\nb\"\tmq/a/b#q\r"
           " KW \t1022\t\xE9\tmq/a/b#p\t1.2005E+03\t\u22121\t.125\r",
           "sep=,\n\"address\",\"sensor\",\"unit\",\"ratio\",\"sign\",\"accuracy\",,\n# comment\n"
           "\"mq/a/b#p\",\"1,022\",\"kW\",\"1,200.50\",\"-\",\"0.125\",,\nmq/a/b#q\u00A0,1 022,var,1,+1\n",
       }) {
    EXPECT_EQ(describe_csv(csv),
              "\"mq/a/b#p\" -> sym_power_sensor 1022 p scale=1200500 sign=-1 sigma=125\n"
              "\"mq/a/b#q\" -> sym_power_sensor 1022 q scale=1 sign=1 sigma=30\n")
        << csv;
  }
}

TEST(PointMapTest, ResolvesNamesPercentagesAndLineToNeutralVoltages) {
  EXPECT_EQ(describe_csv("address,sensor,unit,accuracy\npdc/7#V A,\"Busbar, north\",kV_LN,0.5 %"),
            "\"pdc/7#V A\" -> sym_voltage_sensor 20 u scale=1732.050808 sign=1 sigma=50\n");
}

TEST(PointMapTest, RejectsInvalidRows) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"", "\r\n\r\nmq/a,99,V", "row 4: sensor: the network has no element"},
      {"", "mq,20,V", "row 2: address: expected SOURCE/"},
      {"", "other/a,20,V", "no source \"other\""},
      {"", "mq/a/+,20,V", "without wildcards"},
      {"", "pdc/x#V,20,V", "expected pdc/PMU_ID#CHANNEL"},
      {"", "mq/a,1022,mW", "unit: expected one of"},
      {"", "mq/a,20,kW", "kW does not apply to sym_voltage_sensor 20"},
      {"", "mq/a,10,tap", "tap does not apply to line 10"},
      {"pseudo", "mq/a,1022,kW,9\nmq/b,1022,kW", "pseudo in all or none"},
      {"", "mq/a,20,V\nmq/b,20,V", "row 2 already maps"},
      {"open_values", "mq/a,10,status,1", "expected two lists"},
      {"open_values,closed_values", "mq/a,10,status,1|Trip,2|TRIP", "without a common value"},
      {"open_values,closed_values", "mq/a,10,status,\"1,3\",2", "separated by |"},
      {"open_values,closed_values,sign", "mq/a,10,status,1,2,-1", "with a sign of -1"},
      {"open_values", "mq/a,11,tap,1", "unless the unit is a status"},
      {"time_key", "pdc/1#V,20,V,t", "only to a point of an MQTT source"},
      {"", "mq/a,23,rad", "needs a row for its magnitude"},
      {"", "mq/a,20,V\nmq/a,10,status", "row 3: address: \"mq/a\" is also in row 2"},
      {"", "mq/a,10,status\nmq/b,10,to_status", "row 2 already maps"},
      {"", "mq/a,21,V", "phase: expected a, b or c"},
      {"note", "mq/a,20,V,\"text\nmq/b,10,status", "row 2: a quoted cell has no closing quote"},
      {"phase", "mq/a,21,V,a", "accuracy: required"},
      {"phase,accuracy", "mq/a,21,V,a,1", "in each phase"},
      {"Unit", "", "the column unit occurs twice"},
      {"ratio", "mq/a,20,V,\"1,732\"", "may mean 1732 or 1.732"},
      {"ratio", "mq/a,20,V,1,5", "row 2: it has 5 cells"},
      {"ratio", "mq/a,20,V,0", "ratio: expected a positive number"},
      {"ratio", "mq/a,20,V,nan", "ratio: expected a number"},
      {"sign", "mq/a,20,V,2", "sign: expected 1 or -1"},
      {"sign", "mq/a,20,V,-1", "neither applies to a magnitude"},
      {"hold_s", "mq/a,20,rad,5", "valid at one instant only"},
      {"hold_s", "pdc/1#V,20,V,5", "a point of a C37.118 source cannot be held"},
      {"on_change", "mq/a,20,V,yes", "hold_s: required"},
      {"pseudo", "mq/a,20,V,5", "unless the unit is a power"},
      {"pseudo", "mq/a,1022,W,50", "pseudo_accuracy: expected more than 30"},
      {"no_data_values", "mq/a,20,V,none", "no_data_values: expected numbers"},
      {"no_data_values", "mq/a,20,V,\"32767,65535\"", "no_data_values: expected numbers separated by |"},
      {"exponent_key", "mq/a#s,10,status,e", "exponent_key: expected an empty cell"},
      {"exponent_key", "pdc/1#V,20,V,e", "only to a point of an MQTT source"},
      {"", "mq/a#m[name=u].v,20,V\nmq/a#m[id=2].v,1022,W",
       "row 3: the elements of \"m\" are selected by both name and id"},
      {"pseudo,profile", ",1022,W,50,shop\n,1022,var,50", "no profile \"shop\""},
  };
  for (const auto& [columns, rows, message] : cases) {
    EXPECT_THAT(describe_csv(fmt::format("address,sensor,unit,{}\n{}", columns, rows)), testing::HasSubstr(message));
  }
  EXPECT_EQ(describe_csv("address,sensor\nmq/a,20"), "points.csv: no header row has the columns address, sensor, unit");
}

// The ratio is 2.5, and the accuracy is empty.
TEST(PointMapTest, UnquotedDecimalCommaBeforeAnEmptyCellIsRefused) {
  const std::string header = "address,sensor,unit,ratio,accuracy\n";
  ASSERT_THAT(describe_csv(header + "mq/a,20,V,\"2,5\","), testing::HasSubstr("scale=2.5 "));
  EXPECT_THAT(describe_csv(header + "mq/a,20,V,2,5,"), testing::HasSubstr("it has 6 cells, but the header has 5"));
  EXPECT_THAT(describe_csv("address,sensor,unit,ratio,accuracy,\nmq/a,20,V,2,5,,"),
              testing::HasSubstr("it has 7 cells"));
  EXPECT_THAT(describe_csv("address;sensor;unit;ratio\nmq/a;20;V;2,5;;"), testing::HasSubstr("scale=2.5 "));
}

TEST(PointMapTest, QuotesInACommentOrANoteRemoveNoRows) {
  const std::string rows = "mq/a,20,V\nmq/b,10,status,\"x\"\nmq/c,11,tap,5\" pipe";
  const std::string expected = describe_csv("address,sensor,unit,note\n" + rows);
  EXPECT_EQ(std::ranges::count(expected, '\n'), 3);
  EXPECT_EQ(describe_csv("address,sensor,unit,note\n# It has \"in\", \"out\" and q\n" + rows), expected);
  EXPECT_THAT(describe_csv("address,sensor,unit,note\nmq/d,13,status,\"North\" kiosk\n" + rows),
              testing::HasSubstr("row 2: a quoted cell has no closing quote"));
}

TEST(PointMapTest, RefusesAPointAboveTheHeader) {
  EXPECT_THAT(describe_csv("Points, May\nmq/a,20,V\naddress,sensor,unit\nmq/b,11,tap"),
              testing::HasSubstr("row 2: it is a point, but above the header"));
}

IndexedNetwork make_named_network(Id id, const std::string& name) {
  grid::Network network = make_sample_network().network;
  network.names[id] = name;
  return IndexedNetwork(network);
}

TEST(PointMapTest, RefusesACellThatIsOneElementsIdAndAnothersName) {
  const IndexedNetwork network = make_named_network(13, "10");
  EXPECT_THAT([&] { parse_point_map("address,sensor,unit\nmq/a,10,status", network); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("id:10")));
  EXPECT_EQ(parse_point_map("address,sensor,unit\nmq/a,id:10,status", network).points.at(0).element_id, 10);
  EXPECT_EQ(parse_point_map("address,sensor,unit\nmq/a,10,status", make_named_network(10, "10")).points.size(), 1);
}

TEST(PointMapTest, NameMatchesInEitherUnicodeNormalForm) {
  for (const auto& [name, cell] :
       {std::pair<std::string, std::string>("S\u00FCd", "Su\u0308d"), {"Su\u0308d", "S\u00FCd"}}) {
    const PointMap map = parse_point_map("address,unit,sensor\nmq/a,status," + cell, make_named_network(10, name));
    EXPECT_EQ(map.points.at(0).element_id, 10);
  }
}

TEST(PointMapTest, NameOrSpreadsheetErrorThatStartsWithAHashIsNoComment) {
  const IndexedNetwork network = make_named_network(10, "#3 feeder");
  for (const std::string cell : {"#3 feeder", "\"#3 feeder\""}) {
    const std::string csv = "sensor,address,unit\n#13,mq/b,status\n" + cell + ",mq/a,status";
    EXPECT_EQ(parse_point_map(csv, network).points.size(), 1) << cell;
  }
  EXPECT_THROW(parse_point_map("sensor,address,unit\n#N/A,mq/a,status", network), InputError);
}

TEST(PointMapTest, RowThatStartsWithAHashCanHaveQuotedCells) {
  const IndexedNetwork network = make_named_network(1022, "#2 load");
  for (const char* csv : {"sensor,address,unit,note,bay,ratio,hold_s\n#2 load,mq/a,W,\"north, CT\",,80,",
                          "sensor,address,unit,note,ratio\n#2 load,mq/a,W,\"north\nCT\",80",
                          "bay\tsensor\taddress\tunit\tratio\n\t#2 load\tmq/a\tW\t\"80\""}) {
    EXPECT_EQ(parse_point_map(csv, network).points.at(0).scale, 80) << csv;
  }
}

TEST(PointMapTest, RowWithAHashInAnIgnoredFirstColumnIsReadOrReported) {
  const PointMap map =
      parse_point_map("name,address,sensor,unit\n#3 spur,mq/a,10,status\n#4 spur,mq/b,13,status\n# A comment",
                      make_named_network(10, "#3 spur"));
  EXPECT_EQ(map.points.size(), 1);
  EXPECT_THAT(map.commented_row_numbers, testing::ElementsAre(3));
}

TEST(PointMapTest, NameOfAnotherElementStartsAComment) {
  const IndexedNetwork network = make_named_network(10, "#2");
  EXPECT_EQ(parse_point_map("no,address,sensor,unit\n1,mq/a,20,V\n#2,mq/b,13,status", network).points.size(), 1);
  EXPECT_EQ(parse_point_map("address,sensor,unit\nmq/a,20,V\n#2, metered since May", network).points.size(), 1);
}

TEST(PointMapTest, CommentedPointWithAQuotedCellIsReported) {
  const PointMap map =
      parse_point_map("name,note,address,sensor,unit\n#3 spur,\"pole 4, north\",mq/a,10,status", make_sample_network());
  EXPECT_THAT(map.commented_row_numbers, testing::ElementsAre(2));
}

TEST(PointMapTest, MistypedNameThatStartsWithAHashIsReported) {
  const IndexedNetwork network = make_named_network(10, "#3 spur");
  const auto list_rows = [&](const char* csv) { return parse_point_map(csv, network).commented_row_numbers; };
  EXPECT_THAT(list_rows("sensor,address,unit\n# A comment, with, commas\n#3 spru,mq/a,status\n#2 load,mq/b,kW"),
              testing::ElementsAre(3, 4));
  EXPECT_THAT(list_rows("address,sensor,unit\n#mq/a,10,status"), testing::IsEmpty());
}

TEST(PointMapTest, RowIsUnboundIfTheMappingChangesItsIdOrItsSides) {
  const PointMap map = parse_point_map("address,sensor,unit\nmq/a,Bay,status", make_named_network(10, "Bay"));
  const auto find_row = [&map](const grid::Renumbering& renumbering) {
    const IndexedNetwork network(make_named_network(10, "Renamed").network, grid::ElementMapping(renumbering));
    EXPECT_EQ(is_element_replaced(network, map.points.at(0)), find_unbound_row(network, map).has_value());
    return find_unbound_row(network, map);
  };
  EXPECT_EQ(find_row({}), std::nullopt);
  EXPECT_EQ(find_row({{.first_id = 13, .last_id = 13}}), std::nullopt);
  EXPECT_EQ(find_row({{13, 13, 10}}), 2);
  EXPECT_EQ(find_row({{.first_id = 10, .last_id = 10}}), 2);
  EXPECT_EQ(find_row({{10, 10, 10, {1, 0, 2}}}), 2);
}

TEST(PointMapTest, RowsFollowTheirElementsAndSides) {
  IndexedNetwork network = make_sample_network();
  network.row_elements = {{2, {{10, {1, 0, 2}}}}, {3, std::nullopt}, {4, {{99}}}};
  const PointMap map = parse_point_map("address,sensor,unit\nmq/a,Bay,from_status\nmq/b,10,status\nmq/c,20,V", network);
  ASSERT_EQ(map.points.size(), 1);
  EXPECT_THAT(describe_point(map.points[0]), testing::HasSubstr("10 status side=2"));
  EXPECT_THAT(map.unmapped_row_numbers, testing::ElementsAre(3));
  EXPECT_THAT(map.removed_element_ids, testing::ElementsAre(testing::Pair(4, 99)));
}

PointMap parse_rows(const std::string& rows) {
  return parse_point_map("address,sensor,unit,sign,accuracy\n" + rows, make_sample_network());
}

TEST(PointMapTest, OneInvalidRowRefusesTheMap) {
  for (const std::string rows :
       {"mq/a,10,V", "mq/a,99,V", "mq/a,20,V\nmq/b,20,V", "mq/a,20,V\nmq/a,10,status", "mq/a,23,rad", "mq/a,20,V,1,1,5",
        "mq/a,20,V,1,\"5", "mq/a,20,V,1,\"5\" V", "mq/a,1022,W\nmq/b,1022,W,2"}) {
    for (const std::string line_end : {"\n", "\r\n"}) {
      EXPECT_THROW(parse_rows(rows + line_end + "mq/tap,11,tap"), InputError) << rows;
    }
  }
}

TEST(PointMapTest, NameOfAnElementThatTheUnitDoesNotFitIsNoAmbiguity) {
  for (const Id named_id : {1, 10, 20}) {
    const PointMap map = parse_point_map("address,sensor,unit\nmq/a,1022,kW", make_named_network(named_id, "1022"));
    EXPECT_EQ(map.points.at(0).element_id, 1022);
  }
}

TEST(PointMapTest, MistypedSensorLeavesNoPartialSum) {
  for (const std::string rows : {"mq/a#in,1022,kW\nmq/a#out,1202,kW,-1", "mq/a/in,10,kW\nmq/a/out,1022,kW,-1",
                                 "mq/a#in,1022,kW\nmq/c,20,V\nmq/b#p,99,kW"}) {
    EXPECT_THROW(parse_rows(rows), InputError) << rows;
  }
}

TEST(PointMapTest, RowIsUnboundIfItsSensorHasAnotherStreamOrAngleType) {
  const PointMap map = parse_rows("mq/a,20,V\nmq/b,23,A");
  grid::Network network = make_sample_network().network;
  network.streams["other"] = {1022};
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), map), std::nullopt);
  network.sensors.back().angle_measurement_type = grid::AngleType::kLocal;
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), map), 3);
  network.streams["other"] = {20};
  EXPECT_EQ(find_unbound_row(IndexedNetwork(network), map), 2);
}

TEST(PointMapTest, PercentageFollowsTheRatedVoltageOfAMovedSensor) {
  PointMap map = parse_rows("mq/a,20,V,1,1%");
  grid::Network network = make_sample_network().network;
  network.sensors.front().measured_object = 3;
  rebind_points(IndexedNetwork(network), map);
  EXPECT_DOUBLE_EQ(map.points.at(0).sigma, 4);
}

}  // namespace
}  // namespace gridse::telemetry
