#pragma once

#include "client/session_epochs.h"
#include "unit/placement/map_builder.h"

namespace clustermap::test {

// Produces a chain of epochs, as a cluster does.
class EpochBuilder {
 public:
  void put_object(const auto& object) { write_record(make_key(object), map::encode_record(object)); }
  // nullopt deletes the record.
  void write_record(std::string_view key, std::optional<std::string_view> value) {
    add_write(*delta_.mutable_writes(), key, value);
  }

  // Returns the next epoch, whose delta has the writes since the previous one.
  client::VerifiedEpochPtr seal_delta() {
    apply_writes(state_.records, delta_.writes());
    state_.digests = get_published_digests(state_.records);
    state_.parent_hash = std::exchange(state_.hash, compute_epoch_hash(++state_.epoch, state_.digests));
    delta_.set_epoch(state_.epoch);
    delta_.set_hash(state_.hash);
    delta_.set_parent_hash(state_.parent_hash);
    return std::make_shared<client::VerifiedEpoch>(state_, std::exchange(delta_, {}));
  }
  client::VerifiedEpochPtr seal_snapshot() { return std::make_shared<client::VerifiedEpoch>(seal_delta()->state); }

 private:
  EpochState state_;
  pb::EpochDelta delta_;
};

}  // namespace clustermap::test
