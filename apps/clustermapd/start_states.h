#pragma once

#include <vector>

#include "records/record_set.h"

// A restore records the state of each credential at its branching point. If both branches change the credential
// afterwards, no other record shows a later restore that they had it in common.
namespace clustermap::server {

struct StartState {
  uint64_t source_index = 0;  // Of the last restore that started with this state.
  uint64_t version = 0;
  std::string access_digest;
  bool is_deleted = false;     // That restore's result lacked the credential.
  uint64_t absence_epoch = 0;  // That of the restore's cache, if it lacked the credential.
};

// Returns a digest of `access`, the fields of a credential that decide who may do what.
std::string compute_access_digest(std::string_view access);

std::vector<StartState> read_start_states(const RecordSet& records, std::string_view key);

// Returns the value of a record with `states`. Of several with one version, it keeps the last.
std::string encode_start_states(const std::vector<StartState>& states);

}  // namespace clustermap::server
