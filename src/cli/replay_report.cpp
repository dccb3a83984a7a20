#include "cli/subcommand.h"
#include "replay/record_file.h"
#include "replay/report.h"

namespace gridse::cli {
namespace {

void configure_replay_report(CLI::App& command) {
  const auto record_files = std::make_shared<std::vector<std::filesystem::path>>();
  const auto summary_file = std::make_shared<std::filesystem::path>();
  command.add_option("records", *record_files, "The --record file of every part")->required();
  command.add_option("--summary", *summary_file, "Also write the summary to this JSON file");
  command.callback([=] {
    replay::ReportPrinter printer;
    for (const replay::SnapshotRecord& record : replay::merge_record_files(*record_files)) {
      printer.print_record(record);
    }
    printer.print_summary(*summary_file);
  });
}

const SubcommandRegistration kReplayReportCommand("replay-report",
                                                  "Merge the records of a replay's parts into one report",
                                                  configure_replay_report);

}  // namespace
}  // namespace gridse::cli
