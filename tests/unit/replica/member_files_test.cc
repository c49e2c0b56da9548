#include "replica/server/member_files.h"

#include <gtest/gtest.h>

namespace clustermap::replica {
namespace {

TEST(SeedMembersTest, IncludeAConfiguredMemberOnlyIfItIsNewerThanTheRecord) {
  NodeConfig config;
  for (const MemberId id : {1, 2, 3}) config.members[id] = {};
  pb::RecordedMembers record;
  for (const MemberId id : {1, 2}) record.add_members()->set_id(id);
  EXPECT_EQ(select_seed_members(config, record).members_size(), 2);
  record.set_highest_removed_id(0);
  EXPECT_EQ(select_seed_members(config, record).members_size(), 3);
  record.set_highest_removed_id(3);
  EXPECT_EQ(select_seed_members(config, record).members_size(), 2);
}

}  // namespace
}  // namespace clustermap::replica
