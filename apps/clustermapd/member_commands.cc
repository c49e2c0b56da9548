#include "member_commands.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "file_owner.h"
#include "net/event_loop.h"
#include "node.h"
#include "replica/server/member_files.h"
#include "replica/server/start_permit.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;

// An archive of the export that is found later must not roll the member back to the day of the move.
constexpr std::chrono::milliseconds kPermitLifetime = std::chrono::hours(24);

NodeConfig lock_member(const fs::path& config_file) {
  NodeConfig config = load_node_config(config_file);
  if (config.member_id == 0) throw std::runtime_error(config.file.string() + " belongs to a relay, which has no store");
  switch_to_owner(config.file.parent_path(), RootAccess::kKeep);
  lock_node(config);
  return config;
}

void create_export_directory(const NodeConfig& config, const fs::path& directory) {
  const fs::path relative_path = fs::relative(directory, config.file.parent_path());
  if (*relative_path.begin() != "..") {
    throw std::runtime_error(fmt::format("{} is inside the member's directory", directory.string()));
  }
  if (!fs::create_directories(directory) && !fs::is_empty(directory)) {
    throw std::runtime_error(fmt::format("{} is not empty", directory.string()));
  }
  fs::permissions(directory, fs::perms::owner_all);
}

// Copies all that the successor needs except the store. The recorded sync position describes only this machine's.
void copy_member_files(const NodeConfig& config, const fs::path& directory) {
  for (const fs::path& file : fs::directory_iterator(config.file.parent_path())) {
    const bool has_position = file.filename() == store::MemberJournal::kFileName ||
                              file.filename() == compat::ProgressFiles::kPositionFileName;
    if (fs::is_regular_file(file) && !has_position) fs::copy(file, directory);
  }
  const fs::path data_directory = directory / config.data_directory.filename();
  fs::create_directory(data_directory);
  if (fs::exists(config.module_directory)) {
    fs::copy(config.module_directory, data_directory / config.module_directory.filename(), fs::copy_options::recursive);
  }
  const os::File root(directory, O_RDONLY | O_DIRECTORY);
  root.check_result(syncfs(root.get_descriptor()), "cannot sync ");
}

void export_member(const fs::path& config_file, const fs::path& directory) {
  const NodeConfig config = lock_member(config_file);
  store::DataDirectory data = replica::get_data_directory(config);
  data.check_exportable();
  create_export_directory(config, directory);
  copy_member_files(config, directory);
  data.export_store(directory / config.data_directory.filename() / data.get_store_path().filename(),
                    net::get_unix_time_ms() + kPermitLifetime.count());
  fmt::print("member {} is retired here; start it from {}, or from one copy of that, within 24 hours\n",
             config.member_id, directory.string());
}

void adopt_member(const fs::path& config_file) {
  const NodeConfig config = lock_member(config_file);
  const bool is_adopted = replica::get_data_directory(config).adopt_store();
  fmt::print("the store of member {} {}\n", config.member_id,
             is_adopted ? "is adopted; it recovers from its peers at the next start" : "is neither a copy nor retired");
}

// The member may be running, and notices the permit by itself.
void permit_start(const fs::path& config_file) {
  const NodeConfig config = load_node_config(config_file);
  if (config.member_id == 0 || config.joins_cluster)
    throw std::runtime_error(config.file.string() + " does not belong to a member that `init` has created");
  switch_to_owner(config.file.parent_path(), RootAccess::kKeep);
  if (replica::read_recorded_members(config)) {
    throw std::runtime_error(fmt::format(
        "cluster {} has started before; if its data is lost, run `clustermapd backup restore`", config.cluster_id));
  }
  replica::write_start_permit(config.file.parent_path(), net::get_unix_time_ms());
  fmt::print("the members may create an empty cluster within one hour\n");
}

}  // namespace

void add_member_commands(CLI::App& app) {
  struct Options {
    std::string config_file;
    std::string directory;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* member =
      app.add_subcommand("member", "Move a stopped member's store, or permit a first start")->require_subcommand(1);
  const auto add_command = [&](const std::string& name, const std::string& description) {
    CLI::App* command = member->add_subcommand(name, description);
    command->add_option("--config", options->config_file, "The member's config.toml")->required();
    return command;
  };
  add_command("export", "Retire the store, and write the directory of its successor")
      ->callback([options] { export_member(options->config_file, fs::absolute(options->directory)); })
      ->add_option("directory,--output", options->directory, "The directory to create")
      ->required();
  add_command("permit", "Declare that this cluster has never run, after the permit of `init` has expired")
      ->callback([options] { permit_start(options->config_file); });
  add_command("adopt", "Declare that no other copy of this store will ever run again")->callback([options] {
    adopt_member(options->config_file);
  });
}

}  // namespace clustermap::server
