#include "client/past_maps.h"

#include <gtest/gtest.h>

#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

// The client has epoch 10, a gap, and epochs 300 to 1000.
class PastMapsTest : public testing::Test {
 protected:
  PastMapsTest() {
    test::EpochBuilder builder;
    past_maps.record_map({});
    for (EpochNumber epoch = 1; epoch <= 1000; ++epoch) {
      builder.write_record("t/key", std::to_string(epoch));
      const auto verified = builder.seal_delta();
      deltas[epoch] = *verified->delta;
      if (epoch == 10 || epoch >= 300) past_maps.record_map(advance_map({}, verified));
    }
  }

  void add_request(EpochNumber epoch) {
    past_maps.add_request(
        {epoch, {}, std::chrono::steady_clock::time_point::max(), [this, epoch](Result<ClusterMap> result) {
           results[epoch] = std::move(result);
         }});
  }

  // Answers in reverse order, and returns the number of answers.
  int answer_requests() {
    int answer_count = 0;
    for (; !requested_epochs.empty(); ++answer_count) {
      EXPECT_LE(requested_epochs.size(), 16U);
      const EpochNumber epoch = requested_epochs.back();
      requested_epochs.pop_back();
      past_maps.handle_delta(epoch, deltas.contains(epoch) ? &deltas[epoch] : nullptr);
    }
    return answer_count;
  }

  std::map<EpochNumber, pb::EpochDelta> deltas;
  std::map<EpochNumber, Result<ClusterMap>> results;
  std::vector<EpochNumber> requested_epochs;
  PastMaps past_maps{[this](EpochNumber epoch) { requested_epochs.push_back(epoch); }};
};

TEST_F(PastMapsTest, RebuildsConcurrentRequestsFromNearestCheckpoints) {
  for (const EpochNumber epoch : {5, 200, 770, 1000}) add_request(epoch);
  EXPECT_EQ(answer_requests(), 5 + 190 + 2);
  ASSERT_EQ(results.size(), 4U);
  for (const auto& [epoch, result] : results) {
    EXPECT_EQ(result->get_state().contents.records.find_record("t/key"), std::to_string(epoch));
  }
}

TEST_F(PastMapsTest, StartsAtEpochZeroIfABaseOmitsASectionThatTheDeltasHave) {
  EpochState contents;
  for (EpochNumber epoch = 1; epoch <= 20; ++epoch) ASSERT_TRUE(apply_delta(contents, deltas[epoch]));
  contents.sections = to_mask(Section::kPools);
  contents.records = {};
  deltas[21].clear_writes();
  deltas[21].set_hash(compute_epoch_hash(21, contents.digests));
  past_maps.add_request({21, make_map(contents, std::nullopt), std::chrono::steady_clock::time_point::max(),
                         [this](Result<ClusterMap> result) { results[21] = std::move(result); }});
  answer_requests();
  ASSERT_TRUE(results.at(21));
  EXPECT_EQ(results[21]->get_state().contents.hash, deltas[21].hash());
}

TEST_F(PastMapsTest, ReportsTrimmedAndCorruptDeltas) {
  deltas.erase(100);
  deltas[770].mutable_writes(0)->set_value("corrupt");
  for (const EpochNumber epoch : {200, 800, 99}) add_request(epoch);
  answer_requests();
  EXPECT_EQ(results[200].error().code, ErrorCode::kNotFound);
  EXPECT_EQ(results[800].error().code, ErrorCode::kHashMismatch);
  EXPECT_EQ(results[99]->get_epoch(), 99U);
}

}  // namespace
}  // namespace clustermap::client
