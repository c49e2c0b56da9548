#include "feed/withheld_revocations.h"

#include "protocol/revocations.h"

namespace clustermap::feed {

bool WithheldRevocations::add_revocations(const pb::Revocations& revocations, const EpochState& held) {
  if (revocations.epoch() <= held.epoch) return false;
  const size_t previous_count = epochs_.size();
  for (const std::string& subject : revocations.subjects()) {
    if (held.records.find_record(make_revocation_key(subject))) continue;
    uint64_t& epoch = epochs_[subject];
    epoch = std::max(epoch, revocations.epoch());
  }
  if (epochs_.size() == previous_count) return false;
  records_ = decode_revocations(encode_revocations());
  return true;
}

void WithheldRevocations::remove_through_epoch(EpochNumber held_epoch) {
  if (std::erase_if(epochs_, [&](const auto& entry) { return entry.second <= held_epoch; }) > 0)
    records_ = decode_revocations(encode_revocations());
}

pb::Revocations WithheldRevocations::encode_revocations() const {
  pb::Revocations revocations;
  for (const auto& [subject, epoch] : epochs_) {
    revocations.add_subjects(subject);
    revocations.set_epoch(std::max(revocations.epoch(), epoch));
  }
  return revocations;
}

}  // namespace clustermap::feed
