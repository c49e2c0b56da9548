#include "restore/judgement.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "map/record_codec.h"
#include "map/removed_key.h"

namespace clustermap::restore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr PoolId kSkippedPoolId = 50;

Generation make_generation(uint64_t number, char random_byte = 'a') {
  return create_generation(0, number - 1, std::string(kGenerationIdBytes, random_byte));
}

std::string make_hash(uint64_t epoch) { return "hash " + std::to_string(epoch); }

// Generation 10 ended at epoch 100. Generation 20 ran from epoch 1000, and generation 30 restores its epoch 1100 and
// two entries that were not known to be chosen. Daemons 1 and 2 were up.
class JudgementTest : public testing::Test {
 protected:
  JudgementTest() {
    restore_map(make_generation(20), make_generation(10), 100, 100, 1000);
    write_record(kRestoringKey, std::nullopt);
    restore_map(make_generation(30), make_generation(20), 1100, 1102, 5000);
  }

  void restore_map(const Generation& generation, const Generation& source_generation, uint64_t chosen_epoch,
                   uint64_t last_epoch, uint64_t next_epoch, const std::vector<DaemonId>& up_ids = {1, 2}) {
    pb::Ancestry::Source source;
    source.set_generation(encode_generation(source_generation));
    source.set_epoch(chosen_epoch);
    for (uint64_t epoch = chosen_epoch; epoch <= last_epoch; ++epoch) source.add_hashes(make_hash(epoch));
    source.set_next_epoch(next_epoch);
    pb::RestoreState state;
    state.set_source_epoch(chosen_epoch);
    state.set_highest_skipped_pool_id(kSkippedPoolId);
    state.mutable_up_daemon_ids()->Add(up_ids.begin(), up_ids.end());
    Writes writes;
    add_restoring_writes(writes, generation, records_, source, state);
    apply_writes(records_, writes);
  }

  void write_record(std::string_view key, std::optional<std::string_view> value) {
    Writes writes;
    add_write(writes, key, value);
    apply_writes(records_, writes);
  }

  pb::MapPosition& add_answer(const Generation& generation, uint64_t epoch, const std::string& host = "host-1") {
    pb::PositionReport::Answer& answer = *report_.add_answers();
    answer.set_host(host);
    pb::MapPosition& position = *answer.mutable_position();
    position.set_generation(encode_generation(generation));
    position.set_epoch(epoch);
    position.set_hash(make_hash(epoch));
    position.set_sections(kPublishedSections);
    return position;
  }

  void confirm_all_daemons() {
    for (const DaemonId id : {2, 1}) report_.add_reliable_daemon_ids(id);
  }

  // Whether the only answer, after `change`, is a conflict.
  bool is_conflict(
      const Generation& generation, uint64_t epoch,
      const std::function<void(pb::MapPosition&)>& change = [](auto&) {}) {
    report_.Clear();
    change(add_answer(generation, epoch));
    return !judge_restore(records_, report_).conflicts.empty();
  }

  Result<pb::WriteSet> finish_restore(const FinishRequest& request = {}) const {
    return plan_finish(records_, judge_restore(records_, report_), request);
  }

  std::string get_next_command() const { return list_next_steps(judge_restore(records_, report_)).at(0).command; }

  RecordSet records_;
  pb::PositionReport report_;
};

TEST_F(JudgementTest, TheSourceDescendsOnlyFromTheEpochsThatEachRestoreKept) {
  for (const Generation& generation : {make_generation(10), Generation()}) {
    EXPECT_FALSE(is_conflict(generation, 100));
    EXPECT_TRUE(is_conflict(generation, 101));
  }
  for (const Generation& generation : {make_generation(20), Generation()}) {
    EXPECT_FALSE(is_conflict(generation, 1000));
    EXPECT_FALSE(is_conflict(generation, 1102));
    EXPECT_TRUE(is_conflict(generation, 1103));
    EXPECT_TRUE(is_conflict(generation, 1101, [](auto& position) { position.set_hash("another entry was chosen"); }));
  }
  EXPECT_TRUE(is_conflict(make_generation(20, 'b'), 1000));
  EXPECT_TRUE(is_conflict(make_generation(25), 1000));
}

TEST_F(JudgementTest, AMarkWithoutAHashNeedsAChosenEpochOrALaterAnswer) {
  const auto clear_hash = [](pb::MapPosition& position) { position.clear_hash(); };
  EXPECT_FALSE(is_conflict(make_generation(10), 1100, clear_hash));
  EXPECT_TRUE(is_conflict(make_generation(20), 1101, clear_hash));
  add_answer(make_generation(20), 1102);
  EXPECT_TRUE(judge_restore(records_, report_).conflicts.empty());
}

TEST_F(JudgementTest, ACompleteRestoreNeedsNoDecision) {
  add_answer(make_generation(20), 1100);
  confirm_all_daemons();
  EXPECT_EQ(get_next_command(), "clustermapctl restore finish");
  const auto writes = finish_restore();
  ASSERT_TRUE(writes);
  apply_writes(records_, writes->writes());
  EXPECT_FALSE(is_restoring(records_));
  EXPECT_EQ(read_restore_state(records_).outcome(), pb::RestoreState::COMPLETE);
}

TEST_F(JudgementTest, AnIncompleteRestoreHasNoDefault) {
  report_.add_reliable_daemon_ids(2);
  EXPECT_THAT(judge_restore(records_, report_).missing_daemon_ids, ElementsAre(1));
  ASSERT_FALSE(finish_restore());
  EXPECT_EQ(finish_restore().error().field, "incomplete");
  EXPECT_THAT(finish_restore().error().message, HasSubstr("changes after epoch 1100"));
  EXPECT_TRUE(finish_restore({.incomplete_outcome = pb::RestoreState::LOSS_ACCEPTED}));
}

TEST_F(JudgementTest, ASourceWithoutAnUpDaemonIsNeverComplete) {
  write_record(kRestoringKey, std::nullopt);
  restore_map(make_generation(40), make_generation(30), 5000, 5000, 9000, {});
  EXPECT_FALSE(finish_restore());
}

TEST_F(JudgementTest, RestoringAgainKeepsTheDaemonsThatMustAnswer) {
  restore_map(make_generation(40), make_generation(30), 5000, 5000, 9000, {});
  const Judgement judgement = judge_restore(records_, report_);
  EXPECT_THAT(judgement.missing_daemon_ids, ElementsAre(1, 2));
  EXPECT_EQ(judgement.state.source_epoch(), 1100);
}

TEST_F(JudgementTest, AConflictNamesTheHostWithTheNewestWholeMapUntilItIsDiscarded) {
  confirm_all_daemons();
  add_answer(make_generation(20), 1105, "lagging-host");
  add_answer(make_generation(20), 1110, "filtered-host").set_sections(to_mask(Section::kPools));
  add_answer(make_generation(20), 1110, "newest-host");
  EXPECT_THAT(get_next_command(), HasSubstr("backup restore"));
  const auto loss = pb::RestoreState::LOSS_ACCEPTED;
  ASSERT_FALSE(finish_restore({.discarded_epoch = 1109, .incomplete_outcome = loss}));
  EXPECT_THAT(finish_restore({.incomplete_outcome = loss}).error().message, HasSubstr("on host newest-host"));
  EXPECT_FALSE(finish_restore({.discarded_epoch = 1110}));
  EXPECT_TRUE(finish_restore({.discarded_epoch = 1110, .incomplete_outcome = loss}));
}

TEST_F(JudgementTest, TheNewestWholeMapIsNamedAlthoughAPartialOneIsNewer) {
  add_answer(make_generation(20), 1111, "filtered-host").set_sections(to_mask(Section::kPools));
  add_answer(make_generation(20), 1110, "storage-host");
  EXPECT_THAT(list_next_steps(judge_restore(records_, report_)).at(0).effect, HasSubstr("on host storage-host"));
}

TEST_F(JudgementTest, AConflictBelowTheSourceAsksForNoOtherRestore) {
  confirm_all_daemons();
  add_answer(make_generation(10), 105);
  EXPECT_THAT(get_next_command(), HasSubstr("restore finish --discard-through 105"));
}

TEST_F(JudgementTest, DiscardingAnAnswerDoesNotPermitARepeatedCounter) {
  const FinishRequest request{.discarded_epoch = 9999, .incomplete_outcome = pb::RestoreState::LOSS_ACCEPTED};
  const auto expect_option = [&](const std::string& option) {
    ASSERT_FALSE(finish_restore(request)) << option;
    EXPECT_THAT(finish_restore(request).error().message, HasSubstr(option));
    FinishRequest forced_request = request;
    forced_request.is_forced = true;
    EXPECT_TRUE(finish_restore(forced_request));
    report_.Clear();
  };
  add_answer(make_generation(25), 5000);
  expect_option("--min-epoch 5000");
  add_answer(make_generation(30, 'b'), 2000);
  expect_option("--min-generation 30");
  add_answer(make_generation(25), 2000).set_highest_pool_id(kSkippedPoolId + 1);
  expect_option("--min-pool-id 51");
}

TEST_F(JudgementTest, KeysCountAsRemovedOnlyIfNoneRemains) {
  const auto write_client = [this](std::string_view public_key) {
    fb::ClientT client;
    client.name = "vm-1";
    client.public_keys.assign(public_key.begin(), public_key.end());
    write_record(map::make_client_key(client.name), map::encode_record(client));
  };
  const FinishRequest request{.incomplete_outcome = pb::RestoreState::KEYS_REMOVED};
  write_client(std::string(32, 'k'));
  EXPECT_FALSE(finish_restore(request));
  write_client(map::kRemovedPublicKey);
  EXPECT_TRUE(finish_restore(request));
  write_record(map::make_relay_key("edge"), "");
  EXPECT_FALSE(finish_restore(request));
}

}  // namespace
}  // namespace clustermap::restore
