#include "replica/fault_budget.h"

#include <gtest/gtest.h>

#include "records/sha256.h"
#include "replica/outcome.h"

namespace clustermap::replica {
namespace {

constexpr int64_t kStartTimeMs = 1'800'000'000'000;

class FaultLedgerTest : public testing::Test {
 protected:
  // A fault costs 16 tokens.
  void record_command(const std::string& body, int64_t offset_ms, bool is_fault, uint32_t subject_hash = 0) {
    pb::Command command;
    command.set_principal("sender");
    command.set_body(body);
    command.mutable_traits()->set_subject_hash(subject_hash);
    pb::CommandResult result;
    result.set_principal("sender");
    result.set_timestamp_ms(kStartTimeMs + offset_ms);
    result.mutable_body_sha256()->assign(to_view(compute_sha256({body})));
    if (is_fault) result.mutable_error()->mutable_fault()->set_kind(std::string(kSandboxFailure));
    ledger.record_result(command, result, 1);
  }

  double get_spent_tokens(int64_t offset_ms, FaultClass fault_class = FaultClass::kNone) const {
    return ledger.list_spent_tokens(kStartTimeMs + offset_ms)[{"sender", false, fault_class}];
  }

  FaultLedger ledger;
};

TEST_F(FaultLedgerTest, ReplayedFaultsAreRefilledByTheirTimestamps) {
  for (int64_t index = 0; index <= 100; ++index) record_command(std::to_string(index), index * 10'000, true);
  EXPECT_NEAR(get_spent_tokens(1'001'000), 10, 0.01);
  EXPECT_EQ(get_spent_tokens(1'010'000), 0);
  EXPECT_NEAR(get_spent_tokens(0), 16, 0.01);
}

TEST_F(FaultLedgerTest, RepetitionsUseNoTokensOfValidCommands) {
  for (int index = 0; index < 3; ++index) record_command("poison", 0, true);
  record_command("valid", 0, false);
  EXPECT_NEAR(get_spent_tokens(0), 14.9, 0.01);
  EXPECT_NEAR(get_spent_tokens(0, FaultClass::kSameBody), 48, 0.01);
}

TEST_F(FaultLedgerTest, SubjectPaysForItsFaultsAndItsDebtIsBounded) {
  for (int index = 0; index < 100; ++index) record_command(std::to_string(index), 0, true, /*subject_hash=*/1);
  EXPECT_EQ(get_spent_tokens(0), 0);
  EXPECT_NEAR(get_spent_tokens(0, FaultClass::kSameSubject), 180, 0.01);
}

}  // namespace
}  // namespace clustermap::replica
