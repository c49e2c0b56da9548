#include "net/connector.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include "net/connection.h"

namespace clustermap::net {
namespace {

class ConnectorTest : public testing::Test {
 protected:
  ConnectorTest() {
    sockaddr_in6 address{};
    socklen_t size = sizeof address;
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
    port = ntohs(address.sin6_port);
  }

  void start_attempt(const std::string& host, std::optional<SocketAddress> source = std::nullopt) {
    result.reset();
    attempt = connector->connect_to({host, port}, [this](Result<int> value) { result = std::move(value); }, source);
  }

  // Returns the error's message, or "connected".
  std::string wait_for_result() {
    pollfd entry{connector->get_descriptor(), POLLIN, 0};
    while (!result && poll(&entry, 1, 30'000) == 1) connector->process_events();
    if (!result.value()) return result->error().message;
    close(**result);
    return "connected";
  }

  UniqueDescriptor listener{open_tcp_listener({"::", 0}, false)};
  uint16_t port = 0;
  std::optional<Connector> connector{std::in_place};
  std::unique_ptr<Connector::Attempt> attempt;
  std::optional<Result<int>> result;
};

TEST_F(ConnectorTest, ConnectsToAddressesAndNames) {
  for (const char* host : {"127.0.0.1", "localhost", "localhost"}) {
    start_attempt(host);
    EXPECT_EQ(wait_for_result(), "connected") << host;
  }
}

TEST_F(ConnectorTest, ReportsARefusedConnection) {
  close(listener.release());
  start_attempt("localhost", parse_socket_address("127.0.0.1"));
  EXPECT_EQ(wait_for_result(), "connect: Connection refused");
}

TEST_F(ConnectorTest, UsesOnlyTheFamilyOfTheSourceAddress) {
  start_attempt("::1", parse_socket_address("127.0.0.1"));
  EXPECT_THAT(wait_for_result(), testing::HasSubstr("no address in the family of the source address 127.0.0.1"));
}

TEST_F(ConnectorTest, ContinuesAfterAForkedChildHasDestroyedItsCopy) {
  start_attempt("127.0.0.1");
  if (const pid_t child = fork(); child == 0) {
    attempt.reset();
    connector.reset();
    _exit(0);
  } else {
    waitpid(child, nullptr, 0);
  }
  EXPECT_EQ(wait_for_result(), "connected");
}

TEST(SocketAddress, TreatsAMappedAddressAsIpv4) {
  EXPECT_EQ(parse_socket_address("::ffff:10.0.0.3", 80), parse_socket_address("10.0.0.3", 80));
  EXPECT_EQ(parse_socket_address("::ffff:10.0.0.3").value().format_host(), "10.0.0.3");
  EXPECT_EQ(parse_socket_address("2001:DB8::1").value().format_host(), "2001:db8::1");
  EXPECT_EQ(parse_socket_address("map1"), std::nullopt);
}

}  // namespace
}  // namespace clustermap::net
