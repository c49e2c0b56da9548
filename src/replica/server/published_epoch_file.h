#pragma once

#include "net/background_thread.h"
#include "replica/server/role_service.h"

namespace clustermap::replica {

// Records beside config.toml the epochs that the relays got before a slow store had synced them.
class PublishedEpochFile {
 public:
  // Passes the last recorded epoch that follows from its stored one to `node`, and the epochs up to it to `roles`.
  PublishedEpochFile(net::EventLoop& loop, const NodeConfig& config, Node& node, RoleService& roles);

  // Call these for each publication of Stage::kChosen. Threads write and sync the file.
  void record_delta(const pb::EpochDelta& delta);
  // Records only the number of the epoch.
  void record_snapshot();
  // Call it after each flush of the Node.
  void drop_synced_deltas();
  // An epoch that an earlier process has published and that the Node lacks, or 0.
  EpochNumber get_lost_epoch() const;

 private:
  struct Record {
    EpochNumber epoch;
    std::string bytes;  // The size of an encoded EpochDelta, and that message.
    net::Clock::time_point publication_time{};
  };

  void add_record(Record record);
  void write_records();
  // A sync of this file delays those of the votes on the same device, and is needless once the store has the epochs. It
  // therefore starts only when a record has waited for the store twice as long as the previous sync took.
  void sync_file();
  void check_result(const std::string& error);

  const std::filesystem::path path_;
  const Node& node_;
  std::deque<Record> records_;  // Of the epochs that the store has not synced.
  size_t record_bytes_ = 0;
  size_t unwritten_count_ = 0;        // Of the last `records_`.
  std::optional<size_t> file_bytes_;  // Absent if the file may end in an incomplete record.
  net::Clock::duration sync_deferral_{};
  bool needs_replacement_ = false;
  bool has_synced_directory_ = false;
  bool is_writing_ = false;
  bool is_syncing_ = false;
  bool needs_sync_ = false;
  bool has_logged_failure_ = false;
  // A write must not wait for a slow sync, because the page cache outlasts a crash of the process.
  net::BackgroundThread writer_thread_;
  net::BackgroundThread sync_thread_;
};

}  // namespace clustermap::replica
