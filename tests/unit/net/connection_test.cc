#include "net/connection.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "protocol/epoch.pb.h"
#include "protocol/framing.h"

namespace clustermap::net {
namespace {

TEST(Connection, DeliversFramesInOrderThroughALongSocketPath) {
  const auto directory = std::filesystem::path(testing::TempDir()) / (std::to_string(getpid()) + std::string(150, 'd'));
  std::filesystem::create_directory(directory);
  const std::vector<size_t> sent_sizes{0, 1, 5 << 20, 2, 131'068};
  std::vector<size_t> received_sizes;
  EventLoop loop;
  ConnectionPtr server;
  ConnectionPtr client = connect_unix(loop, directory / "socket");
  const auto record_frame = [&](std::string_view payload) {
    pb::Write message;
    ASSERT_TRUE(parse_message(payload, message));
    received_sizes.push_back(message.key().size());
    if (received_sizes.size() == sent_sizes.size()) client.reset();
  };
  const auto listener = listen_unix(loop, directory / "socket", [&](ConnectionPtr connection) {
    server = std::move(connection);
    server->start({record_frame, [&](const std::string&) { loop.stop(); }});
  });
  client->start({[](std::string_view) {}, [&](const std::string&) { loop.stop(); }});
  for (const size_t size : sent_sizes) {
    pb::Write message;
    message.set_key(std::string(size, 'k'));
    client->send_message(message);
  }
  loop.run();
  EXPECT_EQ(received_sizes, sent_sizes);
  std::filesystem::remove_all(directory);
}

TEST(Connection, ClosesOnAnOversizedFrame) {
  int descriptors[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors), 0);
  ASSERT_EQ(write(descriptors[1], "\xff\xff\xff\xff", 4), 4);
  EventLoop loop;
  std::string close_reason;
  ConnectionPtr connection = adopt_unix_socket(loop, descriptors[0]);
  connection->start({.on_close = [&](const std::string& reason) {
    connection.reset();
    close_reason = reason;
    loop.stop();
  }});
  loop.run();
  EXPECT_THAT(close_reason, testing::HasSubstr("exceeds the limit"));
  close(descriptors[1]);
}

}  // namespace
}  // namespace clustermap::net
