#pragma once

#include <functional>
#include <random>

#include "protocol/epoch.pb.h"
#include "restore/plan.h"

// A model of a cluster that has real records, but no consensus and no network: one log of chosen states, of which each
// member, backup and subscriber holds a prefix.
namespace clustermap::restore_simulation {

using restore::Input;
using restore::State;

// Counts the decisions and the outcomes, by name.
using Statistics = std::map<std::string, uint64_t>;

// Only an entry that was never chosen writes this record.
inline constexpr std::string_view kUnchosenEntryKey = "t/unchosen";
// Each command that changes the map writes two records with its own name: one in the map, and one that stands for its
// result in the history. The value of the second is the result's epoch.
inline constexpr std::string_view kEffectPrefix = "t/effect/";
inline constexpr std::string_view kResultPrefix = "s/result/";

std::vector<std::string> list_keys(const RecordSet& records, std::string_view prefix);
// Considers only the published sections.
bool has_unsealed_writes(const State& state);

// Throws std::runtime_error with `violation` unless `condition` holds.
void check_promise(bool condition, const std::string& violation);

struct MemberDirectory {
  std::optional<Input> store{};
  std::vector<Input> archives{};
  std::optional<restore::CounterObservation> counters{};
  RecordSet revocations{};
  bool is_cut_off = false;  // Its files no longer follow the log.
};

struct Daemon {
  State cache{};  // Has only the published sections. Its epoch is 0 if the cache is lost.
  State previous_cache{};
  std::map<uint64_t, std::string> epoch_hashes{};  // Of the epochs that its files still have.
  EpochNumber high_water_mark = 0;
  std::string mark_hash{};  // Empty in a mark of release 0.6.
  bool has_reliable_mark = false;
  bool is_connected = true;
};

// A fence, a revoked client or a denied key, whose barrier has succeeded.
struct Restriction {
  bool is_record_present;  // A client is revoked by the deletion of its record.
  std::set<DaemonId> confirming_ids;
};

class World {
 public:
  explicit World(uint64_t seed);

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  bool draw_chance(int percent) { return std::cmp_less(draw_below(100), percent); }
  std::string draw_bytes();
  auto& draw_element(auto& range) { return *std::next(std::begin(range), draw_below(std::size(range))); }
  void advance_time(int64_t min_ms, int64_t max_ms) {
    now_ms += min_ms + static_cast<int64_t>(draw_below(max_ms - min_ms));
  }

  const State& get_state() const { return log_.back().state; }
  std::set<MemberId> list_members() const;
  std::set<DaemonId> list_up_daemons() const;

  // Applies a command, or injects a fault that leaves a quorum.
  void run_random_step();
  // Rolls the members back to an earlier entry, from which they continue while the daemons with later epochs are
  // paused. Some members keep the first branch.
  void fork_generation();
  // Applies a command while the generation is restoring, and writes it to the store of `member_id`.
  void apply_restoring_command(MemberId member_id);
  // Stops every member, each at some recent position of the log, and destroys some of their files.
  void lose_majority();
  // Replaces the log with the first state of `plan`, which `member_id` made at `clock_time_ms`.
  void start_generation(const restore::Plan& plan, MemberId member_id, int64_t clock_time_ms);
  void finish_restore(const pb::WriteSet& writes);
  // Returns false if the daemon refuses the current map.
  bool try_feed_daemon(Daemon& daemon);

  int64_t now_ms = 1'800'000'000'000;
  MemberId last_member_id = 5;
  std::map<MemberId, MemberDirectory> directories;  // Also those of former members.
  std::vector<Input> copies;                        // Backups, and snapshots of members' disks.
  std::map<DaemonId, Daemon> daemons;
  std::map<std::string, Restriction> restrictions;  // By record key.
  std::set<std::string> token_hashes;               // Of every secret that was ever issued.
  std::set<std::string> unchosen_chain_hashes;      // Of the states whose entries were accepted, but never chosen.
  bool has_forked = false;
  // Is called with each epoch or pool id that is used again, and with the generation that first used it.
  std::function<void(const std::string& description, const std::string& generation)> on_repeated_number;

 private:
  struct Entry {
    State state;
    uint64_t ballot;
    bool is_empty = false;  // The first entry of a ballot.
  };
  using Change = std::function<void(RecordSet& records, CommandIndex version)>;

  State derive_state(const State& previous, const Change& change);
  void commit_change(const Change& change);
  void record_epoch(EpochNumber epoch);
  void record_pool_id(PoolId pool_id);
  // The store knows that `chosen_count` entries are chosen, and has accepted `accepted_count`.
  Input make_store(size_t chosen_count, size_t accepted_count) const;
  void write_directory(MemberDirectory& directory, size_t chosen_count, size_t accepted_count) const;
  void accept_unchosen_entry(MemberDirectory& directory);
  void commit_restriction(const std::string& key, bool is_record_present, const Change& change);
  void set_daemon_state(DaemonId id, bool is_up);
  void change_access();
  void change_topology();
  void inject_member_fault();
  void inject_daemon_fault();

  std::mt19937_64 random_;
  std::vector<Entry> log_;
  uint64_t ballot_ = 1;
  bool is_on_second_branch_ = false;
  // Of the generation's states on the current branch.
  std::map<uint64_t, std::string> epoch_hashes_, chain_hashes_;
  std::map<std::string, EpochNumber> last_epochs_;  // By generation.
  std::map<PoolId, std::string> pool_generations_;
};

}  // namespace clustermap::restore_simulation
