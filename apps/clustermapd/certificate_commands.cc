#include "certificate_commands.h"

#include <fmt/core.h>

#include "certificates.h"
#include "cluster_directory.h"
#include "os/files.h"

namespace clustermap::server {
namespace {

constexpr int kMaxValidityDays = 30 * 365;

struct Options {
  std::string directory;
  std::string node_name;
  std::string key;
  std::string certificate_file;
  CertificateOptions certificate;
  int validity_days = kDefaultCertificateDays;
};

CLI::App* add_directory_command(CLI::App& parent, Options& options, const std::string& name,
                                const std::string& description) {
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_option("--dir", options.directory, "The cluster directory, which holds the CA")->required();
  return command;
}

void add_validity_option(CLI::App& command, Options& options) {
  command.add_option("--days", options.validity_days, "Validity in days")
      ->check(CLI::Range(1, kMaxValidityDays))
      ->capture_default_str();
}

// `text` is a key's SHA-256 or the path of a certificate.
net::PeerIdentity find_identity(const std::string& text) {
  if (const auto key_sha256 = net::parse_key_sha256(text)) return {.key_sha256 = *key_sha256};
  return read_identity(os::read_file(text));
}

void print_paths(const std::vector<std::filesystem::path>& paths) {
  for (const std::filesystem::path& path : paths) fmt::print("{}\n", path.string());
}

}  // namespace

void add_external_ca_option(CLI::App& command, CertificateOptions& options) {
  command
      .add_option("--external-ca", options.external_ca_file,
                  "The certificate of your own root CA; each node then gets a request.csr for `certificate install`")
      ->check(CLI::ExistingFile);
}

void add_certificate_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& certificate = *app.add_subcommand("certificate", "Manage node certificates")->require_subcommand(1);

  CLI::App* issue = add_directory_command(
      certificate, *options, "issue",
      "Write a new identity.pem, which a running node reloads, or with an external CA request.csr");
  issue->add_option("--node", options->node_name, "member-ID or relay-NAME")->required();
  add_validity_option(*issue, *options);
  issue->callback(
      [options] { print_paths({renew_certificate(options->directory, options->node_name, options->validity_days)}); });

  CLI::App* install = add_directory_command(certificate, *options, "install",
                                            "Write identity.pem from an external CA's answer to request.csr");
  install->add_option("--node", options->node_name, "member-ID or relay-NAME")->required();
  install->add_option("file", options->certificate_file, "The certificate and any intermediate CAs")->required();
  install->callback([options] {
    print_paths(
        {install_certificate(options->directory, options->node_name, os::read_file(options->certificate_file))});
  });

  CLI::App* set_names = add_directory_command(certificate, *options, "set-names",
                                              "Replace the members' alternative names, and issue their certificates");
  set_names
      ->add_option("names", options->certificate.alternative_names, "DNS names or IP addresses, as of a load balancer")
      ->delimiter(',');
  add_validity_option(*set_names, *options);
  set_names->callback([options] {
    print_paths(
        set_alternative_names(options->directory, options->certificate.alternative_names, options->validity_days));
  });

  CLI::App* deny = add_directory_command(certificate, *options, "deny",
                                         "Add a key to each denied_keys.txt, which needs no quorum, and print it");
  deny->add_option("key", options->key, "A certificate file, or the SHA-256 of its key")->required();
  deny->callback([options] {
    const net::PeerIdentity identity = find_identity(options->key);
    deny_key(options->directory, identity);
    fmt::print("{}\n", identity.key_sha256);
  });

  CLI::App& authority = *app.add_subcommand("ca", "Replace the certificate authority")->require_subcommand(1);
  CLI::App* rotate = add_directory_command(authority, *options, "rotate",
                                           "Create a new CA beside the old one, and a new identity.pem for each node");
  add_validity_option(*rotate, *options);
  add_external_ca_option(*rotate, options->certificate);
  rotate->callback([options] {
    print_paths(rotate_authority(options->directory, options->validity_days, options->certificate.external_ca_file));
  });
  add_directory_command(authority, *options, "retire", "Remove every CA but the newest from each ca.pem")
      ->callback([options] { print_paths(retire_old_authorities(options->directory)); });
}

}  // namespace clustermap::server
