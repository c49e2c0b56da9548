#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "protocol/relay_control.pb.h"

// The epochs that the daemons of one relay process hold, on their way to a gateway. The list of those processes is sent
// once, and then only the most common epoch and the exceptions.
namespace clustermap::feed {

struct HeldEpoch {
  DaemonId daemon_id = 0;
  uint64_t instance_hash = 0;
  EpochNumber epoch = 0;  // 0 if the process has confirmed none.
};

class HeldEpochEncoder {
 public:
  pb::HeldEpochs encode_epochs(const pb::HeldEpochQuery& query, std::span<const HeldEpoch> daemons);

 private:
  bool has_same_list(std::span<const HeldEpoch> daemons) const;

  uint64_t list_id_ = 0;
  pb::HeldEpochs::List list_;
};

class HeldEpochDecoder {
 public:
  using Source = std::pair<MemberId, uint64_t>;  // Identifies the connection of a relay process.

  pb::HeldEpochQuery make_query(EpochNumber epoch);
  // Returns no process if the list of `answer` is unknown, or `answer` is inconsistent.
  std::vector<HeldEpoch> decode_epochs(const Source& source, const pb::HeldEpochs& answer);

 private:
  struct List {
    uint64_t id = 0;
    pb::HeldEpochs::List processes;
    int unanswered_query_count = 0;
  };

  std::map<Source, List> lists_;
};

}  // namespace clustermap::feed
