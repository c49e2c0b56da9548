#pragma once

#include "replica/restore.h"
#include "restore/input.h"

namespace clustermap::server {

// Reads the files that a restore is given, and changes none. Methods throw std::runtime_error, with a message that
// names the path, if a file is not of this cluster or is unusable. A damaged store is reported in the Evidence instead.
class InputReader {
 public:
  InputReader(const NodeConfig& config, replica::MemberRestore& restore) : config_(config), restore_(restore) {}

  void add_backup(const std::filesystem::path& file);
  void add_cache(const std::filesystem::path& directory);
  // Reads the member's store, its archived stores, and the files beside its config.toml.
  void add_member_directory(const std::filesystem::path& directory);

  // Reads the hashes with which the inputs' histories are compared. Call it after the last input is added.
  const restore::Evidence& complete_evidence();
  // Returns the index of the input that is at `path`, or else of the first one below it.
  size_t find_input(const std::filesystem::path& path) const;

 private:
  // Returns the damage, or an empty string. `synced_epoch` is 0 or the last one that the store has synced.
  std::string add_store(const std::filesystem::path& path, EpochNumber synced_epoch);

  const NodeConfig& config_;
  replica::MemberRestore& restore_;
  restore::Evidence evidence_;
  std::map<std::string, pb::ReplicatedState> backup_states_;  // By Input::name.
};

}  // namespace clustermap::server
