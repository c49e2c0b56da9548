#include "relay/epoch_history.h"

#include "protocol/epoch_codec.h"

namespace clustermap::relay {
namespace {

Frame encode_delta(pb::EpochDelta delta) {
  pb::RelayEvent event;
  *event.mutable_delta() = std::move(delta);
  return encode_event(event);
}

}  // namespace

void EpochHistory::reset_to_epoch(EpochNumber epoch, const std::string& hash) {
  entries_.clear();
  newest_epoch_ = epoch;
  newest_hash_ = hash;
}

bool EpochHistory::append_delta(const pb::EpochDelta& delta, const std::optional<SectionDigests>& digests) {
  if (delta.epoch() != newest_epoch_ + 1 || delta.parent_hash() != newest_hash_) return false;
  Entry entry{.parent_hash = delta.parent_hash(), .digests = digests};
  entry.frames[kPublishedSections] = encode_delta(delta);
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

const Frame* EpochHistory::find_frame(EpochNumber epoch, SectionMask sections) {
  if (epoch <= get_base_epoch() || epoch > newest_epoch_) return nullptr;
  Entry& entry = entries_[epoch - get_base_epoch() - 1];
  if (!entry.frames[sections]) {
    const std::string_view payload = std::string_view(*entry.frames[kPublishedSections]).substr(kFrameHeaderBytes);
    pb::RelayEvent event;
    if (!entry.digests || !parse_message(payload, event)) return nullptr;
    entry.frames[sections] = encode_delta(filter_delta(event.delta(), *entry.digests, sections));
  }
  return &entry.frames[sections];
}

std::optional<size_t> EpochHistory::count_bytes_after(EpochNumber epoch) const {
  if (epoch < get_base_epoch()) return std::nullopt;
  return epoch >= newest_epoch_ ? 0 : end_offset_ - entries_[epoch - get_base_epoch()].start_offset;
}

void EpochHistory::append_entry(Entry entry) {
  entry.start_offset = end_offset_;
  end_offset_ += sizeof(Entry) + entry.frames[kPublishedSections]->size();
  entries_.push_back(std::move(entry));
  ++newest_epoch_;
  while (entries_.size() > 1 && end_offset_ - entries_.front().start_offset > max_bytes_) entries_.pop_front();
}

}  // namespace clustermap::relay
