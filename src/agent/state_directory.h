#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/cache/map_cache.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::agent {

// The host's disk cache: the map, and the relay's last admission, with which a restarted agent serves while the cluster
// is unreachable. A thread of its own writes in batches, so a slow disk delays no epoch. Losing a file costs a
// download.
class StateDirectory {
 public:
  using Admission = pb::RelayEvent::AgentAdmission;

  // An admission is loaded only for the `identity` that stored it.
  // Throws ClientError `cache_locked`, or std::system_error.
  StateDirectory(const std::filesystem::path& directory, std::string identity);

  // Call these two once, before the others.
  feed::VerifiedEpochPtr load_epoch();
  std::optional<Admission> load_admission() const;

  // Only for its thread-safe functions.
  const client::MapCache& get_cache() const { return cache_; }
  void store_epoch(feed::VerifiedEpochPtr epoch);
  // nullopt deletes it.
  void store_admission(const std::optional<Admission>& admission);
  bool has_write_error() const { return has_write_error_; }

 private:
  void run_writer(const std::stop_token& stop_token);
  void write_batch(const client::EpochBatch& batch);
  std::string add_checksum(std::string_view contents) const;

  std::filesystem::path admission_file_;
  std::string identity_;
  client::MapCache cache_;
  std::atomic<bool> has_write_error_ = false;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  client::EpochBatch batch_;
  std::optional<std::string> pending_admission_;  // The contents of the file.
  bool is_urgent_ = false;
  std::jthread writer_;  // Declared last: it writes what is pending before the other members are destroyed.
};

}  // namespace clustermap::agent
