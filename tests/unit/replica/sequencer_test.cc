#include "protocol/outcome_codec.h"
#include "replica/command_runner.h"
#include "unit/store/test_store.h"

namespace clustermap::replica {
namespace {

using testing::ElementsAre;

struct RecordingHost final : Host {
  int64_t get_unix_time_ms() override { return 0; }
  void send_to_peer(MemberId, const pb::PeerMessage&) override {}
  void invoke(pb::Invocation invocation) override { invoked_indexes.push_back(invocation.command_index()); }
  void refresh_records(CommandIndex) override {}
  void discard_speculative_writes() override { ++discard_count; }
  void reload_records() override { ++reload_count; }
  void publish_update(Stage, const pb::StateUpdate&) override {}
  void publish_snapshot(Stage) override {}

  std::vector<CommandIndex> invoked_indexes;
  int discard_count = 0;
  int reload_count = 0;
};

pb::Execution make_execution(std::string_view value) {
  pb::Outcome outcome;
  add_write(*outcome.mutable_writes(), "t/key", value);
  return encode_execution(outcome);
}

class SequencerTest : public testing::Test {
 protected:
  pb::PaxosEntry make_entry(const pb::LogPayload& payload) {
    pb::PaxosEntry entry;
    entry.set_index(++last_log_index);
    entry.set_hash(last_log_index);
    entry.set_payload(payload.SerializeAsString());
    return entry;
  }

  pb::PaxosEntry make_commands(int count, pb::Command::Kind kind = pb::Command::MAP) {
    pb::LogPayload payload;
    payload.mutable_commands()->set_first_command_index(sequencer.get_accepted_index() + 1);
    for (; count > 0; --count) payload.mutable_commands()->add_commands()->set_kind(kind);
    return make_entry(payload);
  }

  // The entry with the result of the oldest unresolved command.
  pb::PaxosEntry make_result(const pb::Execution& execution) {
    pb::LogPayload payload;
    pb::Results& results = *payload.mutable_results();
    results.set_first_command_index(sequencer.get_installed_index() + 1);
    *results.add_executions() = execution;
    const uint64_t entry_hash = sequencer.get_command(results.first_command_index()).batch->entry_hash;
    results.mutable_chain_hash()->assign(to_view(extend_chain_hash(sequencer.get_chain_hash(), entry_hash, execution)));
    return make_entry(payload);
  }

  void install_result(const pb::Execution& execution) {
    const Installation* installation = sequencer.apply_chosen_entry(make_result(execution));
    ASSERT_NE(installation, nullptr);
    command_runner.handle_installation(*installation);
  }

  std::vector<CommandIndex> execute_commands() {
    command_runner.execute_commands(sequencer.get_accepted_index());
    return std::exchange(host.invoked_indexes, {});
  }

  void answer_invocation(std::string_view value) {
    pb::InvocationResult result;
    add_write(*result.mutable_writes(), "t/key", value);
    encode_outcome(result);
    command_runner.handle_worker_result(result);
  }

  std::vector<pb::Outcome> take_reported_outcomes() {
    const auto results =
        store::parse_row<pb::Results>(command_runner.take_report().value_or(pb::ResultReport()).executions());
    std::vector<pb::Outcome> outcomes;
    for (const pb::Execution& execution : results.executions()) decode_outcome(execution, outcomes.emplace_back());
    return outcomes;
  }

  store::TestStore store;
  Sequencer sequencer{*store};
  RecordingHost host;
  CommandRunner command_runner{sequencer, host};
  paxos::LogIndex last_log_index = 0;
};

TEST_F(SequencerTest, IgnoresARepeatedResult) {
  sequencer.apply_chosen_entry(make_commands(2));
  const pb::PaxosEntry result = make_result(make_execution("1"));
  EXPECT_NE(sequencer.apply_chosen_entry(result), nullptr);
  EXPECT_EQ(sequencer.apply_chosen_entry(result), nullptr);
  EXPECT_EQ(sequencer.get_installed_index(), 1);
}

TEST_F(SequencerTest, IgnoresTheResultOfAReplacedCommand) {
  sequencer.add_accepted_entry(make_commands(1));
  const pb::PaxosEntry stale_result = make_result(make_execution("1"));
  sequencer.drop_accepted_commands();
  sequencer.apply_chosen_entry(make_commands(1));
  EXPECT_EQ(sequencer.apply_chosen_entry(stale_result), nullptr);
  EXPECT_EQ(store->get_installed_records().get_record_count(), 0);
}

TEST_F(SequencerTest, RejectsAMalformedOutcomeAndSkipsAMalformedEntry) {
  pb::PaxosEntry malformed = make_commands(1);
  malformed.mutable_payload()->pop_back();
  sequencer.apply_chosen_entry(malformed);
  EXPECT_EQ(sequencer.get_accepted_index(), 0);
  sequencer.apply_chosen_entry(make_commands(1));
  pb::Execution execution = make_execution("1");
  execution.mutable_outcome()->append("\xff");
  EXPECT_EQ(sequencer.apply_chosen_entry(make_result(execution))->block.results(0).error().code(), "malformed_outcome");
  EXPECT_EQ(store->get_installed_records().get_record_count(), 0);
}

TEST_F(SequencerTest, ExecutesOnlyCommandsWithoutAResultAfterRestart) {
  sequencer.apply_chosen_entry(make_commands(2));
  sequencer.apply_chosen_entry(make_commands(1));
  install_result(make_execution("1"));
  store.reopen_store();
  const Sequencer restarted(*store);
  CommandRunner(restarted, host).execute_commands(restarted.get_accepted_index());
  EXPECT_THAT(host.invoked_indexes, ElementsAre(2, 3));
  EXPECT_EQ(restarted.get_chain_hash(), sequencer.get_chain_hash());
}

TEST_F(SequencerTest, RecomputesLaterResultsAfterADivergence) {
  sequencer.apply_chosen_entry(make_commands(3));
  EXPECT_THAT(execute_commands(), ElementsAre(1, 2, 3));
  answer_invocation("wrong");
  answer_invocation("2");
  install_result(make_execution("1"));
  EXPECT_EQ(command_runner.get_divergence_count(), 1);
  EXPECT_EQ(host.reload_count, 1);
  EXPECT_FALSE(command_runner.take_report());
  EXPECT_THAT(execute_commands(), ElementsAre(2, 3));
}

TEST_F(SequencerTest, ChecksAResultThatArrivesAfterItsInstallation) {
  sequencer.apply_chosen_entry(make_commands(2));
  execute_commands();
  install_result(make_execution("1"));
  install_result(make_execution("2"));
  answer_invocation("1");
  EXPECT_EQ(command_runner.get_divergence_count(), 0);
  answer_invocation("wrong");
  EXPECT_EQ(command_runner.get_last_divergent_index(), 2);
}

TEST_F(SequencerTest, RaisesNoAlarmForAnImposedRejection) {
  sequencer.apply_chosen_entry(make_commands(2));
  execute_commands();
  pb::Execution timeout = encode_rejection(make_error(ErrorCode::kTimeout, ""));
  timeout.set_imposed(true);
  install_result(timeout);
  EXPECT_EQ(command_runner.get_divergence_count(), 0);
  EXPECT_EQ(host.discard_count, 1);
  EXPECT_THAT(execute_commands(), ElementsAre(2));
}

TEST_F(SequencerTest, ReportsSandboxFailureOnlyAfterAFaultAlone) {
  sequencer.apply_chosen_entry(make_commands(3));
  execute_commands();
  answer_invocation("1");
  command_runner.handle_worker_loss(/*is_fault=*/true);
  EXPECT_THAT(execute_commands(), ElementsAre(1));
  answer_invocation("1");
  install_result(make_execution("1"));
  EXPECT_THAT(execute_commands(), ElementsAre(2));
  command_runner.handle_worker_loss(/*is_fault=*/false);
  EXPECT_THAT(execute_commands(), ElementsAre(2));
  EXPECT_FALSE(command_runner.take_report());
  command_runner.handle_worker_loss(/*is_fault=*/true);
  EXPECT_THAT(execute_commands(), ElementsAre(3));
  EXPECT_EQ(take_reported_outcomes().at(0).error().fault().kind(), kSandboxFailure);
}

TEST_F(SequencerTest, ReportsACancellationInOrderWithoutTheWorker) {
  sequencer.apply_chosen_entry(make_commands(1));
  sequencer.apply_chosen_entry(make_commands(1, pb::Command::CANCEL));
  EXPECT_THAT(execute_commands(), ElementsAre(1));
  EXPECT_FALSE(command_runner.take_report());
  answer_invocation("1");
  EXPECT_EQ(take_reported_outcomes().at(1).error().code(), "cancelled");
}

}  // namespace
}  // namespace clustermap::replica
