#pragma once

#include <map>

#include "base/generation.h"
#include "restore/selection.h"

// Derives the first state of a new generation from the selected one. It does no I/O, and reads no clock.
namespace clustermap::restore {

// What the restoring member contributes.
struct Environment {
  MemberId member_id = 0;
  std::map<MemberId, std::string> configured_addresses{};  // They take precedence over those in the source.
  int64_t now_ms = 0;
  std::string random_bytes{};  // For create_generation().
  std::string admin_token_sha256{};
};

struct Plan {
  Selection selection;
  Generation generation{};
  Counters counters{};  // Of the first epoch and command, and the highest pool id that is skipped.
  std::map<MemberId, std::string> member_addresses{};
  std::set<MemberId> former_member_ids{};
  std::string admin_token_name{};
  // The first state. It has the module of the base, and the caller must rebuild the records that the module derives.
  RecordSet records{};
  std::vector<std::string> warnings{};
};

// The result has the published records of the selected state, with these changes:
// - It is restoring, and has the flag `pause`.
// - Its members are the listed ones, and every other member that an input shows is revoked.
// - It has the revocations of every input.
// - Its only token with a secret is the one of `environment`.
// - It shows no disk as lost or unused, since each may have booted in the epochs that it hides.
// - Its counters and its generation's number exceed the clock, and all that `evidence` shows.
// Returns an error that asks for a decision if `decisions` lack one that is needed.
Result<Plan> plan_restore(const Evidence& evidence, const Decisions& decisions, const Environment& environment);

}  // namespace clustermap::restore
