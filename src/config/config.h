#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/endpoint.h"
#include "net/tls_context.h"

// Configuration files. Relative paths start at the file's directory. Every error is a std::runtime_error that names
// the file and the key.
namespace clustermap {

// The optional integer settings of one role, such as the table [relay]. The role copies it, takes each setting that it
// knows, and then calls reject_unknown_settings().
class RoleSettings {
 public:
  RoleSettings() = default;
  RoleSettings(std::string location, std::map<std::string, int64_t> values)
      : location_(std::move(location)), values_(std::move(values)) {}

  int64_t take_integer(const std::string& name, int64_t default_value, int64_t minimum, int64_t maximum);
  // Logs a warning if the key is present, so that a config.toml of the previous release still loads.
  void ignore_removed_setting(const std::string& name);
  void reject_unknown_settings() const;

 private:
  std::string location_;
  std::map<std::string, int64_t> values_;
};

// config.toml of a member, or of a relay on a machine of its own.
struct NodeConfig {
  std::filesystem::path file;  // Absolute. Its directory is writable and holds data/ and run/.
  std::string cluster_id;
  MemberId member_id = 0;  // 0 for a relay.
  // A member's peer port, or a relay's subscriber port, with the host to bind.
  net::Endpoint listen;
  // Peer addresses of the first configuration. With `joins_cluster`, and for a relay: the members to contact first.
  std::map<MemberId, net::Endpoint> members;
  // Of a relay: the subscriber ports that feed it. If it is empty, a replica does.
  std::vector<net::Endpoint> upstream_relays;
  bool joins_cluster = false;      // Added to a running cluster; never bootstraps one.
  std::string admin_token_sha256;  // 32 bytes; used only to bootstrap.
  net::TlsFiles tls;
  std::filesystem::path data_directory;
  std::filesystem::path module_directory;     // data/modules: kept shared objects.
  std::filesystem::path run_directory;        // Mode 0700; holds nothing durable.
  std::filesystem::path replica_socket;       // run/replica.sock
  std::filesystem::path restart_counts_file;  // run/restart_counts.json: {"ROLE": COUNT}, from the supervisor.
  std::filesystem::path canary_socket;  // Not from the file: the supervisor passes it to a member's canary and relays.
  uint32_t relay_process_count = 0;     // Likewise: the number that it runs, although the file may have changed since.
  std::filesystem::path quarantine_file;
  RoleSettings replica, gateway, relay, controller;
};

// client.toml, with the keys cluster_id, members, ca_file and, optionally, token_file.
struct ClientConfig {
  std::string cluster_id;
  std::vector<net::Endpoint> members;  // Peer addresses.
  std::filesystem::path ca_file;
  std::filesystem::path token_file;
};

NodeConfig load_node_config(const std::filesystem::path& file);
ClientConfig load_client_config(const std::filesystem::path& file);

}  // namespace clustermap
