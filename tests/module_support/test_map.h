#pragma once

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/result.h"
#include "module_support/native_host.h"

namespace clustermap::module_support {

using nlohmann::json;

// The secret of each token in tests is its name.
pb::Command make_command(std::string_view body, std::string_view principal = "admin");
std::string make_token_hash(std::string_view name);
// Returns 32 bytes in base64.
std::string make_public_key(uint64_t seed);
json make_batch(json commands);
// Daemon N has the key make_public_key(N), and boots with the address 10.0.0.0 + N.
json make_daemon_creation(DaemonId id, uint32_t host_index, uint32_t rack_index);
json make_daemon_boot(DaemonId id, EpochNumber previous_up_from_epoch = 0);

// A map that the native build of the module reads and writes. It starts as the bootstrap leaves it, with only the token
// "admin". A copy takes constant time.
struct TestMap {
  TestMap();

  // Returns an invocation with the next command index.
  pb::Invocation make_invocation(pb::Invocation::Operation operation, const pb::Command& command);
  // Adds the evidence of a gateway that found no risk.
  void add_evidence(pb::Invocation& invocation);
  pb::InvocationResult run_operation(abi::Operation operation, const pb::Command& command = {});
  pb::InvocationResult apply_command(const json& body, std::string_view principal = "admin");
  // Returns the records after all steps of a migration, or its error.
  Result<RecordSet> migrate_records(abi::MigrationHeader formats = {5, 5});
  // Checks the invariants, and that a rebuild would change no derived record.
  pb::InvocationResult check_map();
  // These throw std::runtime_error unless the module succeeds.
  void apply_valid_command(const json& body, std::string_view principal = "admin");
  json run_query(std::string_view target);

  RecordSet records;
  CommandIndex command_index = 1;
  EpochNumber epoch = 1;
  int64_t timestamp_ms = 1'800'000'000'000;
  bool adds_evidence = true;  // To each invocation of APPLY.
};

// Returns a map with:
// - a token for each role, named after the role;
// - 24 daemons, up and in: daemon N is on "host-(N/2)" in "rack-(N/4)", and has class "hdd" if N is even, else "ssd";
// - the pools "volumes" (size 3, by rack) and "archive" (erasure 4+2, by host), with 64 PGs each;
// - the client "vm-0" with a grant for "volumes", and the override [0, 4, 8] of PG 0 in "volumes".
TestMap make_small_map();

// Returns `scale` times the reference map: 4,000 daemons that are up, 16 pools "pool-N" with 131,072 PGs, 60,000
// clients "vm-N" that all have a grant for "pool-0", 10,000 overrides and 10,000 blocklist entries.
TestMap make_reference_map(uint32_t scale);

}  // namespace clustermap::module_support
