#pragma once

#include "base/result.h"
#include "restore/lineage.h"

// The chosen states of one generation are totally ordered unless a rollback has forked it, so the newest has every
// change of the others. Nothing orders the branches of a fork, the states of two generations, or those of releases
// without one, so the operator selects among them.
namespace clustermap::restore {

// The pointers refer to the Evidence.
struct Selection {
  const Input* source = nullptr;  // Supplies the published records.
  const State* state = nullptr;   // Of `source`, with the pending entries that are applied.
  // Supplies the system records, the request ids and the audit trail. It is `source`, unless that is a cache.
  const Input* base = nullptr;
  const State* base_state = nullptr;
  pb::Ancestry::Source ancestor{};  // Describes `state`.
  CommonHistory common_history{};   // Of `base` and `state`. The later request ids of `base` are discarded.
  int64_t chosen_time_ms = 0;       // `state` has every command that was chosen until then.
  bool has_discarded_changes = false;
  std::vector<std::string> warnings{};
};

// Returns an error that asks for a decision, and lists what it concerns, if `decisions` lack one that is needed.
Result<Selection> select_source(const Evidence& evidence, const Decisions& decisions);

}  // namespace clustermap::restore
