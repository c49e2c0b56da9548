#include "relay/report_filter.h"

#include <gtest/gtest.h>

#include "feed/notice_age.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "records/record_set.h"

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;

// Daemon `id` is on the host `id / 10` and in the rack `id / 100`. The sender 1 is down.
class ReportFilterTest : public testing::Test {
 protected:
  static constexpr DaemonId kTargetId = 999;
  static constexpr DaemonId kDownId = 1;

  ReportFilterTest() {
    for (DaemonId id = 0; id <= kTargetId; ++id) {
      fb::DaemonT daemon;
      daemon.id = id;
      daemon.host = "host" + std::to_string(id / 10);
      daemon.rack = "rack" + std::to_string(id / 100);
      daemon.instance_id = "instance";
      daemon.up = id != kDownId;
      records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
    }
    entry.set_instance_id("instance");
  }

  bool try_admit_report(DaemonId sender_id, DaemonId target_id) {
    entry.set_daemon_id(sender_id);
    entry.mutable_notice()->mutable_failure_report()->set_target_id(target_id);
    return filter.try_admit_entry(records, entry, now);
  }

  // Returns those of `sender_ids` whose report against kTargetId is admitted after many others of theirs.
  std::vector<DaemonId> list_admitted_senders(const std::vector<DaemonId>& sender_ids) {
    std::vector<DaemonId> admitted_ids;
    for (const DaemonId id : sender_ids) {
      for (DaemonId target_id = 900; target_id < 920; ++target_id) try_admit_report(id, target_id);
      if (try_admit_report(id, kTargetId)) admitted_ids.push_back(id);
    }
    return admitted_ids;
  }

  void set_proof_mask(uint32_t mask) {
    entry.mutable_notice()->mutable_witness_status()->set_answered_mask(mask);
    entry.mutable_notice()->mutable_failure_report()->set_proof_mask(mask);
  }

  RecordSet records;
  ReportFilter filter{/*unfiltered_count=*/0};
  pb::DaemonNoticeBatch::Entry entry;
  feed::TimePoint now{100s};
};

TEST_F(ReportFilterTest, AdmitsTheFirstReportsOfEachSecondUnfiltered) {
  filter = ReportFilter(/*unfiltered_count=*/100);
  for (int second = 0; second < 2; ++second, now += 1s) {
    for (size_t index = 0; index < 120; ++index)
      EXPECT_EQ(try_admit_report(kDownId, kTargetId), index < 100 + ReportFilter::kMinReportsPerSender);
  }
}

TEST_F(ReportFilterTest, AdmitsEveryReportOfThreeSenders) {
  set_proof_mask(7);
  for (const DaemonId sender_id : {0, 100, 200}) {
    for (DaemonId target_id = 800; target_id <= kTargetId; ++target_id)
      EXPECT_TRUE(try_admit_report(sender_id, target_id));
  }
}

TEST_F(ReportFilterTest, AdmitsProofsFromTwoHostsAndThreeRacksInEachSecond) {
  set_proof_mask(7);
  EXPECT_EQ(list_admitted_senders({0, 2, 10, 20, 100, 110, 200, 300}), (std::vector<DaemonId>{0, 10, 100, 200}));
  now += 1s;
  EXPECT_EQ(list_admitted_senders({300}), std::vector<DaemonId>{300});
}

TEST_F(ReportFilterTest, AdmitsAVoteFromEachRackAndWithUnderThreeRacksFromEachHost) {
  EXPECT_EQ(list_admitted_senders({0, 2, 10, 20, 100, 110, 200, 210, 300, 400}),
            (std::vector<DaemonId>{0, 10, 20, 100, 110, 200, 300, 400}));
}

TEST_F(ReportFilterTest, WeakerReportsDisplaceNoProof) {
  list_admitted_senders({0, 100, 200});
  set_proof_mask(7);
  list_admitted_senders({300, 400, 500});
  set_proof_mask(15);
  entry.mutable_notice()->set_origin_time_ns(feed::kExpiredOriginTimeNs);
  list_admitted_senders({600, 700, 800});
  entry.mutable_notice()->clear_origin_time_ns();
  EXPECT_EQ(list_admitted_senders({kDownId, 2, 102, 202}), (std::vector<DaemonId>{2, 102, 202}));
}

TEST_F(ReportFilterTest, AdmitsReportsOfADownSenderAgainstTwoHostsAndAllItsWithdrawals) {
  for (DaemonId index = 0; index < 30; ++index)
    EXPECT_EQ(try_admit_report(kDownId, 900 + index), index < ReportFilter::kMinReportsPerSender || index == 10);
  entry.mutable_notice()->mutable_failure_report()->set_withdrawn(true);
  for (DaemonId index = 0; index < 30; ++index) EXPECT_TRUE(try_admit_report(kDownId, 900 + index));
}

}  // namespace
}  // namespace clustermap::relay
