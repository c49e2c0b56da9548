#include "replica/result_reporter.h"

namespace clustermap::replica {
namespace {

// The leader and its two fastest followers normally decide a result, which is then installed within this time. The
// other followers therefore report only the results that are still open after it.
constexpr Duration kLateVoterReportDelay = std::chrono::milliseconds(5);
// A divergence is decided only with all reports, so none is delayed for this long after a wrong prediction. That covers
// the time for which the leader then predicts nothing.
constexpr Duration kMismatchLifetime = std::chrono::seconds(10);

}  // namespace

void ResultReporter::verify_tentative_entries() {
  if (context_.core.get_state() != paxos::State::kFollower) return;
  const std::deque<paxos::EntryPointer>& entries = context_.core.get_tentative_entries();
  while (!entries.empty()) {
    const std::optional<bool> is_equal = command_runner_.verify_entry(*entries.front());
    if (is_equal == false) mismatch_time_ = context_.now;
    if (is_equal != true) return;
    context_.core.accept_tentative_entries(entries.front()->index());
  }
}

void ResultReporter::report_results() {
  const MemberId leader_id = context_.core.get_leader_id();
  Leader* const leader = leadership_.find_leader();
  if (!context_.core.is_ballot_established() || (leader_id == context_.member_id && leader == nullptr)) return;
  const bool may_defer = context_.core.is_late_voter() && context_.now < report_time_ + kLateVoterReportDelay &&
                         context_.now >= mismatch_time_ + kMismatchLifetime;
  if (may_defer && command_runner_.has_unreported_results()) return;
  report_time_ = context_.now;
  while (auto report = command_runner_.take_report()) {
    if (leader != nullptr) {
      leader->get_proposer().add_report(leader_id, std::move(*report));
    } else {
      pb::PeerMessage message;
      *message.mutable_report() = std::move(*report);
      context_.host.send_to_peer(leader_id, message);
    }
  }
}

void ResultReporter::repeat_stalled_reports() {
  const CommandIndex installed_index = context_.sequencer.get_installed_index();
  if (std::exchange(last_installed_index_, installed_index) == installed_index) command_runner_.repeat_reports();
}

}  // namespace clustermap::replica
