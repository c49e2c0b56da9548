#include "protocol/past_epoch.h"

#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class PastEpochTest : public PublisherFixture {
 protected:
  PastEpochTest() {
    start_publisher();
    publish_epoch();
    connect_clients(1);
    run_until(now + 1s);
    reads.clear();
  }

  void read_history(const pb::HistoryQuery& query, HistoryHandler on_done) override {
    reads.emplace_back(query, std::move(on_done));
  }

  void send_query(const pb::HistoryQuery& query) {
    pb::SubscriberRequest request;
    *request.mutable_get_history() = query;
    publisher->handle_request(connections.front(), request);
  }

  // Returns the relay's answer.
  const pb::RelayEvent& fail_read(bool accepts_error) {
    pb::HistoryQuery query = make_history_query(1, 1);
    query.set_accepts_error(accepts_error);
    send_query(query);
    reads.back().second(Error{ErrorCode::kTimeout, "no upstream relay answered"});
    run_until(now + 200ms);
    const auto& events = connections.front().events;
    return *std::find_if(events.rbegin(), events.rend(), [](const auto& event) { return !event.has_heartbeat(); });
  }

  std::vector<std::pair<pb::HistoryQuery, HistoryHandler>> reads;
};

TEST_F(PastEpochTest, ReadsNoEpochForWhichTheSubscriberIsNotAuthorizedYet) {
  send_query(make_history_query(state.epoch + 1, 1));
  run_until(now + 200ms);
  EXPECT_TRUE(reads.empty());
  EXPECT_EQ(connections.front().events.back().history_page().newest_epoch(), state.epoch);
  send_query(make_history_query(1, 100));
  ASSERT_EQ(reads.size(), 1);
  EXPECT_EQ(reads.front().first.limit(), state.epoch);
}

TEST_F(PastEpochTest, AStaleRelayAnswersAFailedReadWithAnError) {
  is_confirming = false;
  run_until(now + 3s);
  EXPECT_EQ(fail_read(true).history_page().error(), "cannot read epoch 1: no upstream relay answered");
  EXPECT_TRUE(fail_read(false).has_disconnect());
}

TEST_F(PastEpochTest, AFreshRelayThatCannotReadSendsTheSubscriberToAnother) {
  EXPECT_TRUE(fail_read(true).has_disconnect());
}

}  // namespace
}  // namespace clustermap::feed
