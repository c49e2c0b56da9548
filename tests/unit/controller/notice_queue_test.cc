#include "controller/notice_queue.h"

#include <gtest/gtest.h>

#include "protocol/relay_control.pb.h"

namespace clustermap::controller {
namespace {

class NoticeQueueTest : public testing::Test {
 protected:
  // `kind` is 'f' for a failure report, 's' for a status report and 'q' for a query.
  void add_batch(char kind, size_t padding_bytes = 0) {
    pb::DaemonNoticeBatch batch;
    batch.set_is_bulk(kind == 's');
    if (kind == 'q') batch.mutable_query();
    batch.add_entries()->set_instance_id(kind + std::string(padding_bytes, ' '));
    pb::RoutedMessage message;
    message.set_payload(batch.SerializeAsString());
    queue_.add_message(message);
  }

  void run_until_query() { loop_.run(); }

  std::string handled_kinds;

 private:
  void handle_message(const pb::RoutedMessage& message) {
    pb::DaemonNoticeBatch batch;
    ASSERT_TRUE(batch.ParseFromString(message.payload()));
    handled_kinds += batch.entries(0).instance_id().front();
    if (batch.has_query()) loop_.stop();
  }

  net::EventLoop loop_;
  NoticeQueue queue_{loop_, [this](const pb::RoutedMessage& message) { handle_message(message); }};
};

TEST_F(NoticeQueueTest, FailureReportOvertakesStatusReportsButAQueryDoesNot) {
  for (const char kind : std::string_view("ssqf")) add_batch(kind);
  EXPECT_EQ(handled_kinds, "f");
  run_until_query();
  EXPECT_EQ(handled_kinds, "fssq");
}

TEST_F(NoticeQueueTest, FullQueueDropsOnlyStatusReports) {
  for (int count = 0; count < 5; ++count) add_batch('s', NoticeQueue::kMaxQueuedBytes / 4);
  add_batch('f', NoticeQueue::kMaxQueuedBytes / 4);
  add_batch('q');
  run_until_query();
  EXPECT_EQ(handled_kinds, "fsssq");
}

}  // namespace
}  // namespace clustermap::controller
