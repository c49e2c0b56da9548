#include "client/index/epoch_indexer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "protocol/quarantine.h"
#include "temporary_directory.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

template <int signal_number>
void send_signal(std::string_view /*site*/, std::string_view /*key*/, std::string_view /*value*/) {
  raise(signal_number);
}

class EpochIndexerDeathTest : public testing::Test {
 protected:
  EpochIndexerDeathTest() {
    test::EpochBuilder builder;
    builder.put_object(test::make_pool(1, 1, 1));
    epoch_ = builder.seal_snapshot();
  }

  // An agent passes `on_failure`.
  bool try_start(decltype(inject_native_bug) interrupt = nullptr, std::function<void()> on_failure = {},
                 int trial_program = -1) {
    inject_native_bug = interrupt;
    return EpochIndexer({}, std::move(on_failure), trial_program).try_index_cached_epoch(epoch_, cache_, {});
  }

 private:
  const test::TemporaryDirectory directory_;
  const MapCache cache_{directory_.get_path(), "boot"};
  VerifiedEpochPtr epoch_;
};

TEST_F(EpochIndexerDeathTest, ATerminatedLibraryWithoutAHelperKeepsItsCache) {
  EXPECT_EXIT(try_start(send_signal<SIGTERM>), testing::KilledBySignal(SIGTERM), "");
  EXPECT_TRUE(try_start());
}

TEST_F(EpochIndexerDeathTest, AKilledAgentKeepsItsCache) {
  EXPECT_EXIT(try_start(send_signal<SIGKILL>, [] {}), testing::KilledBySignal(SIGKILL), "");
  EXPECT_TRUE(try_start());
}

TEST_F(EpochIndexerDeathTest, ACrashedLibraryWithoutAHelperDoesNotIndexItsCacheAgain) {
  EXPECT_EXIT(try_start(send_signal<SIGABRT>), testing::KilledBySignal(SIGABRT), "");
  EXPECT_FALSE(try_start(send_signal<SIGABRT>));
  EXPECT_FALSE(try_start());
}

TEST_F(EpochIndexerDeathTest, AKilledLibraryKeepsItsCache) {
  EXPECT_EXIT(try_start(send_signal<SIGKILL>), testing::KilledBySignal(SIGKILL), "");
  const UniqueDescriptor program(open(TRIAL_PROGRAM, O_PATH));
  EXPECT_TRUE(try_start(nullptr, {}, program.get()));
  EXPECT_TRUE(try_start());
}

}  // namespace
}  // namespace clustermap::client
