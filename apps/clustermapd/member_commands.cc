#include "member_commands.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/encoding.h"
#include "file_owner.h"
#include "net/event_loop.h"
#include "node.h"
#include "os/file_sync.h"
#include "replica/server/member_files.h"
#include "replica/server/start_permit.h"
#include "store/store_export.h"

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
    if (fs::is_regular_file(file) && !has_position && file.filename() != store::kDestinationFileName)
      fs::copy(file, directory);
  }
  const fs::path data_directory = directory / config.data_directory.filename();
  fs::create_directory(data_directory);
  if (fs::exists(config.module_directory)) {
    fs::copy(config.module_directory, data_directory / config.module_directory.filename(), fs::copy_options::recursive);
  }
  const os::File root(directory, O_RDONLY | O_DIRECTORY);
  root.check_result(syncfs(root.get_descriptor()), "cannot sync ");
}

void export_member(const fs::path& config_file, const fs::path& directory, const std::string& destination) {
  const NodeConfig config = lock_member(config_file);
  store::DataDirectory data = replica::get_data_directory(config);
  data.check_exportable();
  create_export_directory(config, directory);
  copy_member_files(config, directory);
  data.export_store(directory / config.data_directory.filename() / data.get_store_path().filename(),
                    net::get_unix_time_ms() + kPermitLifetime.count(), destination);
  fmt::print("member {} is retired here; within 24 hours, {} {}\n", config.member_id,
             destination.empty() ? "start it from" : "run `clustermapd install` at the destination on an archive of",
             directory.string());
}

std::string parse_destination(const std::string& text) {
  const std::string destination = decode_hex(text).value_or("");
  if (destination.size() == store::kDestinationBytes) return destination;
  throw CLI::ValidationError("--destination",
                             fmt::format("'{}' is not the output of `clustermapd member prepare`", text));
}

void prepare_destination(const fs::path& directory) {
  switch_to_owner(directory, RootAccess::kKeep);
  lock_node(directory);
  fmt::print("{}\n", encode_hex(store::DataDirectory(directory / "data", directory).prepare_destination()));
}

void adopt_member(const fs::path& config_file) {
  const NodeConfig config = lock_member(config_file);
  os::sync_directory_files(config.file.parent_path());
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
    std::string destination;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* member =
      app.add_subcommand("member", "Move a stopped member's store, or permit a first start")->require_subcommand(1);
  const auto add_command = [&](const std::string& name, const std::string& description) {
    CLI::App* command = member->add_subcommand(name, description);
    command->add_option("--config", options->config_file, "The member's config.toml")->required();
    return command;
  };
  member->add_subcommand("prepare", "Print the id by which one export can name this machine as its destination")
      ->callback([options] { prepare_destination(fs::absolute(options->directory)); })
      ->add_option("directory", options->directory, "The directory in which the member will run")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::App* export_command = add_command("export", "Retire the store, and write the directory of its successor");
  export_command->callback(
      [options] { export_member(options->config_file, fs::absolute(options->directory), options->destination); });
  export_command->add_option("directory,--output", options->directory, "The directory to create")->required();
  export_command->add_option_function<std::string>(
      "--destination", [options](const std::string& text) { options->destination = parse_destination(text); },
      "The output of `member prepare` where the export is to start; without it, only the created directory can start");
  add_command("permit", "Declare that this cluster has never run, so that its empty members may create it")
      ->callback([options] { permit_start(options->config_file); });
  add_command("adopt", "Declare that no other copy of this store will ever run again")->callback([options] {
    adopt_member(options->config_file);
  });
}

}  // namespace clustermap::server
