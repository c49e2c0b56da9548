#include "cluster_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <regex>
#include <set>
#include <sstream>

#include "base/encoding.h"
#include "base/revocation.h"
#include "certificates.h"
#include "config/config.h"
#include "config/toml_file.h"
#include "file_owner.h"
#include "net/denied_keys.h"
#include "net/endorsement.h"
#include "net/event_loop.h"
#include "os/files.h"
#include "records/sha256.h"
#include "replica/server/start_permit.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMemberCount = 9;
constexpr size_t kMaxHostNameBytes = 253;
constexpr int kMemberPortCount = 3;
constexpr mode_t kPublicFileMode = 0644;
// Records every node's address, since node directories move to their machines.
constexpr std::string_view kInventoryFile = "nodes.toml";
// The certificates that lead from the current CA back to earlier ones, newest first.
constexpr std::string_view kLinkFile = "ca-links.pem";
constexpr std::string_view kEndorserKeyFile = "endorser.key";
// In a node's directory, until an external CA's certificate is installed.
constexpr std::string_view kRequestFile = "request.csr";
constexpr std::string_view kRequestKeyFile = "request.key";

net::Endpoint require_node_endpoint(Result<net::Endpoint> endpoint) {
  if (!endpoint) throw std::runtime_error(endpoint.error().message);
  if (endpoint->host == "0.0.0.0" || endpoint->host == "::") {
    throw std::runtime_error(
        fmt::format("address {} is a wildcard; expected the address to which other machines connect",
                    net::format_endpoint(*endpoint)));
  }
  return *std::move(endpoint);
}

void write_toml(const fs::path& file, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::indent_array_elements) << '\n';
  os::write_file(file, text.str(), kPublicFileMode);
}

// Debian resolves a machine's own name to a loopback address, which no other machine could reach.
std::string format_listen_address(net::Endpoint endpoint) {
  if (!net::is_ip_address(endpoint.host) && !net::is_loopback_host(endpoint.host)) endpoint.host = "::";
  return net::format_endpoint(endpoint);
}

void replace_listen_address(const fs::path& file, const net::Endpoint& endpoint) {
  const std::string old_text = os::read_file(file);
  std::vector<std::string> lines = absl::StrSplit(old_text, '\n');
  lines.at(parse_toml_file(file).at("listen").source().begin.line - 1) =
      fmt::format("listen = \"{}\"", format_listen_address(endpoint));
  os::write_file(file, absl::StrJoin(lines, "\n"), kPublicFileMode);
}

// Edits lines, because serializing the parsed file would drop the operator's comments.
void replace_members_table(const fs::path& file, const toml::table& members) {
  const std::string old_text = os::read_file(file);
  const toml::table config = parse_toml_file(file);
  const toml::table& old_members = *config["members"].as_table();
  if (old_members == members) return;
  std::set<size_t> replaced_lines;
  for (const auto& [id, address] : old_members) replaced_lines.insert(address.source().begin.line);
  const bool has_header = !replaced_lines.contains(old_members.source().begin.line);
  std::string new_text;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::StripTrailingAsciiWhitespace(old_text), '\n')) {
    if (!replaced_lines.contains(++line_number)) new_text += std::string(line) + '\n';
    if (line_number != *replaced_lines.begin()) continue;
    for (const auto& [id, address] : members) {
      new_text += fmt::format("{}{} = \"{}\"\n", has_header ? "" : "members.", id.str(), address.value_or(""));
    }
  }
  os::write_file(file, new_text, kPublicFileMode);
}

std::string read_optional_file(const fs::path& file) { return fs::exists(file) ? os::read_file(file) : ""; }

toml::table read_inventory(const fs::path& directory) {
  switch_to_owner(directory / kInventoryFile, RootAccess::kKeep);
  return parse_toml_file(directory / kInventoryFile);
}

toml::array parse_alternative_names(const std::vector<std::string>& names) {
  const std::regex dns_name_pattern(R"((\*\.)?([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63})");
  toml::array array;
  for (const std::string& text : names) {
    const std::string name(absl::StripAsciiWhitespace(text));
    if (name.size() > kMaxHostNameBytes || (!net::is_ip_address(name) && !std::regex_match(name, dns_name_pattern))) {
      throw std::runtime_error(fmt::format("alternative name '{}' is not a DNS name or an IP address", name));
    }
    array.push_back(name);
  }
  return array;
}

class ClusterDirectory {
 public:
  ClusterDirectory(fs::path directory, const std::string& cluster_id, const CertificateOptions& options)
      : directory_(std::move(directory)),
        inventory_{{"cluster_id", cluster_id}, {"members", toml::table{}}, {"relays", toml::table{}}} {
    add_authority(options.external_ca_file);
    inventory_.insert("alternative_names", parse_alternative_names(options.alternative_names));
  }

  explicit ClusterDirectory(fs::path directory)
      : directory_(std::move(directory)),
        inventory_(read_inventory(directory_)),
        trusted_authorities_(os::read_file(directory_ / "ca.pem")) {
    if (!inventory_["has_external_ca"].value_or(false)) {
      authority_ = find_authority(trusted_authorities_, os::read_file(directory_ / "ca.key"));
    } else if (fs::exists(directory_ / kEndorserKeyFile)) {
      endorser_ = find_authority(trusted_authorities_, os::read_file(directory_ / kEndorserKeyFile));
    }
    if (!inventory_["cluster_id"].is_string() || !inventory_["members"].is_table() ||
        !inventory_["relays"].is_table()) {
      throw std::runtime_error(fmt::format("{} lacks cluster_id, [members] or [relays]", kInventoryFile));
    }
  }

  toml::table& get_members() { return *inventory_["members"].as_table(); }
  toml::table& get_relays() { return *inventory_["relays"].as_table(); }

  std::string get_cluster_id() const { return inventory_["cluster_id"].value_or(""); }

  // The highest id that any member has had.
  MemberId get_last_member_id() {
    MemberId last_id = inventory_["last_member_id"].value_or(MemberId{0});
    for (const auto& [id, address] : get_members()) last_id = std::max<MemberId>(last_id, std::stoul(id.data()));
    return last_id;
  }

  void replace_members(const toml::table& members) {
    inventory_.insert_or_assign("last_member_id", get_last_member_id());
    get_members() = members;
    for (const std::string& node_name : list_node_names()) update_node(node_name);
    write_inventory();
  }

  void update_member_configs() {
    for (const auto& [id, address] : get_members()) update_node(make_member_name(std::stoul(id.data())));
  }

  void write_authority() const {
    os::write_file(directory_ / "ca.pem", trusted_authorities_, kPublicFileMode);
    if (authority_) os::write_file(directory_ / "ca.key", authority_->private_key);
    if (endorser_) os::write_file(directory_ / kEndorserKeyFile, endorser_->private_key);
  }

  // After an interruption at any point, ca.pem still has the certificate of ca.key, and a second run succeeds.
  std::vector<fs::path> rotate_authority(int validity_days, const fs::path& external_ca_file) {
    const std::optional<CertifiedKey> old_authority = authority_;
    add_authority(external_ca_file);
    if (old_authority && authority_) {
      const std::string links =
          issue_link_certificate(*old_authority, *authority_) + read_optional_file(directory_ / kLinkFile);
      os::write_file(directory_ / kLinkFile, links, kPublicFileMode);
    }
    write_authority();
    write_toml(directory_ / kInventoryFile, inventory_);
    if (!authority_) fs::remove(directory_ / kLinkFile);
    for (const std::string& node_name : list_node_names()) write_identity(node_name, validity_days);
    return write_trust_files();
  }

  std::vector<fs::path> retire_old_authorities() {
    for (const std::string& node_name : list_node_names()) {
      if (const fs::path file = directory_ / node_name / kRequestFile; fs::exists(file)) {
        throw std::runtime_error(file.string() + " has no certificate yet; run `clustermapd certificate install`");
      }
    }
    trusted_authorities_ = authority_ ? authority_->certificate : read_root_certificate(trusted_authorities_);
    if (endorser_) trusted_authorities_ += endorser_->certificate;
    write_authority();
    fs::remove(directory_ / (authority_ ? kEndorserKeyFile : "ca.key"));
    return write_trust_files();
  }

  void deny_key(const net::PeerIdentity& identity) {
    const fs::path file = net::get_denied_keys_file(directory_ / "ca.pem");
    if (!net::read_denied_keys(file).contains(identity.key_sha256)) {
      std::string text = read_optional_file(file);
      if (!text.empty() && !text.ends_with('\n')) text += '\n';
      text += identity.key_sha256;
      if (!identity.name.empty()) text += "  # " + absl::CEscape(identity.name);
      os::write_file(file, text + '\n', kPublicFileMode);
    }
    write_trust_files();
  }

  // Returns the node's identity.pem, or with an external CA its request.
  fs::path write_identity(const std::string& node_name, int validity_days) {
    const std::string host = find_address(node_name).host;
    const std::vector<std::string> names = list_alternative_names(node_name);
    if (authority_) {
      const CertifiedKey identity = issue_certificate(*authority_, node_name, host, validity_days, names);
      return replace_identity(node_name,
                              identity.certificate + read_optional_file(directory_ / kLinkFile) + identity.private_key);
    }
    // The key of a pending request stays, because the CA may already have signed it.
    const fs::path node_directory = write_trust_files(node_name);
    const fs::path key_file = node_directory / kRequestKeyFile;
    if (!fs::exists(key_file)) os::write_file(key_file, generate_private_key());
    os::write_file(node_directory / kRequestFile, create_request(os::read_file(key_file), node_name, host, names),
                   kPublicFileMode);
    return node_directory / kRequestFile;
  }

  fs::path install_certificate(const std::string& node_name, const std::string& bundle) {
    const std::string host = find_address(node_name).host;
    const fs::path key_file = directory_ / node_name / kRequestKeyFile;
    if (authority_ || !fs::exists(key_file)) {
      throw std::runtime_error(node_name +
                               " has no pending request; with an external CA, `certificate issue` writes one");
    }
    if (!endorser_) {
      throw std::runtime_error((directory_ / kEndorserKeyFile).string() +
                               " does not exist; `clustermapd ca rotate --external-ca` creates it");
    }
    const std::string key = os::read_file(key_file);
    // Only the newest CA counts, because `ca retire` removes the others.
    const std::string authority = read_root_certificate(trusted_authorities_);
    const std::string chain = build_chain(bundle, authority, key, node_name, host, list_alternative_names(node_name));
    return replace_identity(node_name, chain + issue_endorsement(*endorser_, node_name, key) + key);
  }

  std::vector<fs::path> set_alternative_names(const std::vector<std::string>& names, int validity_days) {
    inventory_.insert_or_assign("alternative_names", parse_alternative_names(names));
    write_toml(directory_ / kInventoryFile, inventory_);
    std::vector<fs::path> files;
    for (const auto& [id, address] : get_members()) {
      files.push_back(write_identity(make_member_name(std::stoul(id.data())), validity_days));
    }
    return files;
  }

  // `config` holds the keys that are particular to the kind of node.
  fs::path write_node(const std::string& node_name, toml::table config) {
    fs::path node_directory = directory_ / node_name;
    if (fs::exists(node_directory / "config.toml"))
      throw std::runtime_error(node_directory.string() + " already exists");
    write_identity(node_name, kDefaultCertificateDays);
    config.insert("cluster_id", inventory_["cluster_id"]);
    config.insert("listen", format_listen_address(find_address(node_name)));
    config.insert("ca_file", "ca.pem");
    config.insert("identity_file", "identity.pem");
    config.insert("members", get_members());
    write_toml(node_directory / "config.toml", config);
    return node_directory;
  }

  void write_inventory() {
    toml::array addresses;
    for (const auto& [id, address] : get_members()) addresses.push_back(address);
    write_toml(directory_ / "client.toml", toml::table{{"cluster_id", inventory_["cluster_id"].value_or("")},
                                                       {"members", addresses},
                                                       {"ca_file", "ca.pem"},
                                                       {"token_file", "admin.token"}});
    write_toml(directory_ / kInventoryFile, inventory_);
  }

 private:
  // The new CA is first in ca.pem, and issues all later certificates.
  void add_authority(const fs::path& external_ca_file) {
    authority_ = external_ca_file.empty() ? std::optional(create_authority(get_cluster_id())) : std::nullopt;
    endorser_ = authority_ ? std::nullopt : std::optional(create_endorser(get_cluster_id()));
    trusted_authorities_.insert(
        0, authority_ ? authority_->certificate
                      : read_root_certificate(os::read_file(external_ca_file)) + endorser_->certificate);
    inventory_.insert_or_assign("has_external_ca", !authority_);
  }

  std::vector<std::string> list_alternative_names(const std::string& node_name) const {
    std::vector<std::string> names;
    const toml::array* array = inventory_["alternative_names"].as_array();
    if (array == nullptr || !node_name.starts_with("member-")) return names;
    for (const toml::node& name : *array) names.emplace_back(name.value_or(""));
    return names;
  }

  fs::path replace_identity(const std::string& node_name, const std::string& identity) const {
    const fs::path node_directory = write_trust_files(node_name);
    os::write_file(node_directory / "identity.pem", identity);
    for (const std::string_view name : {kRequestFile, kRequestKeyFile}) fs::remove(node_directory / name);
    return node_directory / "identity.pem";
  }

  std::vector<std::string> list_node_names() {
    std::vector<std::string> names;
    for (const auto& [id, address] : get_members()) names.push_back(make_member_name(std::stoul(id.data())));
    for (const auto& [name, address] : get_relays()) names.push_back(make_relay_name(name.str()));
    return names;
  }

  // Copies the CA certificates and the deny list to the directory of `node_name`, which it creates and returns.
  fs::path write_trust_files(const std::string& node_name) const {
    fs::path node_directory = directory_ / node_name;
    fs::create_directory(node_directory);
    fs::permissions(node_directory, fs::perms::owner_all);
    os::write_file(node_directory / "ca.pem", trusted_authorities_, kPublicFileMode);
    if (const fs::path file = net::get_denied_keys_file(directory_ / "ca.pem"); fs::exists(file)) {
      os::write_file(node_directory / file.filename(), os::read_file(file), kPublicFileMode);
    }
    return node_directory;
  }

  std::vector<fs::path> write_trust_files() {
    std::vector<fs::path> directories;
    for (const std::string& node_name : list_node_names()) directories.push_back(write_trust_files(node_name));
    return directories;
  }

  void update_node(const std::string& node_name) {
    const fs::path file = directory_ / node_name / "config.toml";
    if (fs::exists(file)) replace_members_table(load_node_config(file).file, get_members());
  }

  net::Endpoint find_address(const std::string& node_name) {
    const std::string key = std::regex_replace(node_name, std::regex("^(member|relay)-"), "$1s.");
    const auto address = inventory_.at_path(key).value<std::string>();
    if (key == node_name || !address) {
      throw std::runtime_error(fmt::format("{} lists no node '{}'; expected member-ID or relay-NAME",
                                           (directory_ / kInventoryFile).string(), node_name));
    }
    return require_node_endpoint(net::parse_endpoint(*address));
  }

  fs::path directory_;
  toml::table inventory_;
  std::string trusted_authorities_;        // The contents of ca.pem.
  std::optional<CertifiedKey> authority_;  // Absent with an external CA.
  std::optional<CertifiedKey> endorser_;   // Only with an external CA. Absent if release 0.6 has added that CA.
};

std::vector<net::Endpoint> parse_member_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty() || addresses.size() > kMaxMemberCount) {
    throw std::runtime_error(
        fmt::format("--members has {} addresses; expected 1 to {}", addresses.size(), kMaxMemberCount));
  }
  std::vector<net::Endpoint> endpoints;
  for (const std::string& address : addresses) {
    const auto endpoint =
        require_node_endpoint(net::parse_member_endpoint(std::string(absl::StripAsciiWhitespace(address))));
    for (const net::Endpoint& other : endpoints) {
      if (other.host == endpoint.host && std::abs(other.port - endpoint.port) < kMemberPortCount) {
        throw std::runtime_error(fmt::format("members {} and {} overlap: each uses PORT, PORT+1 and PORT+2",
                                             net::format_endpoint(other), net::format_endpoint(endpoint)));
      }
    }
    endpoints.push_back(endpoint);
  }
  return endpoints;
}

}  // namespace

bool is_cluster_directory(const fs::path& directory) {
  return std::ranges::any_of(std::array<std::string_view, 4>{kInventoryFile, "ca.pem", "ca.key", "admin.token"},
                             [&](std::string_view name) { return fs::exists(directory / name); });
}

void create_cluster_directory(const fs::path& directory, const std::vector<std::string>& member_addresses,
                              const CertificateOptions& options) {
  if (is_cluster_directory(directory)) throw std::runtime_error(directory.string() + " already holds a cluster");
  ClusterDirectory cluster(directory, generate_random_hex(net::kClusterIdBytes), options);
  toml::table& members = cluster.get_members();
  for (const net::Endpoint& endpoint : parse_member_addresses(member_addresses)) {
    members.insert(std::to_string(members.size() + 1), net::format_endpoint(endpoint));
  }
  const std::string admin_token = generate_random_hex(32);
  const std::string admin_token_sha256 = encode_hex(to_view(compute_sha256({admin_token})));
  fs::create_directories(directory);
  for (int64_t id = 1; id <= std::ssize(members); ++id) {
    const fs::path member_directory =
        cluster.write_node(make_member_name(static_cast<MemberId>(id)),
                           toml::table{{"member_id", id}, {"admin_token_sha256", admin_token_sha256}});
    replica::write_start_permit(member_directory, net::get_unix_time_ms());
  }
  cluster.write_authority();
  os::write_file(directory / "admin.token", admin_token + "\n");
  cluster.write_inventory();
  os::sync_parent_directory(fs::canonical(directory));
}

void consume_cluster_permit(const fs::path& directory) {
  const std::vector<fs::path> files = list_member_configs(directory);
  const auto has_permit = [](const fs::path& file) {
    return replica::has_start_permit(file.parent_path(), net::get_unix_time_ms());
  };
  if (std::ranges::none_of(files, has_permit)) {
    throw std::runtime_error(fmt::format(
        "{} has no permit for a first start: it is used, older than one hour or a copy; if this cluster has run "
        "before, "
        "restore it with `clustermapd backup restore`; otherwise run `clustermapd member permit` on one member",
        directory.string()));
  }
  for (const fs::path& file : files) replica::consume_start_permit(file.parent_path());
}

std::vector<fs::path> list_member_configs(const fs::path& directory) {
  std::vector<fs::path> files;
  for (const fs::path& entry : fs::directory_iterator(directory)) {
    if (entry.filename().string().starts_with("member-") && fs::exists(entry / "config.toml"))
      files.push_back(entry / "config.toml");
  }
  std::ranges::sort(files);
  return files;
}

fs::path create_joining_member(const fs::path& directory, MemberId member_id, const std::string& address) {
  ClusterDirectory cluster(directory);
  const MemberId last_id = cluster.get_last_member_id();
  if (member_id == 0) member_id = last_id + 1;
  if (member_id <= last_id) {
    throw std::runtime_error(fmt::format("--id {} must be above {}: member ids are never reused", member_id, last_id));
  }
  const std::string id = std::to_string(member_id);
  cluster.get_members().insert(id, net::format_endpoint(require_node_endpoint(net::parse_member_endpoint(address))));
  fs::path member_directory =
      cluster.write_node(make_member_name(member_id), toml::table{{"member_id", member_id}, {"joins_cluster", true}});
  // A member that is installed again from these directories must recover from the new one too.
  cluster.update_member_configs();
  cluster.write_inventory();
  return member_directory;
}

fs::path move_member(const fs::path& directory, MemberId member_id, const std::string& address) {
  ClusterDirectory cluster(directory);
  const net::Endpoint endpoint = require_node_endpoint(net::parse_member_endpoint(address));
  toml::table members = cluster.get_members();
  const std::string id = std::to_string(member_id);
  if (!members.contains(id)) {
    throw std::runtime_error(fmt::format("{} lists no member {}", (directory / kInventoryFile).string(), id));
  }
  for (const auto& [other_id, other_address] : members) {
    if (other_id.str() != id && other_address.value_or(std::string()) == net::format_endpoint(endpoint)) {
      throw std::runtime_error(fmt::format("--address {} belongs to member {}", address, other_id.str()));
    }
  }
  const std::string node_name = make_member_name(member_id);
  const fs::path config_file = directory / node_name / "config.toml";
  const fs::path identity_file = directory / node_name / "identity.pem";
  for (const fs::path& file : {config_file, identity_file}) {
    if (!fs::exists(file))
      throw std::runtime_error(file.string() + " does not exist; copy it from the member's machine");
  }
  // The source of a copy keeps the old key, and must not act beside its successor.
  cluster.deny_key(read_identity(os::read_file(identity_file)));
  replace_listen_address(load_node_config(config_file).file, endpoint);
  members.insert_or_assign(id, net::format_endpoint(endpoint));
  cluster.replace_members(members);
  return cluster.write_identity(node_name, kDefaultCertificateDays).parent_path();
}

fs::path create_relay_directory(const fs::path& directory, const std::string& name, const std::string& address,
                                const std::vector<std::string>& upstream_addresses) {
  if (!std::regex_match(name, std::regex("[A-Za-z0-9_-]{1,50}"))) {
    throw std::runtime_error(fmt::format("relay name '{}' is not 1 to 50 letters, digits, '_' or '-'", name));
  }
  toml::array upstream_relays;
  for (const std::string& upstream : upstream_addresses) {
    upstream_relays.push_back(net::format_endpoint(require_node_endpoint(net::parse_endpoint(upstream))));
  }
  ClusterDirectory cluster(directory);
  cluster.get_relays().insert_or_assign(name,
                                        net::format_endpoint(require_node_endpoint(net::parse_endpoint(address))));
  toml::table config;
  if (!upstream_relays.empty()) config.insert("upstream_relays", std::move(upstream_relays));
  fs::path relay_directory = cluster.write_node(make_relay_name(name), std::move(config));
  cluster.write_inventory();
  return relay_directory;
}

void update_members(const fs::path& directory, std::istream& status_json) try {
  ClusterDirectory cluster(directory);
  const auto status = nlohmann::json::parse(status_json);
  if (status.at("cluster_id") != cluster.get_cluster_id()) {
    throw std::runtime_error(fmt::format("the status has cluster_id {}, and {} has \"{}\"",
                                         status.at("cluster_id").dump(), directory.string(), cluster.get_cluster_id()));
  }
  if (status.at("stale") != false || status.at("members").empty()) {
    throw std::runtime_error("the status is stale; repeat when the cluster has quorum");
  }
  toml::table members;
  for (const nlohmann::json& member : status.at("members")) {
    const auto endpoint = require_node_endpoint(net::parse_member_endpoint(member.at("address").get<std::string>()));
    members.insert(std::to_string(member.at("id").get<MemberId>()), net::format_endpoint(endpoint));
  }
  cluster.replace_members(members);
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(fmt::format("expected the output of `clustermapctl status -o json`: {}", error.what()));
}

fs::path renew_certificate(const fs::path& directory, const std::string& node_name, int validity_days) {
  return ClusterDirectory(directory).write_identity(node_name, validity_days);
}

void deny_key(const fs::path& directory, const net::PeerIdentity& identity) {
  ClusterDirectory(directory).deny_key(identity);
}

std::vector<fs::path> set_alternative_names(const fs::path& directory, const std::vector<std::string>& names,
                                            int validity_days) {
  return ClusterDirectory(directory).set_alternative_names(names, validity_days);
}

fs::path install_certificate(const fs::path& directory, const std::string& node_name, const std::string& bundle) {
  return ClusterDirectory(directory).install_certificate(node_name, bundle);
}

std::vector<fs::path> rotate_authority(const fs::path& directory, int validity_days, const fs::path& external_ca_file) {
  return ClusterDirectory(directory).rotate_authority(validity_days, external_ca_file);
}

std::vector<fs::path> retire_old_authorities(const fs::path& directory) {
  return ClusterDirectory(directory).retire_old_authorities();
}

}  // namespace clustermap::server
