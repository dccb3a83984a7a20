#include "cli/client_options.h"
#include "client/case_export.h"
#include "client/csv_export.h"

namespace gridse::cli {
namespace {

struct ExportArguments {
  std::filesystem::path cluster_file;
  std::filesystem::path output_path;
  std::optional<std::string> snapshot;
  client::CsvExportOptions csv;
};

void run_export(const ExportArguments& arguments) {
  client::ClusterClient cluster(arguments.cluster_file);
  const ByteSource write_csv = [&](const ByteSink& sink) { client::export_csv(cluster, arguments.csv, sink); };
  if (const auto& snapshot = arguments.snapshot) {
    const std::int64_t snapshot_id = client::export_case(
        std::bind_front(&client::ClusterClient::fetch_body, &cluster),
        snapshot == "latest" ? *snapshot : std::to_string(client::parse_time_ms(*snapshot)), arguments.output_path);
    fmt::print("Wrote snapshot {} to {}\n", snapshot_id, arguments.output_path.string());
  } else if (arguments.output_path == "-") {
    write_csv([](std::string_view text) { fmt::print("{}", text); });
  } else {
    write_file_atomically(arguments.output_path, write_csv);
  }
}

void configure_export(CLI::App& command) {
  const auto arguments = std::make_shared<ExportArguments>();
  client::CsvExportOptions& csv = arguments->csv;
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command
      .add_option("--output", arguments->output_path, "The CSV file (- for standard output), or the case's directory")
      ->required();
  auto* form = command.add_option_group("Form")->require_option(1);
  auto* from = add_time_option(*form, "--from", csv.from_ms, "Write the snapshots from this time as CSV");
  form->add_option("--snapshot", arguments->snapshot, "Write this snapshot, or `latest`, as a power-grid-model case")
      ->type_name("TIME");
  add_time_option(command, "--to", csv.to_ms, "The inclusive end. Default: the newest outcome")->needs(from);
  command.add_option("--table", csv.table, "The table to write")
      ->check(CLI::IsMember(client::get_table_paths()))
      ->capture_default_str()
      ->needs(from);
  for (CLI::Option* option : add_selection_options(command, csv.selection)) {
    option->needs(from);
  }
  command.callback([arguments] { run_export(*arguments); });
}

const SubcommandRegistration kExportCommand("export", "Write a time range as CSV, or one snapshot as a PGM case",
                                            configure_export);

}  // namespace
}  // namespace gridse::cli
