#include "gateway/declaration_poller.h"

namespace clustermap::gateway {

class DeclarationPoller::Collector final : public RelayQueries::Collector {
 public:
  explicit Collector(DeclarationPoller& poller) : poller_(poller) {}

  bool add_answer(const RelayQueries::ProcessId& /*process_id*/, const pb::RelayAnswer& answer) override {
    poller_.processes_.record_held_epochs(answer, os::BootClock::now());
    return check_completion({});
  }

  bool check_completion(net::Clock::duration /*elapsed_time*/) override {
    poller_.is_polling_ = !poller_.processes_.get_pending_declarations().processes.empty();
    return !poller_.is_polling_;
  }

  void update_query(pb::RelayQuery& query) override {
    query.set_barrier_epoch(poller_.processes_.get_pending_declarations().epoch);
  }

  // Under `nodown`, a failed daemon keeps this query in progress indefinitely.
  net::Clock::duration get_max_interval() const override { return std::chrono::seconds(1); }

 private:
  DeclarationPoller& poller_;
};

void DeclarationPoller::start_poll() {
  if (is_polling_ || processes_.get_pending_declarations().processes.empty()) return;
  // No token has this name, so the query gets one of the slots that are reserved for each principal.
  is_polling_ = static_cast<bool>(relays_.start_query("@declarations", {}, std::make_unique<Collector>(*this)));
}

}  // namespace clustermap::gateway
