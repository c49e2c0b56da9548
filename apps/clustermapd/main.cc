#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "agent_command.h"
#include "base/encoding.h"
#include "certificate_commands.h"
#include "certificates.h"
#include "client/trial/trial_helper.h"
#include "cluster_directory.h"
#include "file_owner.h"
#include "initial_records.h"
#include "install_command.h"
#include "local_admin.h"
#include "logging.h"
#include "member_commands.h"
#include "net/child_process.h"
#include "net/heartbeat.h"
#include "node.h"
#include "replica/backup.h"
#include "restore.h"
#include "sandbox/fault_bundle.h"
#include "sandbox/worker.h"
#include "write_check.h"

namespace clustermap::server {
namespace {

constexpr int kUsageExitStatus = 2;

void print_backup_summary(const replica::BackupSummary& summary) {
  const nlohmann::ordered_json fields{{"cluster_id", summary.cluster_id},    {"created_ms", summary.created_ms},
                                      {"stale", summary.is_stale},           {"epoch", summary.epoch},
                                      {"hash", encode_hex(summary.hash)},    {"log_index", summary.last_command_index},
                                      {"record_count", summary.record_count}};
  fmt::print("{}\n", fields.dump(2));
}

void save_backup(const NodeConfig& config, const std::filesystem::path& file) {
  const replica::BackupSummary summary = replica::save_backup(config, file);
  print_backup_summary(summary);
  if (!summary.is_stale) return;
  throw std::runtime_error(
      fmt::format("{} is stale: member {} has no quorum, so acknowledged commands may be missing; the file is kept",
                  file.string(), config.member_id));
}

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.set_version_flag("--version", [] {
      return fmt::format("clustermapd {} module {}", CLUSTERMAP_VERSION, get_embedded_module_hash());
    });
    add_setup_commands();
    add_server_commands();
    define_agent_command(*app_.add_subcommand("agent"));
    add_admin_commands();
    add_member_commands(app_);
    add_install_command(app_);
    add_backup_commands();
    add_child_commands();
  }

  int run_command(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : kUsageExitStatus;
    }
    return exit_status_;
  }

 private:
  CLI::App* add_directory_command(CLI::App& parent, const std::string& name, const std::string& description) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("--dir", directory_, "The cluster directory, which holds the CA")->required();
    return command;
  }

  CLI::App* add_node_command(CLI::App& parent, const std::string& name, const std::string& description,
                             const std::function<void(const NodeConfig&)>& action) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("--config", config_file_, "The node's config.toml")->required();
    return command->callback([this, action] { action(load_node_config(config_file_)); });
  }

  void add_setup_commands() {
    CLI::App* init = add_directory_command(app_, "init", "Create the CA, the admin token and one directory per member");
    init->add_option("--members", addresses_,
                     "HOST:PORT,...; PORT is for peers, PORT+1 for HTTPS, PORT+2 for subscribers")
        ->required()
        ->delimiter(',');
    init->add_option("--alternative-names", certificate_options_.alternative_names,
                     "NAME,...: further DNS names or IP addresses in the members' certificates, as of a load balancer")
        ->delimiter(',');
    add_external_ca_option(*init, certificate_options_);
    init->callback([this] {
      create_cluster_directory(directory_, addresses_, certificate_options_);
      for (const auto& file : list_member_configs(directory_)) fmt::print("{}\n", file.parent_path().string());
    });

    add_directory_command(
        app_, "consume-permit",
        "Succeed only once for a cluster, so that a script may then run `member permit` on one member")
        ->callback([this] { consume_cluster_permit(directory_); });

    CLI::App* join =
        add_directory_command(app_, "join", "Create the directory of a member for `clustermapctl member add`");
    join->add_option("--id", member_id_, "The member's id; by default the next unused one")->check(CLI::PositiveNumber);
    join->add_option("--address", address_, "HOST:PORT for peers")->required();
    join->callback([this] { fmt::print("{}\n", create_joining_member(directory_, member_id_, address_).string()); });

    CLI::App* move = add_directory_command(
        app_, "move-member", "Write a member's new address and certificate, for `clustermapctl member update`");
    move->add_option("--id", member_id_, "The member's id")->required();
    move->add_option("--address", address_, "HOST:PORT for peers")->required();
    move->callback([this] { fmt::print("{}\n", move_member(directory_, member_id_, address_).string()); });

    CLI::App* relay =
        add_directory_command(app_, "init-relay", "Create the directory of a relay for a machine of its own");
    relay->add_option("--name", name_, "The relay's name")->required();
    relay->add_option("--address", address_, "HOST:PORT for subscribers")->required();
    relay->add_option("--upstream", addresses_, "HOST:PORT,...: subscriber ports of the relays that are to feed it")
        ->delimiter(',');
    relay->callback(
        [this] { fmt::print("{}\n", create_relay_directory(directory_, name_, address_, addresses_).string()); });

    add_directory_command(app_, "update-members",
                          "Copy the members from `clustermapctl status -o json`, on standard input, into the "
                          "cluster directory")
        ->callback([this] {
          if (isatty(STDIN_FILENO) == 1)
            throw std::runtime_error("expected a pipe from `clustermapctl status -o json`");
          update_members(directory_, std::cin);
        });

    add_certificate_commands(app_);
  }

  void add_server_commands() {
    add_node_command(app_, "run", "Run one member in the foreground", run_node);
    add_node_command(app_, "relay", "Run a relay on a machine of its own", [](const NodeConfig& config) {
      if (config.member_id != 0)
        throw std::runtime_error(config.file.string() +
                                 " belongs to a member; create a relay's with `clustermapd init-relay`");
      run_node(config);
    });
    CLI::App* dev = add_directory_command(app_, "dev", "Run five members on loopback, after `init` if needed");
    dev->add_option("--base-port", base_port_,
                    "Member N listens from this port + 10 * (N - 1); by default unused ports from 7100")
        ->check(CLI::Range(1, 65000));
    dev->callback([this] { run_development_cluster(directory_, base_port_); });
  }

  void add_admin_commands() {
    CLI::App* token = app_.add_subcommand("token", "Manage tokens on a member's own host")->require_subcommand(1);
    add_node_command(*token, "recover", "Create an admin token and print it", [this](const NodeConfig& config) {
      fmt::print("{}\n", create_admin_token(config, name_.empty() ? "recovered-" + generate_random_hex(4) : name_));
    })->add_option("--name", name_, "The new token's name; by default a generated one");

    CLI::App* repair = add_node_command(
        app_, "repair", "Write records through the log, without validation", [this](const NodeConfig& config) {
          fmt::print("applied in epoch {}\n", repair_records(config, assignments_, deleted_keys_));
        });
    repair->add_option("--put", assignments_, "KEY=BASE64");
    repair->add_option("--delete", deleted_keys_, "KEY");

    CLI::App* fault = app_.add_subcommand("fault", "Diagnose a command that trapped")->require_subcommand(1);
    CLI::App* replay = fault->add_subcommand("replay", "Reproduce a trap offline");
    replay->add_option("bundle", file_, "A file from `clustermapctl fault export`")->required();
    replay->callback([this] { exit_status_ = sandbox::run_fault_replay(file_); });
  }

  void add_backup_commands() {
    CLI::App* backup = app_.add_subcommand("backup", "Save, inspect and restore backups")->require_subcommand(1);
    CLI::App* save = add_node_command(*backup, "save", "Back up a running member, on its own host",
                                      [this](const NodeConfig& config) { save_backup(config, file_); });
    save->add_option("file", file_, "The backup to create")->required();

    CLI::App* inspect = backup->add_subcommand("inspect", "Verify a backup and print its summary");
    inspect->add_option("file", file_, "The backup")->required();
    inspect->callback([this] { print_backup_summary(replica::inspect_backup(file_)); });

    add_restore_command(*backup);
  }

  // An empty group hides these from --help.
  void add_child_commands() {
    CLI::App* role = add_node_command(app_, "role", "", [this](NodeConfig config) {
      config.canary_socket = canary_socket_;
      config.relay_process_count = relay_process_count_;
      run_child(name_, config.member_id, [&] { return run_role(config, name_); });
    });
    role->group("")->add_option("--canary-socket", canary_socket_);
    role->add_option("--process-count", relay_process_count_);
    role->add_flag_callback("--send-heartbeats",
                            [] { net::enable_heartbeats(net::ChildProcess::kInheritedDescriptor); });
    role->add_option("name", name_)
        ->required()
        ->check(CLI::IsMember({"replica", "canary", "gateway", "controller", "relay"}));

    CLI::App* worker = app_.add_subcommand("worker")->group("");
    worker->add_option("--module-directory", directory_)->required();
    worker->callback([this] {
      run_child("worker", 0, [this] {
        return sandbox::run_worker(net::ChildProcess::kInheritedDescriptor, directory_, sandbox::get_embedded_module(),
                                   &get_write_check());
      });
    });
  }

  void run_child(const std::string& role, MemberId member_id, const std::function<int()>& run) {
    // Ctrl-C reaches the whole process group, but the supervisor orders the shutdown.
    std::signal(SIGINT, SIG_IGN);
    configure_logging(role, member_id);
    try {
      exit_status_ = run();
    } catch (const std::exception& error) {
      spdlog::critical("role_failed error={}", error.what());
      exit_status_ = 1;
    }
  }

  CLI::App app_{"The clustermap server", "clustermapd"};
  std::string directory_;
  std::string config_file_;
  std::string file_;
  std::string name_;
  std::string address_;
  std::vector<std::string> addresses_;
  CertificateOptions certificate_options_;
  std::vector<std::string> assignments_;
  std::vector<std::string> deleted_keys_;
  MemberId member_id_ = 0;
  uint16_t base_port_ = 0;
  std::string canary_socket_;
  uint32_t relay_process_count_ = 0;
  int exit_status_ = 0;
};

}  // namespace
}  // namespace clustermap::server

int main(int argument_count, char** arguments) try {
  if (clustermap::client::is_trial_helper(arguments[0])) return clustermap::client::run_trial_helper();
  // A child is started as /proc/self/exe, which would be its name in `ps`.
  prctl(PR_SET_NAME, program_invocation_short_name);
  // Failed writes are reported as errors.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return clustermap::server::CommandLine().run_command(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "clustermapd: %s\n", error.what());
  return 1;
}
