#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "os/files.h"

namespace clustermap::gateway {

// The client instances that relays have reported, in a sparse file of at most 32 MiB that survives a restart.
// A client's name selects one of 131,072 buckets, each with the hashes of its 32 most recently reported instances, so a
// client that restarts in a loop displaces only the instances of its own bucket. Not thread-safe. Every method throws
// std::system_error on an I/O error.
class InstanceTable {
 public:
  explicit InstanceTable(std::filesystem::path path) : path_(std::move(path)) {}

  void add_instance(std::string_view client_name, std::string_view instance_id);
  bool contains_instance(std::string_view client_name, std::string_view instance_id);

 private:
  const os::File& open_file();

  std::filesystem::path path_;
  std::optional<os::File> file_;
};

}  // namespace clustermap::gateway
