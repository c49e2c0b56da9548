#include "install_command.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "file_owner.h"
#include "node.h"
#include "os/file_sync.h"
#include "replica/server/member_files.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;

// data/ may be a file system of its own, so the two parts of an archive are extracted beside their destinations.
constexpr std::string_view kStagingPath = "incoming";
constexpr std::string_view kDataStagingPath = "data/incoming";

void extract_standard_input(const fs::path& directory) {
  const std::string transformation =
      fmt::format(R"(s,^\(\./\)\?,{0}/,;s,^{0}/data\(/\|$\),{1}/,)", kStagingPath, kDataStagingPath);
  const std::array arguments{"tar",
                             "--extract",
                             "--file=-",
                             "--no-same-owner",
                             "--directory",
                             directory.c_str(),
                             "--transform",
                             transformation.c_str(),
                             static_cast<const char*>(nullptr)};
  pid_t process_id = 0;
  if (const int error =
          posix_spawnp(&process_id, "tar", nullptr, nullptr, const_cast<char**>(arguments.data()), environ))
    throw std::system_error(error, std::generic_category(), "cannot run tar");
  int status = 0;
  if (waitpid(process_id, &status, 0) < 0 || status != 0)
    throw std::runtime_error("cannot extract the archive on standard input; no file is replaced");
}

// In the order of their names, so that ca.pem precedes the identity.pem that it verifies.
std::set<fs::path> list_regular_files(const fs::path& directory) {
  std::set<fs::path> files;
  if (!fs::exists(directory)) return files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (!entry.is_regular_file() || entry.is_symlink())
      throw std::runtime_error(fmt::format("{} in the archive is no regular file", entry.path().filename().string()));
    files.insert(entry);
  }
  return files;
}

void move_files(const std::set<fs::path>& files, const fs::path& directory) {
  for (const fs::path& file : files) {
    os::sync_path(file);
    fs::rename(file, directory / file.filename());
    os::sync_path(directory);
  }
}

bool has_member_config(const fs::path& directory, const NodeConfig& config) try {
  const NodeConfig installed = load_node_config(directory / "config.toml");
  return installed.member_id == config.member_id && installed.cluster_id == config.cluster_id;
} catch (const std::runtime_error&) {
  return false;
}

// `config` is that of the archive.
void install_member_data(const fs::path& directory, NodeConfig config) {
  config.file = directory / config.file.filename();
  config.data_directory = directory / config.data_directory.filename();
  const store::DataDirectory data = replica::get_data_directory(config);
  const fs::path staged_store = directory / kDataStagingPath / data.get_store_path().filename();
  if (!fs::exists(staged_store)) {
    if (!has_member_config(directory, config)) data.check_owner();
    return;
  }
  lock_node(directory);
  const fs::path modules_name = config.module_directory.filename();
  const std::set<fs::path> modules = list_regular_files(directory / kDataStagingPath / modules_name);
  fs::create_directory(config.data_directory / modules_name);
  data.install_export(staged_store);
  move_files(modules, config.data_directory / modules_name);
}

void install_files(const fs::path& directory) {
  if (isatty(STDIN_FILENO) == 1) throw std::runtime_error("expected a tar archive on standard input");
  switch_to_owner(directory, RootAccess::kKeep);
  const auto remove_staged_files = [&] {
    std::error_code ignored_error;
    for (const std::string_view path : {kStagingPath, kDataStagingPath})
      fs::remove_all(directory / path, ignored_error);
  };
  remove_staged_files();
  const absl::Cleanup cleanup = remove_staged_files;
  extract_standard_input(directory);
  const std::set<fs::path> files = list_regular_files(directory / kStagingPath);
  if (files.empty()) throw std::runtime_error("the archive on standard input has no file");
  if (const fs::path config_file = directory / kStagingPath / "config.toml"; files.contains(config_file)) {
    if (NodeConfig config = load_node_config(config_file); config.member_id != 0)
      install_member_data(directory, std::move(config));
  } else if (fs::exists(directory / kDataStagingPath)) {
    throw std::runtime_error("the archive on standard input has data/ without config.toml");
  }
  move_files(files, directory);
}

}  // namespace

void add_install_command(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  app.add_subcommand("install", "Durably replace a node's files with those of a tar archive on standard input")
      ->callback([directory] { install_files(fs::canonical(*directory)); })
      ->add_option("directory", *directory, "The directory of the node's config.toml")
      ->required()
      ->check(CLI::ExistingDirectory);
}

}  // namespace clustermap::server
