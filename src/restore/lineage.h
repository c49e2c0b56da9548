#pragma once

#include "protocol/generation.pb.h"
#include "restore/input.h"

// Compares the histories of inputs. The rollback of a member can fork a generation, so epoch numbers alone order
// nothing.
namespace clustermap::restore {

// Describes `state`, the chosen or a pending state of `input`, as known to be chosen. `next_epoch` is UINT64_MAX.
pb::Ancestry::Source describe_source(const Input& input, const State& state);

// Whether the hashes of two inputs of one generation show that neither chosen state precedes the other.
bool have_diverged(const Input& left, const Input& right);

// The part of the history of a store or a backup that another state descends from.
struct CommonHistory {
  EpochNumber last_epoch = UINT64_MAX;           // Contains the results with this epoch or a lower one.
  CommandIndex last_command_index = UINT64_MAX;  // Contains at least the commands up to this one.
};

// `ancestry` ends with the other state itself.
CommonHistory find_common_history(const Input& input, const pb::Ancestry& ancestry);

}  // namespace clustermap::restore
