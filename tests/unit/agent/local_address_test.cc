#include "agent/local_address.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <thread>

#include "os/descriptors.h"

namespace clustermap::agent {
namespace {

TEST(LocalAddress, IsOneThatAnInterfaceHas) {
  EXPECT_TRUE(is_local_address(*map::parse_ip_address("127.0.0.1")));
  EXPECT_FALSE(is_local_address(*map::parse_ip_address("127.0.0.5")));
}

void add_address(const std::string& label, const char* address) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const UniqueDescriptor owner(descriptor);
  ifreq request{};
  label.copy(request.ifr_name, IFNAMSIZ - 1);
  const sockaddr_in socket_address{.sin_family = AF_INET, .sin_addr = {inet_addr(address)}};
  std::memcpy(&request.ifr_addr, &socket_address, sizeof socket_address);
  ASSERT_EQ(ioctl(descriptor, SIOCSIFADDR, &request), 0);
  request.ifr_flags = IFF_UP;
  ASSERT_EQ(ioctl(descriptor, SIOCSIFFLAGS, &request), 0);
}

TEST(LocalAddress, IncludesTheSecondaryAddressesOfASubnet) {
  // Only this thread enters the new network namespace.
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace requires CAP_SYS_ADMIN";
    add_address("lo", "10.9.0.5");
    add_address("lo:1", "10.9.0.6");
    EXPECT_TRUE(is_local_address(*map::parse_ip_address("10.9.0.5")));
    EXPECT_TRUE(is_local_address(*map::parse_ip_address("10.9.0.6")));
    EXPECT_FALSE(is_local_address(*map::parse_ip_address("10.9.0.7")));
  }).join();
}

}  // namespace
}  // namespace clustermap::agent
