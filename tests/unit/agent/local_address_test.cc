#include "agent/local_address.h"

#include <gtest/gtest.h>

namespace clustermap::agent {
namespace {

TEST(LocalAddress, IsOneThatAnInterfaceHas) {
  EXPECT_TRUE(is_local_address(*map::parse_ip_address("127.0.0.1")));
  EXPECT_FALSE(is_local_address(*map::parse_ip_address("127.0.0.5")));
}

}  // namespace
}  // namespace clustermap::agent
