// Real workers with TestWriteCheck of main.cc, which receive many commands in one write.
#include <gmock/gmock.h>

#include "unit/sandbox/invocations.h"
#include "worker_client/worker_client.h"

namespace clustermap::sandbox {
namespace {

using namespace std::chrono_literals;

class CheckPipelineTest : public testing::Test {
 protected:
  // Applies the commands after the answered ones, as the replica does, until all are answered or one is blamed.
  // Returns the index in `scripts` of that one.
  std::optional<size_t> apply_commands(const std::vector<std::string>& scripts) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      results.clear();
      loss.reset();
      expected_count = scripts.size();
      for (size_t index = 0; index < scripts.size(); ++index) {
        pb::Invocation invocation = make_invocation(pb::Invocation::APPLY, scripts[index], first_index + index);
        invocation.mutable_command()->set_fuel_limit(250'000);
        worker.invoke(std::move(invocation));
      }
      net::Timer timeout(loop);
      timeout.start_once(120s, [this] { loop.stop(); });
      loop.run();
      if (loss == WorkerClient::Loss::kFaulted) return results.size();
      if (!loss) return std::nullopt;
    }
    ADD_FAILURE() << "the worker was lost 3 times without blaming a command";
    return std::nullopt;
  }

  static std::vector<std::string> make_scripts(size_t count, size_t first_value = 0) {
    std::vector<std::string> scripts;
    scripts.reserve(count);
    for (size_t index = 0; index < count; ++index) scripts.push_back("put t/a " + std::to_string(first_value + index));
    return scripts;
  }

  net::EventLoop loop;
  RecordSet records = make_module_records(get_embedded_module().wasm);
  CommandIndex first_index = 1;
  std::vector<pb::InvocationResult> results;
  size_t expected_count = 0;
  std::optional<WorkerClient::Loss> loss;
  WorkerClient worker{loop,
                      {},
                      {.get_records = [this] { return records; },
                       .on_result =
                           [this](pb::InvocationResult result) {
                             results.push_back(std::move(result));
                             if (results.size() == expected_count) loop.stop();
                           },
                       .on_loss =
                           [this](WorkerClient::Loss cause) {
                             loss = cause;
                             loop.stop();
                           }}};
};

TEST_F(CheckPipelineTest, CommandsAreCheckedInGroupsAndResultsKeepTheirOrder) {
  for (size_t round = 0; round < 20; ++round, first_index += 300) {
    ASSERT_EQ(apply_commands(make_scripts(300, first_index)), std::nullopt);
    ASSERT_EQ(results.size(), 300);
    for (size_t index = 0; index < results.size(); ++index)
      ASSERT_TRUE(results[index].outcome().ends_with(std::to_string(first_index + index)));
    // The installed records end within the commands.
    records.put_record("t/a", std::to_string(first_index + 100));
    worker.refresh_records(first_index + 100);
  }
  EXPECT_EQ(apply_commands({"put t/c after_group"}), std::nullopt);
  EXPECT_EQ(worker.get_restart_count(), 0);
}

TEST_F(CheckPipelineTest, TheMapIsCheckedAfterEachCommandOfAGroup) {
  std::vector<std::string> scripts = make_scripts(40);
  // The map fails only until the next command replaces `t/a`.
  scripts[24] = "put t/b 23";
  EXPECT_EQ(apply_commands(scripts), 24);
}

TEST_F(CheckPipelineTest, AFailureWithinAGroupIsBlamedOnItsCommand) {
  for (const char* script : {"put t/a crash", "put t/a loop", "crash_worker"}) {
    std::vector<std::string> scripts = make_scripts(40);
    scripts[25] = script;
    EXPECT_EQ(apply_commands(scripts), 25) << script;
    worker.refresh_records(first_index + 39);
    first_index += 40;
  }
}

TEST_F(CheckPipelineTest, AFailureOnTheWholeMapIsBlamedOnTheCommandThatCausesIt) {
  std::vector<std::string> scripts = make_scripts(20);
  scripts.emplace_back("put t/b 19");
  for (int index = 0; index < 20; ++index) scripts.push_back("put t/c " + std::to_string(index));
  EXPECT_EQ(apply_commands(scripts), 20);
}

TEST_F(CheckPipelineTest, TheReplacementOfAValueOfTheSameGroupIsChecked) {
  std::vector<std::string> scripts = make_scripts(40);
  scripts[24] = "put t/indexed irreplaceable";
  scripts[25] = "put t/indexed other";
  EXPECT_EQ(apply_commands(scripts), 25);
}

TEST_F(CheckPipelineTest, ALaterWriteOfAnotherKeyDoesNotHideAFailureOnTheWholeMap) {
  std::vector<std::string> scripts = make_scripts(40);
  scripts[24] = "put t/a same";
  scripts[25] = "put t/indexed same";
  EXPECT_EQ(apply_commands(scripts), 25);
}

TEST_F(CheckPipelineTest, EachCommandOfAGroupContinuesFromThePreviousOne) {
  std::vector<std::string> scripts = make_scripts(300);
  for (size_t index = 0; index < scripts.size(); index += 3) scripts[index] = "put t/indexed v" + std::to_string(index);
  EXPECT_EQ(apply_commands(scripts), std::nullopt);
  EXPECT_EQ(worker.get_restart_count(), 0);
}

}  // namespace
}  // namespace clustermap::sandbox
