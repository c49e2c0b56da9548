#pragma once

#include "net/background_thread.h"
#include "replica/node.h"

namespace clustermap::replica {

// Records beside config.toml the last epoch that the relays got before a slow store had synced it.
class PublishedEpochFile {
 public:
  PublishedEpochFile(net::EventLoop& loop, const NodeConfig& config, const Node& node);

  // Call it after each flush of the Node. A thread writes and syncs the file.
  void record_epoch();
  // An epoch that an earlier process has published and that the Node lacks, or 0. Always 0 from 10 s after the start.
  EpochNumber get_lost_epoch() const;

 private:
  const std::filesystem::path path_;
  const Node& node_;
  const net::Clock::time_point refusal_deadline_;
  EpochNumber epoch_;
  EpochNumber written_epoch_ = epoch_;
  bool is_writing_ = false;
  bool has_logged_failure_ = false;
  net::BackgroundThread writer_thread_;
};

}  // namespace clustermap::replica
