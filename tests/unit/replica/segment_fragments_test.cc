#include "replica/segment_fragments.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <span>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using Messages = std::vector<pb::PeerMessage>;

constexpr MemberId kReceiverId = 1;
constexpr MemberId kSenderId = 2;

// Each character of `fill_bytes` becomes an entry of 100 kB, which is a little over 6 fragments.
pb::PeerMessage make_reply(std::string_view fill_bytes, uint64_t previous_index = 5) {
  pb::PeerMessage message;
  pb::PaxosMessage::Segment& segment = *message.mutable_paxos()->mutable_fetch_reply()->mutable_segment();
  segment.set_previous_index(previous_index);
  segment.set_previous_hash(77);
  for (const char fill_byte : fill_bytes) segment.add_entries()->set_payload(std::string(100'000, fill_byte));
  return message;
}

class SegmentFragmentsTest : public testing::Test {
 protected:
  void interrupt_message() {
    assembler.handle_partial_message(kSenderId, now);
    assembler.handle_disconnection(kSenderId, now);
  }

  // Sends a Fetch, and returns the fragments that precede `reply`.
  Messages fetch_fragments(pb::PeerMessage& reply, bool is_probe = false) {
    pb::PeerMessage fetch;
    fetch.mutable_paxos()->mutable_fetch()->set_is_probe(is_probe);
    assembler.add_request(fetch, now);
    splitter.record_request(kReceiverId, fetch);
    return splitter.split_segment(kReceiverId, reply);
  }

  size_t count_fragments(pb::PeerMessage reply, bool is_probe = false) {
    return fetch_fragments(reply, is_probe).size();
  }

  void add_fragments(std::span<const pb::PeerMessage> fragments) {
    for (const pb::PeerMessage& fragment : fragments) assembler.add_fragment(fragment.segment_fragment(), 0, now);
  }

  // Delivers at most `max_count` fragments. Returns whether `reply` can then be assembled.
  bool transfer_reply(pb::PeerMessage reply, size_t max_count = SIZE_MAX) {
    const std::string expected_bytes = reply.paxos().SerializeAsString();
    const Messages fragments = fetch_fragments(reply);
    add_fragments(std::span(fragments).first(std::min(max_count, fragments.size())));
    if (!assembler.assemble_message(kSenderId, reply, now)) return false;
    EXPECT_TRUE(reply.paxos().SerializeAsString() == expected_bytes);
    return true;
  }

  SegmentSplitter splitter;
  SegmentAssembler assembler;
  paxos::Duration now{};
};

// Known issue K38: the first transmission of a new entry is not split, so a closed connection repeats all of it.
TEST_F(SegmentFragmentsTest, TentativeEntriesAreSentInFragments) {
  interrupt_message();
  pb::PeerMessage message;
  pb::PaxosMessage::Accept& accept = *message.mutable_paxos()->mutable_accept();
  *accept.mutable_segment() = make_reply("a").paxos().fetch_reply().segment();
  ASSERT_EQ(count_fragments(message), 7);
  accept.mutable_tentative_segment()->Swap(accept.mutable_segment());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_fragments(message), 7), "count_fragments");
}

TEST_F(SegmentFragmentsTest, OnlyASlowMessageCausesFragments) {
  for (; now < 5s; now += 900ms) {
    assembler.handle_partial_message(kSenderId, now);
    ASSERT_TRUE(transfer_reply(make_reply("a"), 0));
  }
  assembler.handle_disconnection(kSenderId, now);
  assembler.handle_partial_message(kSenderId, now);
  EXPECT_EQ(count_fragments(make_reply("a")), 0);
  assembler.handle_partial_message(kSenderId, now += 1s);
  EXPECT_EQ(count_fragments(make_reply("a")), 7);
  EXPECT_EQ(count_fragments(make_reply("")), 0);
  now += 10min;
  EXPECT_EQ(count_fragments(make_reply("a")), 0);
}

TEST_F(SegmentFragmentsTest, SilenceAfterAPartialMessageCausesFragments) {
  assembler.handle_partial_message(kSenderId, now);
  now += 3s;
  ASSERT_TRUE(transfer_reply(make_reply("")));
  EXPECT_EQ(count_fragments(make_reply("a")), 7);
}

TEST_F(SegmentFragmentsTest, EntryArrivesWithOneFragmentOnEachConnection) {
  interrupt_message();
  for (int count = 0; count < 6; ++count) ASSERT_FALSE(transfer_reply(make_reply("a"), 1));
  EXPECT_TRUE(transfer_reply(make_reply("a"), 1));
}

TEST_F(SegmentFragmentsTest, LongerOrShorterSegmentReusesTheFragments) {
  interrupt_message();
  ASSERT_FALSE(transfer_reply(make_reply("ab"), 10));
  EXPECT_TRUE(transfer_reply(make_reply("a"), 0));
  EXPECT_TRUE(transfer_reply(make_reply("abc"), 9));
}

TEST_F(SegmentFragmentsTest, FragmentsOfOtherEntriesAreDiscarded) {
  interrupt_message();
  ASSERT_FALSE(transfer_reply(make_reply("ab"), 10));
  EXPECT_FALSE(transfer_reply(make_reply("ac")));
  EXPECT_TRUE(transfer_reply(make_reply("ac")));
}

TEST_F(SegmentFragmentsTest, FragmentsAfterALostOneAreRequestedAgain) {
  interrupt_message();
  pb::PeerMessage reply = make_reply("a");
  Messages fragments = fetch_fragments(reply);
  fragments.erase(fragments.begin() + 2);
  add_fragments(fragments);
  EXPECT_FALSE(assembler.assemble_message(kSenderId, reply, now));
  EXPECT_TRUE(transfer_reply(make_reply("a"), 5));
}

TEST_F(SegmentFragmentsTest, ProbeRepeatsAllFragmentsAndDiscardsNone) {
  interrupt_message();
  ASSERT_FALSE(transfer_reply(make_reply("ab"), 10));
  pb::PeerMessage reply = make_reply("a");
  const Messages fragments = fetch_fragments(reply, /*is_probe=*/true);
  EXPECT_EQ(fragments.size(), 7);
  add_fragments(fragments);
  EXPECT_TRUE(assembler.assemble_message(kSenderId, reply, now));
  EXPECT_TRUE(transfer_reply(make_reply("ab"), 3));
}

TEST_F(SegmentFragmentsTest, LaterSegmentsDoNotEvictTheEarliest) {
  interrupt_message();
  for (uint64_t index = 5; index < 25; ++index) ASSERT_FALSE(transfer_reply(make_reply("a", index), 3));
  EXPECT_EQ(count_fragments(make_reply("a", 5)), 4);
  EXPECT_EQ(count_fragments(make_reply("a", 20)), 7);
}

TEST_F(SegmentFragmentsTest, LeaderSplitsAnAcceptUntilTheFollowerDisconnects) {
  interrupt_message();
  pb::PeerMessage accepted;
  accepted.mutable_paxos()->mutable_accepted();
  assembler.add_request(accepted, now);
  splitter.record_request(kReceiverId, accepted);
  pb::PeerMessage whole_accept;
  *whole_accept.mutable_paxos()->mutable_accept()->mutable_segment() = make_reply("a").paxos().fetch_reply().segment();
  pb::PeerMessage accept = whole_accept;
  add_fragments(splitter.split_segment(kReceiverId, accept));
  EXPECT_EQ(accept.paxos().accept().segment().entries_size(), 0);
  ASSERT_TRUE(assembler.assemble_message(kSenderId, accept, now));
  EXPECT_TRUE(accept.paxos().SerializeAsString() == whole_accept.paxos().SerializeAsString());
  splitter.handle_disconnection(kReceiverId);
  EXPECT_TRUE(splitter.split_segment(kReceiverId, whole_accept).empty());
}

}  // namespace
}  // namespace clustermap::replica
