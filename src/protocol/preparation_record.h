#pragma once

#include "protocol/framing.h"
#include "protocol/module_state.pb.h"

namespace clustermap {

// Host records, from the start of a preparation until its activation or its removal: a pb::Preparation, and the
// WebAssembly of its module.
inline constexpr std::string_view kPreparationKey = "s/module/preparation";
inline constexpr std::string_view kIncomingCodeKey = "s/module/incoming";

// An absent or malformed record has the phase ABANDONED.
pb::Preparation read_preparation(const auto& records) {
  pb::Preparation state;
  return parse_message(records.find_record(kPreparationKey).value_or(""), state) ? state : pb::Preparation();
}

}  // namespace clustermap
