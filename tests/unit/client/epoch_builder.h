#pragma once

#include <map>

#include "client/transport/session_epochs.h"
#include "unit/placement/map_builder.h"
#include "unit/protocol/seal_epoch.h"

namespace clustermap::test {

// Produces a chain of epochs, as a cluster does.
class EpochBuilder {
 public:
  void put_object(const auto& object) { write_record(make_key(object), map::encode_record(object)); }
  // nullopt deletes the record.
  void write_record(std::string_view key, std::optional<std::string_view> value) { writes_[std::string(key)] = value; }

  // Returns the next epoch, whose delta has the writes since the previous one.
  client::VerifiedEpochPtr seal_delta() {
    pb::EpochDelta delta;
    for (const auto& [key, value] : std::exchange(writes_, {})) add_write(*delta.mutable_writes(), key, value);
    test::seal_epoch(state_, delta);
    return std::make_shared<client::VerifiedEpoch>(state_, std::move(delta));
  }
  client::VerifiedEpochPtr seal_snapshot() { return std::make_shared<client::VerifiedEpoch>(seal_delta()->state); }

 private:
  EpochState state_;
  std::map<std::string, std::optional<std::string>> writes_;
};

}  // namespace clustermap::test
