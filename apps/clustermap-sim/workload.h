#pragma once

#include <functional>
#include <random>
#include <unordered_map>

#include "clustermap-sim/command.h"
#include "clustermap-sim/reference_map.h"
#include "records/record_set.h"

namespace clustermap::sim {

// Prefix of the effect keys of records that a subscriber cannot look up. They do not exist when the load starts.
inline constexpr std::string_view kUnpublishedPrefix = "unpublished/";

// Generates the reference mix of commands, with Zipf-distributed keys. Not thread-safe.
class Workload {
 public:
  // `records` holds the reference map. Without `supports_injection`, a poison command is replaced by one that is
  // refused or rejected in the ordinary way.
  Workload(RecordSet records, MapSize size, CommandMix mix, bool supports_injection, uint64_t seed);

  Command generate_command();
  // Returns a command that overwrites `count` records, so that it is applied whatever precedes it.
  Command generate_updates(uint32_t count);
  // Returns 5,000 fences of targets that no other command names, or one reweight for each daemon.
  std::vector<Command> generate_mass_change(MassChange kind);

  // A command that a test build refuses with a fault, and a production build without one.
  static std::string format_injection_probe();
  // Commands that remove the unpublished records. Each is rejected if its record does not exist.
  static std::vector<std::string> list_cleanup_commands();

 private:
  uint32_t draw_uniform(size_t count);
  uint32_t draw_zipf(uint32_t count);
  DaemonId draw_override_daemon();
  // Differs from the previous value for `key`: a command that changes nothing makes no epoch, and would count as
  // propagated at once.
  uint64_t draw_new_value(const std::string& key, const std::function<uint64_t()>& draw_value);
  // Returns the addition if the previous command on `key` removed it, and otherwise the removal.
  Command toggle_record(Effect addition, std::string add_body, std::string remove_body);

  Command generate_update();
  Command generate_valid();
  Command generate_malformed();
  Command generate_poison();
  Command generate_grant();
  Command generate_override();
  Command generate_reweight();
  Command generate_daemon_reweight(DaemonId id);
  Command generate_quota();
  Command generate_batch();
  Command generate_spare_change();
  Command toggle_blocklist_entry();
  Command toggle_client();
  Command toggle_override();
  Command toggle_daemon();
  Command toggle_flag();
  Command toggle_pool();
  Command toggle_token();

  RecordSet records_;
  PoolIds pool_ids_;
  MapSize size_;
  CommandMix mix_;
  bool supports_injection_;
  std::mt19937_64 random_engine_;
  std::unordered_map<std::string, bool> is_present_;
  std::unordered_map<std::string, uint64_t> last_values_;
  uint32_t spare_change_count_ = 0;
};

}  // namespace clustermap::sim
