#pragma once

#include "map/capacity_state.h"
#include "module/transaction.h"

namespace clustermap::module {

// The module's side of the capacity guard, for one request. map/capacity_state.h describes the permits.
class CapacityPermit {
 public:
  // Call after each command of the request, in order.
  void record_command(const Transaction& transaction, bool is_exempt);
  // Call after the last command. Requires a permit if a command that is not exempt may have moved data.
  void add_claims(Transaction& transaction);
  // Call after check_preconditions(). Returns `stale_evidence` unless the permit is valid, and records the move.
  // A request of the controller needs no permit, but one that it has must be valid.
  Status apply_permit(Transaction& transaction, bool is_controller) const;

 private:
  // What all changes of one record amount to.
  struct NetChange {
    uint64_t key_hash;
    size_t first_index;
    size_t last_index;
    bool is_judged;
  };

  void classify_change(const Transaction::Change& change);
  std::vector<NetChange> list_net_changes(const Transaction& transaction) const;
  void record_move(map::CapacityState& state, const Transaction& transaction, const abi::Claims& permit) const;

  std::vector<bool> is_exempt_;  // By change.
  bool has_move_ = false;
  bool needs_permit_ = false;
  bool moves_only_inactive_daemons_ = true;  // Apart from `deactivated_ids_`.
  std::vector<DaemonId> activated_ids_;
  std::vector<DaemonId> deactivated_ids_;
};

}  // namespace clustermap::module
