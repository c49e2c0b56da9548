#include "replica/segment_fragments.h"

#include <xxhash.h>

#include <algorithm>

#include "protocol/framing.h"

namespace clustermap::replica {
namespace {

using Segment = pb::PaxosMessage::Segment;

constexpr size_t kFragmentBytes = 16 << 10;
constexpr paxos::Duration kSlowMessageTime = std::chrono::seconds(1);
// Of the request for fragments after a slow or interrupted message, and of the buffers after the last fragment.
constexpr paxos::Duration kFragmentLifetime = std::chrono::minutes(10);
constexpr size_t kMaxBufferCount = 8;

Segment* find_segment(pb::PeerMessage& message) {
  if (message.paxos().has_accept()) return message.mutable_paxos()->mutable_accept()->mutable_segment();
  if (message.paxos().has_fetch_reply()) return message.mutable_paxos()->mutable_fetch_reply()->mutable_segment();
  return nullptr;
}

bool may_carry_request(const pb::PeerMessage& message) {
  return message.paxos().has_fetch() || message.paxos().has_accepted();
}

}  // namespace

void SegmentSplitter::record_request(MemberId peer_id, const pb::PeerMessage& message) {
  if (message.has_fragment_request()) {
    requests_[peer_id] = message.fragment_request();
  } else if (may_carry_request(message)) {
    requests_.erase(peer_id);
  }
}

std::vector<pb::PeerMessage> SegmentSplitter::split_segment(MemberId peer_id, pb::PeerMessage& message) const {
  const auto request = requests_.find(peer_id);
  Segment* segment = request != requests_.end() ? find_segment(message) : nullptr;
  if (segment == nullptr || segment->ByteSizeLong() <= kFragmentBytes) return {};
  // The bytes of a segment are a prefix of those of a longer one with the same start.
  const std::string bytes = segment->SerializeAsString();
  segment->clear_entries();
  message.mutable_fragmented_segment()->set_byte_count(bytes.size());
  message.mutable_fragmented_segment()->set_checksum(XXH3_64bits(bytes.data(), bytes.size()));
  size_t offset = 0;
  for (const pb::SegmentFragment& next_fragment : request->second.next_fragments()) {
    if (next_fragment.previous_index() == segment->previous_index() &&
        next_fragment.previous_hash() == segment->previous_hash())
      offset = next_fragment.offset();
  }
  std::vector<pb::PeerMessage> fragments;
  for (; offset < bytes.size(); offset += kFragmentBytes) {
    pb::SegmentFragment& fragment = *fragments.emplace_back().mutable_segment_fragment();
    fragment.set_previous_index(segment->previous_index());
    fragment.set_previous_hash(segment->previous_hash());
    fragment.set_offset(offset);
    fragment.set_data(bytes.substr(offset, kFragmentBytes));
  }
  return fragments;
}

void SegmentAssembler::handle_partial_message(MemberId peer_id, Duration now) {
  if (now - message_start_times_.try_emplace(peer_id, now).first->second >= kSlowMessageTime) slow_message_time_ = now;
}

void SegmentAssembler::handle_disconnection(MemberId peer_id, Duration now) {
  if (message_start_times_.erase(peer_id) > 0) slow_message_time_ = now;
}

void SegmentAssembler::evict_buffer(paxos::LogIndex commit_index) {
  const auto obsolete = std::ranges::find_if(
      buffers_, [&](const auto& buffer) { return buffer.second.is_assembled || buffer.first.first < commit_index; });
  // The earliest segment is the one that the log needs next.
  buffers_.erase(obsolete != buffers_.end() ? obsolete : std::prev(buffers_.end()));
}

void SegmentAssembler::add_fragment(const pb::SegmentFragment& fragment, paxos::LogIndex commit_index, Duration now) {
  fragment_time_ = now;
  const SegmentKey key(fragment.previous_index(), fragment.previous_hash());
  if (!buffers_.contains(key)) {
    if (fragment.offset() > 0) return;
    if (buffers_.size() >= kMaxBufferCount) evict_buffer(commit_index);
  }
  std::string& bytes = buffers_[key].bytes;
  // A slower sender of the same bytes must not shorten the buffer.
  if (fragment.offset() <= bytes.size() &&
      !std::string_view(bytes).substr(fragment.offset()).starts_with(fragment.data()))
    bytes.replace(fragment.offset(), std::string::npos, fragment.data());
}

bool SegmentAssembler::assemble_message(MemberId peer_id, pb::PeerMessage& message, Duration now) {
  // The partial message may have been lost with one of the peer's two connections, after a silence.
  handle_partial_message(peer_id, now);
  message_start_times_.erase(peer_id);
  if (!message.has_fragmented_segment()) return true;
  Segment* segment = find_segment(message);
  if (segment == nullptr) return false;
  const auto buffer = buffers_.find({segment->previous_index(), segment->previous_hash()});
  if (buffer == buffers_.end() || buffer->second.bytes.size() < message.fragmented_segment().byte_count()) return false;
  const std::string_view bytes(buffer->second.bytes.data(), message.fragmented_segment().byte_count());
  // The first bytes may be from another ballot's entries.
  if (XXH3_64bits(bytes.data(), bytes.size()) != message.fragmented_segment().checksum()) {
    buffers_.erase(buffer);
    return false;
  }
  buffer->second.is_assembled = true;
  return parse_message(bytes, *segment);
}

void SegmentAssembler::add_request(pb::PeerMessage& message, Duration now) {
  if (now - slow_message_time_ >= kFragmentLifetime) {
    if (now - fragment_time_ >= kFragmentLifetime) buffers_.clear();
    return;
  }
  if (!may_carry_request(message)) return;
  pb::FragmentRequest& request = *message.mutable_fragment_request();
  // A probe measures the link, so all of its bytes must cross it.
  if (message.paxos().fetch().is_probe()) return;
  for (const auto& [key, buffer] : buffers_) {
    if (key.first < message.paxos().commit_position().index()) continue;
    pb::SegmentFragment& next_fragment = *request.add_next_fragments();
    next_fragment.set_previous_index(key.first);
    next_fragment.set_previous_hash(key.second);
    next_fragment.set_offset(buffer.bytes.size());
  }
}

}  // namespace clustermap::replica
