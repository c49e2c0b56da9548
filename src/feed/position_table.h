#pragma once

#include <set>
#include <vector>

#include "protocol/generation.pb.h"
#include "protocol/subscriber.pb.h"
#include "records/epoch_state.h"

// The answers that a restoring generation collects. See docs/subscriber-protocol.md.
namespace clustermap::feed {

pb::MapPosition make_position(const EpochState& state);

// Returns `report` as frames within the size limit, of which the last is empty and ends the list.
std::vector<pb::SubscriberRequest> split_report(const pb::PositionReport& report);
bool ends_report(const pb::PositionReport& report);

// True if `position` has a hash that `ancestry` does not list.
bool may_be_of_other_branch(const pb::Ancestry& ancestry, const pb::MapPosition& position);

// The union of reports. The epochs of one branch of a generation are totally ordered, so it keeps only the highest
// answers of each, and its size does not depend on the number of clients.
class PositionTable {
 public:
  static constexpr size_t kMaxAnswersPerGeneration = 8;
  static constexpr size_t kMaxAnswerCount = 48;

  // Of two subscribers at one position, keeps the one whose cache is the better source of a restore. No answer of the
  // holder's own branch displaces one that `may_have_diverged` from it.
  void add_answer(pb::PositionReport::Answer answer, bool may_have_diverged = false);
  void add_reliable_daemon(DaemonId id) { reliable_daemon_ids_.insert(id); }
  bool has_reliable_daemon(DaemonId id) const { return reliable_daemon_ids_.contains(id); }
  // For a report from a trusted process.
  void add_report(const pb::PositionReport& report, const pb::Ancestry& ancestry);
  // Appends the answers and the daemon ids.
  void append_to_report(pb::PositionReport& report) const;

 private:
  struct Entry {
    pb::PositionReport::Answer answer;
    bool may_have_diverged = false;
  };

  // Those of known subscribers come first, so that no stranger can displace them. Each part descends by epoch.
  std::vector<Entry> entries_;
  std::set<DaemonId> reliable_daemon_ids_;
};

}  // namespace clustermap::feed
