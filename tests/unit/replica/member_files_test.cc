#include "replica/server/member_files.h"

#include <gtest/gtest.h>

namespace clustermap::replica {
namespace {

TEST(SeedMembersTest, IncludeAConfiguredMemberOnlyIfItIsNewerThanTheRecord) {
  NodeConfig config;
  for (const MemberId id : {1, 2, 3}) config.members[id] = {};
  pb::RecordedMembers record;
  for (const MemberId id : {1, 2}) record.add_members()->set_id(id);
  const pb::PaxosConfiguration seed = select_seed_members(config, record);
  ASSERT_EQ(seed.members_size(), 3);
  EXPECT_TRUE(seed.members(2).learner());
  record.add_members()->set_id(4);
  EXPECT_EQ(select_seed_members(config, record).members(2).id(), 4);
}

}  // namespace
}  // namespace clustermap::replica
