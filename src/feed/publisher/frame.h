#pragma once

#include <memory>
#include <string>

#include "protocol/framing.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// An encoded RelayEvent with its frame header, shared by all subscribers that receive it.
using Frame = std::shared_ptr<const std::string>;

inline Frame encode_event(const pb::RelayEvent& event) {
  auto frame = std::make_shared<std::string>();
  append_frame(*frame, event);
  return frame;
}

}  // namespace clustermap::feed
