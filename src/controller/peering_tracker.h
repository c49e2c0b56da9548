#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>

#include "controller/peering_schedule.h"
#include "controller/placement_history.h"
#include "controller/status_table.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// Turns the daemons' alive confirmations and acting set requests into batches of commands, each for one epoch, and
// removes the acting sets that are no longer needed, or shortens them to their pool's size. Does no I/O. A request that
// is dropped is repeated by its daemon.
class PeeringTracker {
 public:
  struct Command {
    std::string_view principal;
    std::string body;
    std::string evidence{};  // Without a deadline.
  };

  // These bound an epoch, which delays the fences behind it. The bytes are those of the groups that it
  // writes: about 4,000 sets of three daemons. See journal/peering.md.
  static constexpr size_t kMaxBatchPgCount = 10'000;
  static constexpr size_t kMaxBatchBytes = 96 << 10;
  static constexpr size_t kMaxBatchConfirmationCount = 8192;
  static constexpr size_t kMaxPendingRequestCount = 1 << 20;
  // How long a request waits for the controller to receive the epoch on which it was made.
  static constexpr ServiceTime kMaxEpochWait{1000};
  // After a rejection, commands of that kind pause for this long.
  static constexpr ServiceTime kRejectionDelay{2000};
  static constexpr ServiceTime kCleanupInterval{250};
  static constexpr size_t kCleanupPgCount = 4096;  // In each interval. An erasure PG counts once for each shard.

  // `records` have the topology and the pools.
  PeeringTracker(const RecordReader& records, const StatusTable& reports)
      : records_(records), reports_(reports), locator_(records) {}

  // Call it for every epoch, also while another member leads. See PlacementHistory::add_epoch().
  void add_epoch(const RecordSet& records, EpochNumber epoch,
                 const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now);
  void add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now);
  void clear_notices();
  // While placements lack a quarantined record, a set that is needed may look redundant. A daemon's request stays safe,
  // because it has the hash of its mapping.
  void set_cleanup_suspended(bool is_suspended) { is_cleanup_suspended_ = is_suspended; }

  // Call it on every tick; `epoch` is that of the records. If it returns commands, handle_answers() must follow.
  std::vector<Command> take_batch(EpochNumber epoch, ServiceTime now);
  // `answers` are in the order of the commands, or empty if the batch got none.
  void handle_answers(const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers, ServiceTime now);
  std::vector<pb::ReplicaStatus::Warning> list_warnings(ServiceTime now) const;

 private:
  // Acting sets that grow the map are apart from removals, which its budget always admits.
  enum Kind : uint8_t { kRemoval, kGrowth, kConfirmation, kKindCount };
  struct RequestKey {
    PoolId pool_id = 0;
    uint32_t pg = 0;
    DaemonId sender_id = 0;  // map::kNoDaemon for a cleanup.

    auto operator<=>(const RequestKey&) const = default;
    template <typename Hash>
    // NOLINTNEXTLINE(readability-identifier-naming): Abseil's name.
    friend Hash AbslHashValue(Hash hash, const RequestKey& key) {
      return Hash::combine(std::move(hash), key.pool_id, key.pg, key.sender_id);
    }
  };
  struct Request {
    uint32_t sequence = 0;
    uint64_t mapping_hash = 0;
    map::DaemonList daemons{};
    EpochNumber epoch = 0;           // The sender's.
    EpochNumber decision_epoch = 0;  // 0 from a library of release 0.2.
    ServiceTime time{};
  };
  struct Confirmation {
    EpochNumber epoch = 0;
    ServiceTime time{};
  };

  void store_request(const RequestKey& key, Request request);
  // These two return the daemons to store in place of `set`, or nullopt to keep it.
  std::optional<map::DaemonList> clean_acting_set(const fb::Pool& pool, const map::ActingSet& set);
  std::optional<map::DaemonList> shorten_acting_set(const fb::Pool& pool, const map::ActingSet& set,
                                                    const map::Placement& placement);
  void scan_acting_sets(ServiceTime now);
  bool is_superseded(const RequestKey& key, const Request& request, const fb::Pool& pool,
                     const map::Placement& placement);
  // Returns the daemons to store if the request is current and permitted.
  std::optional<map::DaemonList> check_request(const RequestKey& key, Request& request, const map::ActingSet& stored);
  // These two return the number of requests in the commands that they add.
  size_t add_acting_commands(std::vector<Command>& commands, EpochNumber epoch, ServiceTime now);
  size_t add_alive_command(std::vector<Command>& commands, EpochNumber epoch, ServiceTime now);

  const RecordReader& records_;
  const StatusTable& reports_;
  PgLocator locator_;
  PlacementHistory history_;
  // Requests that `history_` has shown to be superseded, for as long as their library repeats them.
  std::map<RequestKey, Request> superseded_requests_;
  PeeringSchedule schedule_;
  // Each pending request is repeated every second, so that lookup is apart from their order.
  absl::flat_hash_map<RequestKey, Request> requests_;
  absl::btree_set<RequestKey> request_keys_;
  // A batch takes consecutive PGs from here on, so that a wave rewrites each group about once.
  RequestKey next_key_;
  size_t full_batch_size_ = SIZE_MAX;  // Of the last batch, if it was full. Waiting would not enlarge one of that size.
  std::map<DaemonId, Confirmation> confirmations_;
  std::vector<Kind> submitted_kinds_;
  // The records show the last batch from this epoch on.
  EpochNumber result_epoch_ = 0;
  std::array<ServiceTime, kKindCount> resume_times_{};
  std::array<std::string, kKindCount> errors_;  // Of the latest rejections.
  bool is_cleanup_suspended_ = false;
  std::string next_cleanup_key_;
  ServiceTime next_cleanup_time_{};
};

}  // namespace clustermap::controller
