#include "protocol/delta.h"

#include <gtest/gtest.h>

#include "protocol/epoch_codec.h"
#include "protocol/framing.h"
#include "protocol/subscriber.pb.h"
#include "unit/protocol/seal_epoch.h"

namespace clustermap {
namespace {

pb::EpochDelta make_message() {
  pb::EpochDelta message;
  message.set_epoch(1ULL << 40);
  message.set_hash(std::string(32, 'h'));
  message.set_parent_hash(std::string(32, 'p'));
  add_write(*message.mutable_writes(), "a/deleted", std::nullopt);
  add_write(*message.mutable_writes(), "a/empty", "");
  add_write(*message.mutable_writes(), "t/long", std::string(300, 'v'));
  message.add_omitted_digests(std::string(32, 'd'));
  return message;
}

TEST(Delta, AgreesWithProtobufOnEveryTruncation) {
  const std::string bytes = make_message().SerializeAsString();
  for (size_t size = 0; size <= bytes.size(); ++size) {
    const std::string prefix = bytes.substr(0, size);
    const std::optional<Delta> delta = Delta::parse_bytes(prefix);
    pb::EpochDelta expected;
    ASSERT_EQ(delta.has_value(), parse_message(prefix, expected)) << size;
    if (delta) EXPECT_EQ(delta->to_message().SerializeAsString(), expected.SerializeAsString()) << size;
  }
}

TEST(Delta, SkipsUnknownFieldsAndRefusesAMalformedWrite) {
  const std::string bytes = make_message().SerializeAsString();
  const std::optional<Delta> delta = Delta::parse_bytes("\x78\x01" + bytes + "\x7a\x01x");
  ASSERT_TRUE(delta);
  EXPECT_EQ(delta->to_message().SerializeAsString(), bytes);
  // The key announces 5 bytes in a write of 3.
  EXPECT_FALSE(Delta::parse_bytes(bytes + "\x22\x03\x0a\x05k"));
}

TEST(Delta, ConvertsAMessageWithAnUnknownGroup) {
  const std::string bytes = make_message().SerializeAsString();
  pb::EpochDelta message;
  ASSERT_TRUE(parse_message(bytes + "{|", message));  // The start and the end of group 15.
  EXPECT_EQ(Delta(message).get_bytes(), bytes);
}

TEST(Delta, HasTheFrameOfItsMessage) {
  std::string frame;
  std::string expected_frame;
  append_frame(frame, Delta(make_message()));
  append_frame(expected_frame, make_message());
  EXPECT_EQ(frame, expected_frame);
}

TEST(Delta, ComesOnlyFromAnEventWithoutOtherFields) {
  pb::RelayEvent event;
  *event.mutable_delta() = make_message();
  EXPECT_EQ(parse_delta_event(event.SerializeAsString()).value().get_bytes(), make_message().SerializeAsString());
  event.add_reused_suffix_sizes(1);
  EXPECT_FALSE(parse_delta_event(event.SerializeAsString()));
  event.Clear();
  event.mutable_heartbeat()->set_epoch(1);
  EXPECT_FALSE(parse_delta_event(event.SerializeAsString()));
  EXPECT_FALSE(parse_delta_event(""));
}

TEST(Delta, EpochIsFoundOnlyInAnEventWithoutOtherFields) {
  pb::RelayEvent event;
  *event.mutable_delta() = make_message();
  const std::string payload = event.SerializeAsString();
  EXPECT_EQ(find_delta_epoch(payload), EpochNumber{make_message().epoch()});
  for (size_t size = 0; size < payload.size(); ++size) EXPECT_FALSE(find_delta_epoch(payload.substr(0, size))) << size;
  event.mutable_heartbeat()->set_epoch(1);
  EXPECT_FALSE(find_delta_epoch(event.SerializeAsString()));
  EXPECT_FALSE(find_delta_epoch(payload + event.SerializeAsString()));
}

TEST(Delta, AppliesMoreWritesThanOnePrefetchCovers) {
  EpochState source;
  EpochState receiver;
  for (int round = 0; round < 3; ++round) {
    pb::EpochDelta message;
    for (int index = round; index < 1000; index += round + 1) {
      const std::string key = "tpa"[index % 3] + std::to_string(index);
      add_write(*message.mutable_writes(), key, index % 7 == round ? std::nullopt : std::optional(key + "value"));
    }
    test::seal_epoch(source, message);
    ASSERT_TRUE(apply_delta(receiver, message));
    EXPECT_EQ(receiver.records.get_record_count(), source.records.get_record_count());
  }
}

}  // namespace
}  // namespace clustermap
