#pragma once

#include <filesystem>
#include <istream>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/peer_identity.h"

// The operator's directory: the CA, the first admin token, client.toml, and one self-contained directory per node.
// These functions throw std::runtime_error.
namespace clustermap::server {

inline constexpr int kDefaultCertificateDays = 5 * 365;

bool is_cluster_directory(const std::filesystem::path& directory);

// With an external CA, whatever would issue a node's certificate writes request.csr to
// the node's directory, and install_certificate() completes it.
struct CertificateOptions {
  std::filesystem::path external_ca_file;      // Empty for a CA of the cluster's own.
  std::vector<std::string> alternative_names;  // In every member's certificate, beside its host.
};

// Member N gets member_addresses[N - 1]. Refuses to overwrite a cluster.
void create_cluster_directory(const std::filesystem::path& directory, const std::vector<std::string>& member_addresses,
                              const CertificateOptions& options = {});

// Deletes the start permits in `directory`. Throws unless one is valid, which it is in no copy of the directory.
void consume_cluster_permit(const std::filesystem::path& directory);

// Returns the config.toml of every member in `directory`.
std::vector<std::filesystem::path> list_member_configs(const std::filesystem::path& directory);

// Each returns the node's directory. `member_id` 0 selects the next unused id.
std::filesystem::path create_joining_member(const std::filesystem::path& directory, MemberId member_id,
                                            const std::string& address);
std::filesystem::path create_relay_directory(const std::filesystem::path& directory, const std::string& name,
                                             const std::string& address,
                                             const std::vector<std::string>& upstream_addresses);

// Writes the new address of a member to every file that has it, and issues a certificate for the new host. Returns the
// member's directory.
std::filesystem::path move_member(const std::filesystem::path& directory, MemberId member_id,
                                  const std::string& address);

// Writes the members in `status_json`, a /v1/status document, to client.toml, nodes.toml and the config.toml of each
// current node. Refuses a status that is stale or from another cluster.
void update_members(const std::filesystem::path& directory, std::istream& status_json);

// Replaces the key and certificate of `node_name`, such as "member-1", and returns their file.
std::filesystem::path renew_certificate(const std::filesystem::path& directory, const std::string& node_name,
                                        int validity_days);

// Replaces the alternative names, renews every member's certificate, and returns their files.
std::vector<std::filesystem::path> set_alternative_names(const std::filesystem::path& directory,
                                                         const std::vector<std::string>& names, int validity_days);
// Verifies the external CA's answer to the request of `node_name`, and returns the node's new identity.pem.
std::filesystem::path install_certificate(const std::filesystem::path& directory, const std::string& node_name,
                                          const std::string& bundle);

// Adds the key of `identity` to the deny list of `directory`, and copies that list to each node's directory.
void deny_key(const std::filesystem::path& directory, const net::PeerIdentity& identity);

// Each updates ca.pem and every node's files, and returns the nodes' directories. The first adds a new CA, which from
// then on issues all certificates. The second removes the other CAs.
std::vector<std::filesystem::path> rotate_authority(const std::filesystem::path& directory, int validity_days,
                                                    const std::filesystem::path& external_ca_file);
std::vector<std::filesystem::path> retire_old_authorities(const std::filesystem::path& directory);

}  // namespace clustermap::server
