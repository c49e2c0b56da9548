#include "feed/publisher/epoch_history.h"

#include "protocol/epoch_codec.h"
#include "protocol/quarantine.h"
#include "protocol/suffix_reuse.h"

namespace clustermap::feed {
namespace {

pb::RelayEvent make_delta_event(pb::EpochDelta delta) {
  pb::RelayEvent event;
  *event.mutable_delta() = std::move(delta);
  event.mutable_delta()->clear_section_digests();
  return event;
}

Frame encode_delta(pb::EpochDelta delta) { return encode_event(make_delta_event(std::move(delta))); }

// Returns nullptr unless that omits a quarter of `plain_size`.
Frame encode_with_suffix_reuse(const pb::EpochDelta& delta, const RecordSet& parent_records, size_t plain_size) {
  pb::RelayEvent event = make_delta_event(delta);
  return omit_reused_suffixes(event, parent_records) < plain_size / 4 ? nullptr : encode_event(event);
}

pb::EpochDelta decode_delta(const Frame& frame) {
  pb::RelayEvent event;
  std::ignore = parse_message(std::string_view(*frame).substr(kFrameHeaderBytes), event);
  return std::move(*event.mutable_delta());
}

}  // namespace

void EpochHistory::reset_to_epoch(EpochNumber epoch, const std::string& hash) {
  entries_.clear();
  newest_epoch_ = epoch;
  newest_hash_ = hash;
}

bool EpochHistory::append_delta(const pb::EpochDelta& delta, const std::optional<SectionDigests>& digests,
                                const RecordSet* parent_records) {
  if (delta.epoch() != newest_epoch_ + 1 || delta.parent_hash() != newest_hash_) return false;
  std::optional<Frame> frame = try_encode_delta(delta, encode_delta);
  if (!frame) return false;
  Entry entry{.frames = {}, .suffix_reusing_frame = {}, .parent_hash = delta.parent_hash(), .digests = digests};
  if (parent_records != nullptr) {
    entry.suffix_reusing_frame = encode_with_suffix_reuse(delta, *parent_records, (*frame)->size());
  }
  entry.frames[kPublishedSections] = *std::move(frame);
  append_entry(std::move(entry));
  newest_hash_ = delta.hash();
  return true;
}

bool EpochHistory::prepend_history(EpochHistory older) {
  if (older.newest_epoch_ != get_base_epoch() || older.newest_hash_ != *find_hash(get_base_epoch())) return false;
  for (Entry& entry : entries_) older.append_entry(std::move(entry));
  older.newest_hash_ = newest_hash_;
  *this = std::move(older);
  return true;
}

const std::string* EpochHistory::find_hash(EpochNumber epoch) const {
  if (epoch < get_base_epoch() || epoch > newest_epoch_) return nullptr;
  return epoch == newest_epoch_ ? &newest_hash_ : &entries_[epoch - get_base_epoch()].parent_hash;
}

const Frame* EpochHistory::find_frame(EpochNumber epoch, SectionMask sections, bool may_reuse_suffixes) {
  if (epoch <= get_base_epoch() || epoch > newest_epoch_) return nullptr;
  Entry& entry = entries_[epoch - get_base_epoch() - 1];
  if (may_reuse_suffixes && sections == kPublishedSections && entry.suffix_reusing_frame) {
    return &entry.suffix_reusing_frame;
  }
  if (!entry.frames[sections]) {
    if (!entry.digests) return nullptr;
    const pb::EpochDelta delta = decode_delta(entry.frames[kPublishedSections]);
    entry.frames[sections] = encode_delta(filter_delta(delta, *entry.digests, sections));
  }
  return &entry.frames[sections];
}

std::optional<pb::EpochDelta> EpochHistory::find_past_delta(EpochNumber epoch) const {
  if (epoch <= get_base_epoch() || epoch > newest_epoch_) return std::nullopt;
  const Entry& entry = entries_[epoch - get_base_epoch() - 1];
  if (!entry.digests) return std::nullopt;
  pb::EpochDelta delta = decode_delta(entry.frames[kPublishedSections]);
  for (const Digest& digest : *entry.digests) delta.add_section_digests(std::string(to_view(digest)));
  return delta;
}

std::optional<size_t> EpochHistory::count_bytes_after(EpochNumber epoch) const {
  if (epoch < get_base_epoch()) return std::nullopt;
  return epoch >= newest_epoch_ ? 0 : end_offset_ - entries_[epoch - get_base_epoch()].start_offset;
}

void EpochHistory::append_entry(Entry entry) {
  entry.start_offset = end_offset_;
  end_offset_ += sizeof(Entry) + entry.frames[kPublishedSections]->size();
  if (entry.suffix_reusing_frame) end_offset_ += entry.suffix_reusing_frame->size();
  entries_.push_back(std::move(entry));
  ++newest_epoch_;
  trim_entries();
}

void EpochHistory::retain_deltas(EpochNumber epoch, size_t max_bytes) {
  retained_epoch_ = epoch;
  max_retained_bytes_ = max_bytes;
  trim_entries();
}

void EpochHistory::trim_entries() {
  while (entries_.size() > 1) {
    const size_t byte_count = end_offset_ - entries_.front().start_offset;
    if (byte_count <= max_bytes_ || (get_base_epoch() >= retained_epoch_ && byte_count <= max_retained_bytes_)) return;
    entries_.pop_front();
  }
}

}  // namespace clustermap::feed
