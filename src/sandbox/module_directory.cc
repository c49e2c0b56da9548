#include "sandbox/module_directory.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/encoding.h"
#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::sandbox {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".module";
constexpr size_t kMaxInactiveModuleCount = 2;

fs::path make_module_path(const fs::path& directory, std::string_view hash) {
  return directory / std::string(hash).append(kExtension);
}

std::string compute_checksum(std::string_view hash, const pb::KeptModule& module) {
  return std::string(to_view(compute_sha256({hash, module.wasm(), module.shared_object()})));
}

void write_kept_module(const fs::path& directory, std::string_view hash, const EmbeddedModule& module) try {
  pb::KeptModule kept;
  kept.set_wasm(std::string(module.wasm));
  kept.set_shared_object(std::string(module.shared_object));
  kept.set_checksum(compute_checksum(hash, kept));
  fs::create_directories(directory);
  // No fsync: on a slow disk the worker would count as stalled, and the next start replaces a torn file.
  const fs::path temporary_path = directory / fmt::format("{}.tmp", getpid());
  std::ofstream file(temporary_path, std::ios::binary);
  if (!kept.SerializeToOstream(&file) || !file.flush()) {
    const int error_number = errno;
    fs::remove(temporary_path);
    throw std::system_error(error_number, std::generic_category(), temporary_path);
  }
  fs::rename(temporary_path, make_module_path(directory, hash));
} catch (const std::system_error& error) {
  spdlog::warn("module_not_kept module={} error={}", hash, error.what());
}

}  // namespace

std::string compute_module_hash(std::string_view wasm) { return encode_hex(to_view(compute_sha256({wasm}))); }

std::optional<pb::KeptModule> read_kept_module(const fs::path& directory, std::string_view hash) try {
  const fs::path path = make_module_path(directory, hash);
  pb::KeptModule module;
  if (module.ParseFromString(os::read_file(path)) && module.checksum() == compute_checksum(hash, module)) return module;
  spdlog::warn("kept_module_corrupt path={}", path.string());
  return std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

std::vector<std::string> update_module_directory(const fs::path& directory, const EmbeddedModule& module,
                                                 std::optional<std::string_view> active_hash) {
  if (directory.empty()) return {};
  const std::string embedded_hash = compute_module_hash(module.wasm);
  if (!read_kept_module(directory, embedded_hash)) write_kept_module(directory, embedded_hash, module);

  // The member's other workers change the directory concurrently.
  std::error_code ignored_error;
  std::multimap<fs::file_time_type, std::string, std::greater<>> newest_first;
  for (const auto& entry : fs::directory_iterator(directory, ignored_error)) {
    if (entry.path().extension() != kExtension || entry.path().stem() == embedded_hash) continue;
    newest_first.emplace(entry.last_write_time(ignored_error), entry.path().stem());
  }
  std::vector<std::string> hashes;
  size_t inactive_count = 0;
  for (const auto& [write_time, hash] : newest_first) {
    if (active_hash && hash != active_hash && ++inactive_count > kMaxInactiveModuleCount) {
      fs::remove(make_module_path(directory, hash), ignored_error);
    } else {
      hashes.push_back(hash);
    }
  }
  return hashes;
}

}  // namespace clustermap::sandbox
