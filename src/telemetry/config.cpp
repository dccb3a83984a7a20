#include "telemetry/config.h"

#include <algorithm>

#include "common/toml_table.h"
#include "telemetry/dnp3/link.h"
#include "telemetry/mqtt/connection.h"

namespace gridse::telemetry {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kFormatVersion = 1;
constexpr std::int64_t kMaxDurationMs = 3'600'000;
constexpr std::int64_t kMaxSeconds = 604'800;
constexpr int kMaxTopicsPerRequest = 100'000;
constexpr double kMaxProfileFactor = 1e6;
constexpr std::array<std::string_view, 3> kTlsKeys = {"authority", "certificate", "private_key"};
constexpr std::array<std::string_view, 5> kCredentialKeys = {"username", "password", "authority", "certificate",
                                                             "private_key"};
constexpr std::string_view kLocalKeysKey = "local_keys";

bool take_flag(toml::table& table, std::string_view key) {
  return table.contains(key) && take_value<bool>(table, key, "true or false").get();
}

std::optional<std::string> take_optional_string(toml::table& table, std::string_view key) {
  return table.contains(key) ? std::optional(take_string(table, key)) : std::nullopt;
}

// Returns the position of the value in `names`, from 1, or 0 if the key is absent.
template <typename Result>
Result take_choice(toml::table& table, std::string_view key, std::initializer_list<std::string_view> names) {
  const std::optional<std::string> name = take_optional_string(table, key);
  const auto* choice = std::ranges::find(names, name.value_or(""));
  if (name && choice == names.end()) throw InputError("{} is {:?}, expected {}", key, *name, fmt::join(names, " or "));
  return static_cast<Result>(name ? choice - names.begin() + 1 : 0);
}

std::optional<Milliseconds> take_duration(toml::table& table, std::string_view key, std::int64_t minimum) {
  if (!table.contains(key)) return std::nullopt;
  return Milliseconds(take_integer(table, key, minimum, kMaxDurationMs));
}

std::optional<Milliseconds> take_seconds(toml::table& table, std::string_view key) {
  if (!table.contains(key)) return std::nullopt;
  return std::chrono::seconds(take_integer<std::int64_t>(table, key, 1, kMaxSeconds));
}

std::optional<TimeZone> take_time_zone(toml::table& table, std::string_view name_key, std::string_view offset_key) {
  if (const std::optional<std::string> name = take_optional_string(table, name_key)) {
    if (table.contains(offset_key)) throw InputError("{} and {} are both set; remove one", name_key, offset_key);
    return call_with_error_context(name_key, [&name] { return TimeZone(*name); });
  }
  if (!table.contains(offset_key)) return std::nullopt;
  return TimeZone(std::chrono::minutes(take_integer(table, offset_key, -kMaxUtcOffset.count(), kMaxUtcOffset.count())));
}

// Returns an empty list if the key is absent.
template <typename Value>
std::vector<Value> take_list(toml::table& table, std::string_view key, std::string_view type_name) {
  std::vector<Value> values;
  if (!table.contains(key)) return values;
  for (const toml::node& element : take_value<toml::array>(table, key, "an array")) {
    const std::optional<Value> value = element.value<Value>();
    if (!value) throw InputError("{}[{}] is not {}", key, values.size(), type_name);
    values.push_back(*value);
  }
  if (values.empty()) throw InputError("{} is empty", key);
  return values;
}

net::Address parse_source_address(std::string_view key, const std::string& text, bool is_udp) {
  return call_with_error_context(key, [&] {
    net::Address address = net::parse_address(text);
    if (is_udp && !net::is_ip_address(address.host)) throw InputError("UDP needs an IP address, got {:?}", text);
    return address;
  });
}

// The default is the device's IP address, or else a loopback address on which the gateway itself listens. The list is
// empty if the device has a host name, which the client resolves.
std::vector<std::string> take_senders(toml::table& table, const c37118::ClientOptions& options) {
  std::vector<std::string> senders = take_list<std::string>(table, "senders", "a string");
  if (options.listen_addresses.empty()) {
    if (!senders.empty()) throw InputError("senders is set, but listen is missing");
    return senders;
  }
  if (senders.empty() && options.address) {
    if (net::is_ip_address(options.address->host)) senders = {options.address->host};
  } else if (senders.empty()) {
    for (const net::Address& address : options.listen_addresses) {
      if (!net::is_loopback_host(address.host)) {
        throw InputError("senders is missing; list the IP addresses from which the device sends to listen");
      }
      senders.push_back(address.host);
    }
  }
  for (const std::string& sender : senders) {
    if (!net::is_ip_address(sender)) throw InputError("senders: expected an IP address, got {:?}", sender);
  }
  return senders;
}

c37118::ClientOptions parse_c37118_source(toml::table& table) {
  c37118::ClientOptions options{.stream_id = take_integer<std::uint16_t>(table, "stream_id", 0)};
  options.uses_udp = take_choice<int>(table, "transport", {"tcp", "udp"}) == 2;
  for (const std::string& text : take_list<std::string>(table, "listen", "a string")) {
    options.listen_addresses.push_back(parse_source_address("listen", text, /*is_udp=*/true));
  }
  if (table.contains("address") || options.listen_addresses.empty()) {
    options.address = parse_source_address("address", take_string(table, "address"), options.uses_udp);
  }
  options.senders = take_senders(table, options);
  if (table.contains("configuration")) options.configuration_type = take_integer(table, "configuration", 2, 3);
  options.timeout = take_duration(table, "timeout_ms", 1500).value_or(options.timeout);
  options.quality = {take_flag(table, "accept_arrival_time"), take_flag(table, "accept_modified_data"),
                     take_flag(table, "ignore_digital_masks")};
  return options;
}

std::optional<net::TlsFiles> take_tls_files(toml::table& table, const fs::path& directory) {
  const bool has_certificate = table.contains("certificate") || table.contains("private_key");
  if (!has_certificate && !table.contains("authority")) return std::nullopt;
  net::TlsFiles files{directory / take_string(table, "authority")};
  if (has_certificate) {
    files.certificate = directory / take_string(table, "certificate");
    files.private_key = directory / take_string(table, "private_key");
  }
  return files;
}

// Returns take_element(table, key) for the key's value, or for each element if that is an array.
auto take_per_gateway(toml::table& table, std::string_view key, const auto& take_element) {
  if (!table[key].is_array()) return std::vector{take_element(table, key)};
  std::vector<decltype(take_element(table, key))> values;
  for (toml::node& element : take_value<toml::array>(table, key, "an array")) {
    toml::table single;
    single.insert(key, std::move(element));
    values.push_back(take_element(single, key));
  }
  if (values.empty()) throw InputError("{} is empty", key);
  return values;
}

outstation::ClientOptions parse_outstation_source(outstation::Protocol protocol, toml::table& table,
                                                  const fs::path& directory) {
  const auto take_address = [](toml::table& parent, std::string_view key) {
    return parse_source_address(key, take_string(parent, key), /*is_udp=*/false);
  };
  const auto take_link_address = [](toml::table& parent, std::string_view key) {
    return take_integer<std::uint16_t>(parent, key, 0, dnp3::kMaxLinkAddress);
  };
  outstation::ClientOptions options{protocol, take_per_gateway(table, "address", take_address),
                                    take_tls_files(table, directory)};
  options.timeout = take_duration(table, "timeout_ms", 1000).value_or(options.timeout);
  options.poll_interval = take_seconds(table, "poll_interval_s").value_or(options.poll_interval);
  options.settling_time = take_duration(table, "settling_ms", 0).value_or(options.settling_time);
  options.has_concurrent_masters = take_flag(table, "concurrent_masters");
  options.time_zone = take_time_zone(table, "time_zone", "utc_offset_minutes").value_or(options.time_zone);
  if (protocol == outstation::Protocol::kDnp3) {
    options.outstation_address = take_link_address(table, "outstation_address");
    options.master_addresses = take_per_gateway(table, "master_address", take_link_address);
  }
  return options;
}

mqtt::ClientOptions parse_mqtt_source(toml::table& table, const fs::path& directory) {
  mqtt::ClientOptions options{
      .address = parse_source_address("address", take_string(table, "address"), /*is_udp=*/false),
      .username = take_optional_string(table, "username"),
      .password = take_optional_string(table, "password"),
      .topic_filters = take_list<std::string>(table, "topics", "a string")};
  if (options.password && !options.username) throw InputError("password is set, but username is missing");
  for (const std::string& filter : options.topic_filters) {
    if (!mqtt::is_valid_topic_filter(filter)) throw InputError("topics: {:?} is not a topic filter", filter);
  }
  options.tls = take_tls_files(table, directory);
  options.time_zone = take_time_zone(table, "time_zone", "utc_offset_minutes");
  options.status_encoding = take_choice<StatusEncoding>(table, "status_encoding", {"single_point", "double_point"});
  options.client_id = take_optional_string(table, "client_id").value_or("");
  if (const std::string_view key = "topics_per_request"; table.contains(key)) {
    options.topics_per_request = take_integer(table, key, 1, kMaxTopicsPerRequest);
  }
  return options;
}

SourceConfig parse_source(const std::string& name, toml::table& table, const fs::path& directory) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_';
  };
  if (name.empty() || !std::ranges::all_of(name, is_name_character)) {
    throw InputError("the name is {:?}, expected letters, digits, hyphens and underscores", name);
  }
  const std::string protocol = take_string(table, "protocol");
  if (protocol == "c37.118") return {name, parse_c37118_source(table)};
  SourceConfig source{name, mqtt::ClientOptions()};
  if (protocol == "mqtt") {
    source.options = parse_mqtt_source(table, directory);
    source.state_timeout = take_seconds(table, "state_timeout_s");
    source.has_complete_messages = take_flag(table, "complete_messages");
  } else if (protocol == "iec104" || protocol == "dnp3") {
    using enum outstation::Protocol;
    source.options = parse_outstation_source(protocol == "dnp3" ? kDnp3 : kIec104, table, directory);
  } else {
    throw InputError("protocol is {:?}, expected c37.118, mqtt, iec104 or dnp3", protocol);
  }
  source.time_source = take_choice<TimeSource>(table, "time", {"device", "arrival"});
  source.tolerance = take_duration(table, "tolerance_ms", 0).value_or(source.tolerance);
  return source;
}

std::vector<SourceConfig> parse_sources(toml::table& tables, const fs::path& directory) {
  std::vector<SourceConfig> sources;
  while (!tables.empty()) {
    const std::string name(tables.begin()->first.str());
    sources.push_back(
        *take_optional_table(tables, name, [&](toml::table& table) { return parse_source(name, table, directory); }));
  }
  return sources;
}

std::map<std::string, std::vector<double>> parse_profiles(toml::table& table) {
  std::map<std::string, std::vector<double>> profiles;
  while (!table.empty()) {
    const std::string name(table.begin()->first.str());
    for (const double factor : profiles[name] = take_list<double>(table, name, "a number")) {
      if (std::abs(factor) <= kMaxProfileFactor) continue;
      throw InputError("{} has the factor {}, expected a magnitude up to {}", name, factor, kMaxProfileFactor);
    }
  }
  return profiles;
}

TelemetryConfig parse_config(toml::table& root, const fs::path& directory) {
  take_integer<std::int64_t>(root, "format_version", 1, kFormatVersion);
  TelemetryConfig config{.point_map_path = directory / take_string(root, "points"),
                         .gateways = take_list<std::string>(root, "gateways", "a string"),
                         .wait = take_duration(root, "wait_ms", 1)};
  const auto parse_source_tables = [&](toml::table& tables) { return parse_sources(tables, directory); };
  config.sources = take_optional_table(root, "sources", parse_source_tables).value_or(config.sources);
  config.profiles = take_optional_table(root, "profiles", parse_profiles).value_or(config.profiles);
  config.profile_time_zone =
      take_time_zone(root, "profile_time_zone", "profile_utc_offset_minutes").value_or(config.profile_time_zone);
  return config;
}

void for_each_source(toml::table& root, const std::function<void(std::string_view name, toml::table&)>& visit_source) {
  toml::table* sources = root["sources"].as_table();
  if (sources == nullptr) return;
  for (auto&& [name, source] : *sources) {
    if (toml::table* table = source.as_table()) visit_source(name.str(), *table);
  }
}

// Credentials apply only to the address that they were written for, and only together. So an activation can neither
// redirect a password nor turn TLS off, even if its file has no credentials.
void restore_credentials(std::string_view name, toml::table& source, const fs::path& local_path) {
  const std::vector<std::string> keys = take_list<std::string>(source, kLocalKeysKey, "a string");
  const toml::table local_root = load_toml_file(local_path);
  const auto local_source = local_root["sources"][name];
  const auto format_address = [](const auto& table) { return (std::ostringstream() << table["address"]).str(); };
  const bool has_same_address = format_address(local_source) == format_address(source);
  for (const std::string& key : keys) {
    if (has_same_address && local_source[key]) continue;
    throw InputError(
        "sources: {}: {} is never activated, and {} has none for this source and address; copy the files to each "
        "gateway first",
        name, key, local_path.string());
  }
  if (!has_same_address) return;
  for (const std::string_view key : kCredentialKeys) {
    if (const toml::node* value = local_source[key].node()) source.insert_or_assign(key, *value);
  }
}

}  // namespace

fs::path load_point_map_path(const fs::path& path) {
  toml::table root = load_toml_file(path);
  return path.parent_path() / call_with_error_context(path.string(), [&root] { return take_string(root, "points"); });
}

std::string remove_credentials(const fs::path& path, std::string_view text) {
  toml::table root = parse_toml_text(path, text);
  root.insert_or_assign("points", kPointMapFileName);
  for_each_source(root, [](std::string_view /*name*/, toml::table& source) {
    toml::array keys;
    for (const std::string_view key : kCredentialKeys) {
      if (source.erase(key) > 0) keys.push_back(key);
    }
    if (!keys.empty()) source.insert_or_assign(kLocalKeysKey, keys);
  });
  return (std::ostringstream() << root << '\n').str();
}

TelemetryConfig parse_activated_config(std::string_view text, const fs::path& local_path) {
  toml::table root = parse_toml_text(kTelemetryFileName, text);
  for_each_source(root,
                  [&](std::string_view name, toml::table& source) { restore_credentials(name, source, local_path); });
  TelemetryConfig config = parse_table(kTelemetryFileName, std::move(root), [&](toml::table& table) {
    return parse_config(table, local_path.parent_path());
  });
  config.point_map_path = kPointMapFileName;
  return config;
}

TelemetryConfig load_telemetry_config(const fs::path& path) {
  return parse_table(path.string(), load_toml_file(path),
                     [&](toml::table& root) { return parse_config(root, path.parent_path()); });
}

fs::path copy_telemetry_files(const fs::path& path, const fs::path& output_directory) {
  constexpr WriteOptions kWriteOptions{.is_private = true, .is_durable = true};
  const auto copy_named_file = [&](toml::table& table, std::string_view key, std::string_view file_name) {
    if (const std::optional<std::string> source_path = table[key].value<std::string>()) {
      const std::string content = read_file(path.parent_path() / *source_path);
      const fs::path target = output_directory / file_name;
      // Until the cluster has recorded the model of a point map, its modification time selects that model.
      if (file_name != kPointMapFileName || !fs::exists(target) || read_file(target) != content) {
        write_file_atomically(target, content, kWriteOptions);
      }
      table.insert_or_assign(key, file_name);
    }
  };
  fs::create_directories(output_directory);
  toml::table root = load_toml_file(path);
  for_each_source(root, [&](std::string_view name, toml::table& source) {
    for (const std::string_view key : kTlsKeys) copy_named_file(source, key, fmt::format("{}.{}.pem", name, key));
  });
  copy_named_file(root, "points", kPointMapFileName);
  write_file_atomically(output_directory / kTelemetryFileName, (std::ostringstream() << root << '\n').str(),
                        kWriteOptions);
  return output_directory / kTelemetryFileName;
}

}  // namespace gridse::telemetry
