#include <thread>

#include "cli/members.h"
#include "cli/site_check.h"
#include "cli/subcommand.h"
#include "client/cluster_client.h"
#include "common/file_io.h"
#include "node/config_file.h"
#include "node/rotation.h"
#include "node/site.h"

namespace gridse::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kRotationPollInterval{1};
constexpr std::chrono::seconds kMembershipTimeout{5};
// By node::AuthorityStep.
constexpr std::array kStepDescriptions = {
    "ca.crt holds the old and the new authority. Give it to every client before step 2",
    "every machine has a certificate from the new authority",
    "ca.crt holds only the new authority. Give it to every client"};

struct RotateArguments {
  fs::path site;
  std::string token_name = node::kAdminTokenName;
  bool revokes_old_secrets = false;
  int validity_days = net::kDefaultValidityDays;
  int timeout_s = 120;
  bool is_offline = false;
};

node::ClusterConfig load_tls_config(const fs::path& site) {
  node::ClusterConfig config = node::load_site_config(site);
  if (!config.tls || !fs::exists(node::get_machine_directory(site, config.nodes.front().host))) {
    throw InputError("{} is not the output directory of `gridse init` for a cluster with TLS", site.string());
  }
  return config;
}

// Only a host without other roles than worker and store can be retired.
bool has_drainable_host(const fs::path& site, const node::ClusterConfig& config) {
  std::set<std::string> hosts = node::list_site_hosts(site, config);
  for (const node::NodeConfig& node : config.nodes) {
    if (node.role != node::NodeRole::kWorker && node.role != node::NodeRole::kStore) {
      hosts.erase(node.host);
    }
  }
  return !hosts.empty();
}

// A rotation must not give its secrets to a machine that has left the cluster. It must also work without a cluster.
void delete_retired_machines(const fs::path& site) {
  const node::ClusterConfig config = node::load_site_config(site);
  if (node::is_site(site)) {  // Release 0.4.0 kept the directories of replaced machines.
    for (const fs::path& directory : node::delete_unlisted_machines(site, config)) {
      fmt::print(stderr, "Deleted {}, because that machine was replaced.\n", directory.string());
    }
  }
  if (!has_drainable_host(site, config)) {
    return;
  }
  node::Members members;
  try {
    client::ClusterClient client(site / node::kClientFileName, kMembershipTimeout);
    members = fetch_members(client);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr,
               "warning: cannot ask the cluster for its removed machines: {}\nDelete {} for each before you copy.\n",
               error.what(), node::get_machine_directory(site, "HOST").string());
  }
  for (const std::string& host : node::list_retired_hosts(config, members)) {
    if (const fs::path directory = node::get_machine_directory(site, host); fs::remove_all(directory) > 0) {
      fmt::print(stderr, "Deleted {}, because the nodes of that machine are removed.\n", directory.string());
    }
  }
}

// Returns the names of the members that are unreachable, or do not use the files of their machine's directory in
// `site`. The members are those of `status`, because `config` also lists the nodes that `gridse drain` has removed.
std::vector<std::string> find_outdated_nodes(const fs::path& site, const node::ClusterConfig& config,
                                             const api::Json& status) {
  std::vector<std::string> names;
  for (const api::Json& member : status.at("nodes")) {
    const node::NodeConfig& node = config.get_node(member.at("name"));
    const auto uses_file = [&](const char* digest_key, std::string_view file_name) {
      const std::string content = read_file(node::get_machine_directory(site, node.host) / file_name);
      return member.at("tls").at(digest_key) == encode_hex(compute_digest(content));
    };
    if (!member.at("reachable") || !member.contains("tls") ||
        !uses_file("authority_sha256", node::kAuthorityFileName) ||
        !uses_file("certificate_sha256", node::kCertificateFileName)) {
      names.push_back(node.name);
    }
  }
  return names;
}

void wait_for_certificates(const RotateArguments& arguments, const node::ClusterConfig& config) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(arguments.timeout_s);
  client::ClusterClient client(arguments.site / node::kClientFileName);
  while (true) {
    const auto names = find_outdated_nodes(arguments.site, config, client.fetch_json("/v1/status"));
    if (names.empty()) {
      return;
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("after --timeout-s {}, these nodes are unreachable or do not use the certificates in {}: {}",
                      arguments.timeout_s, arguments.site.string(), fmt::join(names, ", ")));
    }
    std::this_thread::sleep_for(kRotationPollInterval);
  }
}

void print_copy_instruction(const fs::path& site) {
  fmt::print(stderr, "Copy {} to each HOST.\n", node::get_machine_directory(site, "HOST").string());
}

void rotate_token(const RotateArguments& arguments) {
  if (!arguments.is_offline) check_site_is_current(arguments.site);
  delete_retired_machines(arguments.site);
  if (arguments.revokes_old_secrets) {
    fmt::print(stderr, "Secrets removed: {}.\n", node::revoke_old_secrets(arguments.site, arguments.token_name));
  } else {
    fmt::print("{}\n", node::add_token_secret(arguments.site, arguments.token_name));
    fmt::print(stderr, "The old secret stays valid until you repeat this command with --revoke-old.\n");
  }
  fmt::print(stderr, "In a cluster of several machines, copy cluster.toml to each machine now.\n");
}

void rotate_certificates(const RotateArguments& arguments) {
  const node::ClusterConfig config = load_tls_config(arguments.site);
  if (!arguments.is_offline) check_site_is_current(arguments.site);
  delete_retired_machines(arguments.site);
  node::save_site_config(arguments.site, config);  // An editor may have replaced the file that the machines link to.
  node::write_machine_certificates(arguments.site, node::list_site_hosts(arguments.site, config),
                                   arguments.validity_days);
  print_copy_instruction(arguments.site);
}

void rotate_authority(const RotateArguments& arguments) {
  const node::ClusterConfig config = load_tls_config(arguments.site);
  if (!arguments.is_offline) {
    wait_for_certificates(arguments, config);
  }
  if (!arguments.is_offline) check_site_is_current(arguments.site);
  delete_retired_machines(arguments.site);
  node::save_site_config(arguments.site, config);
  const auto step = static_cast<std::size_t>(node::advance_authority_rotation(arguments.site, arguments.validity_days));
  fmt::print(stderr, "Step {} of {}: {}.\n", step + 1, kStepDescriptions.size(), kStepDescriptions.at(step));
  print_copy_instruction(arguments.site);
}

void verify_certificates(const RotateArguments& arguments) {
  wait_for_certificates(arguments, load_tls_config(arguments.site));
  fmt::print(stderr, "Every node uses the certificates in {}.\n", arguments.site.string());
}

void configure_rotate(CLI::App& app) {
  const auto arguments = std::make_shared<RotateArguments>();
  app.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, void (*run_command)(const RotateArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("directory", arguments->site, "The output directory of `gridse init`")->required();
    return command->callback([arguments, run_command] { run_command(*arguments); });
  };
  CLI::App* token = add_command("token", "Give a token a new secret and print it", rotate_token);
  CLI::App* certificates =
      add_command("certificates", "Renew every machine's key and certificate", rotate_certificates);
  CLI::App* authority =
      add_command("authority", "Do the next of the three steps that replace the authority", rotate_authority);
  CLI::App* verify =
      add_command("verify", "Wait until every node uses the directory's certificates", verify_certificates);

  token->add_option("--name", arguments->token_name, "The token's name")->capture_default_str();
  token->add_flag("--revoke-old", arguments->revokes_old_secrets, "Remove every secret but the newest instead");
  for (CLI::App* command : {token, certificates, authority}) {
    command->add_flag("--offline", arguments->is_offline,
                      "Do not compare the directory with the cluster, or verify the previous step");
  }
  for (CLI::App* command : {certificates, authority}) {
    command->add_option("--validity-days", arguments->validity_days, "Of the machines' certificates")
        ->check(CLI::Range(1, net::kDefaultValidityDays))
        ->capture_default_str();
  }
  for (CLI::App* command : {authority, verify}) {
    command->add_option("--timeout-s", arguments->timeout_s, "How long to wait for the nodes")->capture_default_str();
  }
}

const SubcommandRegistration kRotateCommand("rotate", "Replace tokens or certificates of a running cluster",
                                            configure_rotate);

}  // namespace
}  // namespace gridse::cli
