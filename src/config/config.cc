#include "config/config.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>

#include "base/encoding.h"
#include "base/revocation.h"
#include "config/toml_file.h"

namespace clustermap {
namespace {

using EndpointParser = Result<net::Endpoint> (*)(std::string_view);

class ConfigFile {
 public:
  ConfigFile(const std::filesystem::path& file, std::initializer_list<std::string_view> known_keys)
      : file_(std::filesystem::absolute(file).lexically_normal()) {
    table_ = parse_toml_file(file_);
    for (const auto& [key, value] : table_) {
      if (std::ranges::count(known_keys, key.str()) == 0) {
        throw_error(key, fmt::format("unknown key; expected {}", fmt::join(known_keys, ", ")));
      }
    }
  }

  [[noreturn]] void throw_error(std::string_view key, std::string_view problem) const {
    throw std::runtime_error(fmt::format("{}: {}: {}", file_.string(), key, problem));
  }

  const std::filesystem::path& get_file() const { return file_; }
  bool has_key(std::string_view key) const { return table_.contains(key); }

  // `key` is a TOML path, such as "members.1" or "members[0]".
  template <typename T>
  const T& get_value(std::string_view key, std::string_view type_name) const {
    const auto node = table_.at_path(key);
    if (!node) throw_error(key, "missing key");
    if (!node.is<T>()) throw_error(key, fmt::format("expected {}", type_name));
    return node.ref<T>();
  }

  const std::string& get_string(std::string_view key) const { return get_value<std::string>(key, "a string"); }
  std::filesystem::path get_path(std::string_view key) const { return file_.parent_path() / get_string(key); }

  net::Endpoint get_endpoint(std::string_view key, EndpointParser parser = net::parse_member_endpoint) const {
    const auto endpoint = parser(get_string(key));
    if (!endpoint) throw_error(key, endpoint.error().message);
    return *endpoint;
  }

  std::vector<net::Endpoint> get_endpoints(std::string_view key, EndpointParser parser) const {
    std::vector<net::Endpoint> endpoints(get_value<toml::array>(key, "a list of \"HOST:PORT\"").size());
    for (size_t index = 0; index < endpoints.size(); ++index) {
      endpoints[index] = get_endpoint(fmt::format("{}[{}]", key, index), parser);
    }
    return endpoints;
  }

  RoleSettings get_role_settings(std::string_view role) const {
    std::map<std::string, int64_t> values;
    if (has_key(role)) {
      for (const auto& [name, value] : get_value<toml::table>(role, "a table")) {
        values.emplace(name, get_value<int64_t>(fmt::format("{}.{}", role, name.str()), "an integer"));
      }
    }
    return {fmt::format("{}: {}", file_.string(), role), std::move(values)};
  }

  MemberId parse_member_id(std::string_view key, std::string_view text) const {
    MemberId id = 0;
    if (std::from_chars(text.begin(), text.end(), id).ptr != text.end() || id == 0) {
      throw_error(key, fmt::format("member id '{}' is not an integer from 1 to {}", text, UINT32_MAX));
    }
    return id;
  }

 private:
  std::filesystem::path file_;
  toml::table table_;
};

void read_member_keys(const ConfigFile& source, NodeConfig& config) {
  config.member_id =
      source.parse_member_id("member_id", std::to_string(source.get_value<int64_t>("member_id", "an integer")));
  if (!config.members.contains(config.member_id)) {
    source.throw_error("members", fmt::format("no address for member_id {}", config.member_id));
  }
  config.joins_cluster = source.has_key("joins_cluster") && source.get_value<bool>("joins_cluster", "true or false");
  if (config.joins_cluster) return;
  config.admin_token_sha256 = decode_hex(source.get_string("admin_token_sha256")).value_or("");
  if (config.admin_token_sha256.size() != 32)
    source.throw_error("admin_token_sha256", "expected 64 hexadecimal digits");
}

}  // namespace

int64_t RoleSettings::take_integer(const std::string& name, int64_t default_value, int64_t minimum, int64_t maximum) {
  const auto entry = values_.extract(name);
  if (!entry) return default_value;
  if (entry.mapped() < minimum || entry.mapped() > maximum) {
    throw std::runtime_error(
        fmt::format("{}.{}: {} is outside the range {} to {}", location_, name, entry.mapped(), minimum, maximum));
  }
  return entry.mapped();
}

void RoleSettings::ignore_removed_setting(const std::string& name) {
  if (values_.erase(name) == 0) return;
  spdlog::warn("setting_ignored key={}.{} reason=it was removed in release 0.3; delete it", location_, name);
}

void RoleSettings::reject_unknown_settings() const {
  if (!values_.empty()) throw std::runtime_error(fmt::format("{}.{}: unknown key", location_, values_.begin()->first));
}

NodeConfig load_node_config(const std::filesystem::path& file) {
  const ConfigFile source(
      file, {"cluster_id", "member_id", "listen", "members", "joins_cluster", "admin_token_sha256", "ca_file",
             "identity_file", "replica", "gateway", "relay", "controller", "upstream_relays"});
  NodeConfig config;
  config.file = source.get_file();
  config.cluster_id = source.get_string("cluster_id");
  for (const auto& [id, address] : source.get_value<toml::table>("members", "a table of ID = \"HOST:PORT\"")) {
    const MemberId member_id = source.parse_member_id("members", id);
    config.members[member_id] = source.get_endpoint(fmt::format("members.{}", id.str()));
  }
  if (config.members.empty()) source.throw_error("members", "expected at least one member");
  if (source.has_key("member_id")) read_member_keys(source, config);
  config.listen =
      source.get_endpoint("listen", config.member_id == 0 ? net::parse_endpoint : net::parse_member_endpoint);
  if (source.has_key("upstream_relays")) {
    if (config.member_id != 0) source.throw_error("upstream_relays", "a member's relays are fed by its own replica");
    config.upstream_relays = source.get_endpoints("upstream_relays", net::parse_endpoint);
  }
  config.tls = {source.get_path("ca_file"), source.get_path("identity_file")};
  // Peers take a member's id from its certificate.
  if (config.member_id != 0) config.tls.required_name = make_member_name(config.member_id);
  config.tls.host = (config.member_id != 0 ? config.members.at(config.member_id) : config.listen).host;
  config.data_directory = config.file.parent_path() / "data";
  config.module_directory = config.data_directory / "modules";
  config.run_directory = config.file.parent_path() / "run";
  config.replica_socket = config.run_directory / "replica.sock";
  config.quarantine_file = config.run_directory / "quarantine";
  config.restart_counts_file = config.run_directory / "restart_counts.json";
  config.replica = source.get_role_settings("replica");
  config.gateway = source.get_role_settings("gateway");
  config.relay = source.get_role_settings("relay");
  config.controller = source.get_role_settings("controller");
  return config;
}

ClientConfig load_client_config(const std::filesystem::path& file) {
  const ConfigFile source(file, {"cluster_id", "members", "ca_file", "token_file"});
  ClientConfig config{.cluster_id = source.get_string("cluster_id"), .ca_file = source.get_path("ca_file")};
  config.members = source.get_endpoints("members", net::parse_member_endpoint);
  if (config.members.empty()) source.throw_error("members", "expected at least one member");
  if (source.has_key("token_file")) config.token_file = source.get_path("token_file");
  return config;
}

}  // namespace clustermap
