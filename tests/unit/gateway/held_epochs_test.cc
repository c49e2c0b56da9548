#include "feed/held_epochs.h"

#include <gmock/gmock.h>

#include <random>

namespace clustermap::feed {
namespace {

using Row = std::tuple<DaemonId, uint64_t, uint64_t>;

constexpr HeldEpochDecoder::Source kSource{1, 7};

std::vector<Row> list_rows(std::span<const HeldEpoch> daemons, uint64_t max_epoch = UINT64_MAX) {
  std::vector<Row> rows;
  for (const HeldEpoch& daemon : daemons)
    rows.emplace_back(daemon.daemon_id, daemon.instance_hash, std::min<uint64_t>(daemon.epoch, max_epoch));
  return rows;
}

TEST(HeldEpochsTest, DecodesExactlyWhatEachProcessHoldsWhileSessionsChangeAndAnswersAreLost) {
  std::mt19937 random(1);
  HeldEpochEncoder encoder;
  HeldEpochDecoder decoder;
  std::vector<HeldEpoch> daemons;
  for (uint64_t epoch = 10; epoch < 2000; ++epoch) {
    if (daemons.empty() || random() % 8 == 0) daemons.push_back({DaemonId(random() % 50), random() % 3});
    if (daemons.size() > 1 && random() % 9 == 0) daemons.erase(daemons.begin() + int(random() % daemons.size()));
    if (random() % 10 == 0) daemons[random() % daemons.size()].instance_hash = random();
    for (HeldEpoch& daemon : daemons) daemon.epoch = random() % 3 != 0 ? epoch : random() % (epoch + 5);
    const pb::HeldEpochs answer = encoder.encode_epochs(decoder.make_query(epoch), daemons);
    if (random() % 4 == 0) continue;
    ASSERT_EQ(list_rows(decoder.decode_epochs(kSource, answer)), list_rows(daemons, epoch)) << "epoch " << epoch;
  }
}

TEST(HeldEpochsTest, SizeOfALaterAnswerDependsOnlyOnTheExceptions) {
  HeldEpochEncoder encoder;
  HeldEpochDecoder decoder;
  std::vector<HeldEpoch> daemons;
  daemons.reserve(40'000);
  for (DaemonId id = 0; id < 40'000; ++id) daemons.push_back({id, id, id < 2 ? 0U : 5U});
  decoder.decode_epochs(kSource, encoder.encode_epochs(decoder.make_query(5), daemons));
  const pb::HeldEpochs answer = encoder.encode_epochs(decoder.make_query(5), daemons);
  EXPECT_LT(answer.ByteSizeLong(), 32);
  EXPECT_EQ(list_rows(decoder.decode_epochs(kSource, answer)), list_rows(daemons));
}

TEST(HeldEpochsTest, RelayKeepsItsListOnANewConnection) {
  HeldEpochEncoder encoder;
  HeldEpochDecoder decoder;
  const std::vector<HeldEpoch> daemons{{0, 0, 5}, {1, 1, 4}};
  for (const uint64_t connection_id : {7, 8, 8, 9}) {
    const pb::HeldEpochs answer = encoder.encode_epochs(decoder.make_query(5), daemons);
    EXPECT_EQ(list_rows(decoder.decode_epochs({1, connection_id}, answer)), list_rows(daemons)) << connection_id;
  }
  EXPECT_EQ(decoder.make_query(5).known_list_ids_size(), 1);
}

TEST(HeldEpochsTest, AnswerForAnotherListConfirmsNothing) {
  HeldEpochEncoder encoder;
  HeldEpochDecoder decoder;
  const std::vector<HeldEpoch> first_daemons{{0, 0, 5}};
  decoder.decode_epochs(kSource, encoder.encode_epochs(decoder.make_query(5), first_daemons));
  const pb::HeldEpochs delayed_answer = encoder.encode_epochs(decoder.make_query(5), first_daemons);
  decoder.decode_epochs(kSource, encoder.encode_epochs(decoder.make_query(5), std::vector<HeldEpoch>{{1, 1, 0}}));
  EXPECT_THAT(decoder.decode_epochs({2, 7}, delayed_answer), testing::IsEmpty());
  EXPECT_THAT(decoder.decode_epochs(kSource, delayed_answer), testing::IsEmpty());
}

}  // namespace
}  // namespace clustermap::feed
