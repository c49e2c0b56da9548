#include "replica/replica.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "net/heartbeat.h"
#include "replica/server/member_files.h"
#include "replica/server/server.h"

namespace clustermap::replica {

void check_settings(const NodeConfig& config) { parse_settings(config); }

int run_replica(const NodeConfig& config, const std::string& offered_module_hash,
                const pb::WriteSet& bootstrap_writes) {
  // A file size limit then fails a write as a full disk does.
  std::signal(SIGXFSZ, SIG_IGN);
  Segment::enable_background_population();
  const store::DataDirectory directory = get_data_directory(config);
  std::random_device random;
  std::optional<pb::GenerationStamp> adopted_stamp;
  while (true) {
    const auto recorded_members = read_recorded_members(config);
    // A member that has held an epoch starts no cluster, even with a permit.
    const bool may_bootstrap = !recorded_members && !config.joins_cluster;
    NodeOptions options{.member_id = config.member_id,
                        .seed_configuration = select_seed_members(config, recorded_members),
                        .random_seed = std::uniform_int_distribution<uint64_t>()(random),
                        .offered_module_hash = offered_module_hash,
                        .bootstrap_writes = may_bootstrap ? bootstrap_writes : pb::WriteSet(),
                        .settings = parse_settings(config),
                        .adopted_stamp = std::exchange(adopted_stamp, std::nullopt)};
    try {
      // Runs after the Server's destructor. Checking the store and opening it again may take any time.
      const absl::Cleanup heartbeat_suspender = [] { net::suspend_heartbeats(); };
      Server server(config, std::move(options));
      if (server.run_event_loop() == Server::Exit::kTerminated) return 0;
      adopted_stamp = server.get_superseding_stamp();
    } catch (const store::CorruptionError& error) {
      spdlog::error("store_corrupt error={}", error.what());
      directory.archive_store();
      continue;
    } catch (const store::StoreError& error) {
      spdlog::error("store_failed error={}", error.what());
      if (!directory.archive_unreadable_store()) throw;
      continue;
    }
    if (adopted_stamp) {
      spdlog::warn("generation_superseded generation={} archive={}", adopted_stamp->generation(),
                   directory.archive_store("before-restore").string());
    } else {
      // A read by a compaction or by the scrubber may have caused the failure.
      directory.archive_unreadable_store();
    }
  }
}

}  // namespace clustermap::replica
