#include "cli/subcommand.h"
#include "node/local_paths.h"

namespace gridse::cli {
namespace {

struct AdoptOptions {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> data_directories;
};

void configure_adopt(CLI::App& command) {
  const auto options = std::make_shared<AdoptOptions>();
  command.add_option("--data-dir", options->directory, "The directory of `gridse up` that becomes the owner")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("data", options->data_directories, "The data outside it, as `gridse up` has printed them")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.callback([options] {
    for (const std::filesystem::path& data_directory : options->data_directories) {
      node::adopt_data(options->directory, data_directory);
    }
  });
}

const SubcommandRegistration kAdoptCommand("adopt", "Give a directory of `gridse up` the data on another disk",
                                           configure_adopt);

}  // namespace
}  // namespace gridse::cli
