#include <gtest/gtest.h>

#include <list>

#include "gateway/commands/fault_list.h"
#include "gateway/http/buffer_budget.h"

namespace clustermap::gateway {
namespace {

pb::FaultReport make_report(const std::string& principal, int number, size_t body_size) {
  pb::FaultReport report;
  report.set_id(std::to_string(number));
  report.mutable_result()->set_principal(principal);
  report.mutable_result()->set_body(std::string(body_size, 'x'));
  return report;
}

TEST(FaultListTest, OnePrincipalCannotEvictTheFaultOfAnother) {
  FaultList list;
  list.add_report(make_report("rare", 0, 10));
  for (int number = 1; number <= 1000; ++number) list.add_report(make_report("frequent", number, 10));
  EXPECT_EQ(list.get_reports().size(), FaultList::kMaxReportCount);
  EXPECT_EQ(list.get_reports().front()->id(), "0");
  EXPECT_EQ(list.get_reports().back()->id(), "1000");
}

TEST(FaultListTest, FrequentCauseEvictsNoRareOneOfTheSamePrincipal) {
  FaultList list;
  pb::FaultReport rare_report = make_report("script", 0, 10);
  rare_report.mutable_result()->mutable_error()->mutable_fault()->set_function("rare_function");
  list.add_report(rare_report);
  for (int number = 1; number <= 1000; ++number) list.add_report(make_report("script", number, 10));
  EXPECT_EQ(list.get_reports()[0]->id(), "0");
  EXPECT_EQ(list.get_reports()[1]->id(), std::to_string(1002 - FaultList::kMaxReportCount));
}

TEST(FaultListTest, BoundsBytes) {
  FaultList list;
  for (int number = 0; number < 40; ++number) list.add_report(make_report(std::to_string(number), number, 1 << 20));
  EXPECT_EQ(list.get_reports().size(), 15);
}

TEST(BufferBudgetTest, LimitsEachPrincipalAndTheTotalUntilRelease) {
  BufferBudget budget;
  std::list<BufferBudget::Reservation> reservations;
  for (const char* principal : {"a", "b", "c", "d"}) {
    EXPECT_TRUE(reservations.emplace_back(budget, principal).try_resize(BufferBudget::kMaxPrincipalBytes));
    EXPECT_FALSE(reservations.emplace_back(budget, principal).try_resize(1));
  }
  EXPECT_FALSE(reservations.emplace_back(budget, "e").try_resize(1));
  reservations.pop_front();
  EXPECT_TRUE(reservations.emplace_back(budget, "a").try_resize(1));
}

}  // namespace
}  // namespace clustermap::gateway
