#include "gateway/barrier/declaration_poller.h"

namespace clustermap::gateway {

class DeclarationPoller::Collector final : public RelayQueries::Collector {
 public:
  explicit Collector(DeclarationPoller& poller) : poller_(poller), start_epoch_(poller.start_epoch_) {}

  bool add_answer(const RelayQueries::ProcessId& /*process_id*/, const pb::RelayAnswer& answer) override {
    poller_.processes_.record_held_epochs(answer, os::BootClock::now());
    return check_completion({});
  }

  bool check_completion(net::Clock::duration /*elapsed_time*/) override {
    if (poller_.processes_.get_pending_declarations().epoch == 0) poller_.start_epoch_ = 0;
    return poller_.start_epoch_ != start_epoch_;
  }

  void update_query(pb::RelayQuery& query) override {
    query.set_barrier_epoch(poller_.processes_.get_pending_declarations().epoch);
  }

  // Under `nodown`, a failed daemon keeps this query in progress indefinitely.
  net::Clock::duration get_max_interval() const override { return std::chrono::seconds(1); }

 private:
  DeclarationPoller& poller_;
  const EpochNumber start_epoch_;
};

void DeclarationPoller::start_poll() {
  const EpochNumber epoch = processes_.get_pending_declarations().epoch;
  if (epoch == 0 || epoch == start_epoch_) return;
  // This ends the poll for an earlier epoch, whose interval has grown.
  const EpochNumber previous_epoch = std::exchange(start_epoch_, epoch);
  // No token has this name, so the query gets one of the slots that are reserved for each principal.
  if (!relays_.start_query("@declarations", {}, std::make_unique<Collector>(*this))) start_epoch_ = previous_epoch;
}

}  // namespace clustermap::gateway
