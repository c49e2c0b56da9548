#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "map/record_codec.h"

// The witnesses are a few racks, or hosts, to which every daemon sends heartbeats. Any two majorities of them share a
// witness, which lets a daemon prove that it is not the one that is cut off. See docs/liveness.md.
namespace clustermap::map {

inline constexpr std::string_view kWitnessPrefix = "t/witness/";
inline constexpr std::string_view kWitnessSetKey = "t/witness/set";

inline constexpr size_t kMinWitnessCount = 3;
inline constexpr size_t kPreferredWitnessCount = 9;
// A replacement adds its witness before it removes the previous one.
inline constexpr size_t kMaxWitnessCount = kPreferredWitnessCount + 1;
inline constexpr size_t kMaxDaemonsPerWitness = 256;

inline constexpr std::string_view kRackScopePrefix = "rack:";
inline constexpr std::string_view kHostScopePrefix = "host:";

// Bit i stands for the witness with index i. A mask is meaningful only together with the set's sequence.
using WitnessMask = uint32_t;

// What a daemon's recent heartbeats show. It cannot reach the witnesses that are in neither mask.
struct WitnessStatus {
  WitnessMask answered_mask = 0;  // These have answered, or contain the daemon.
  WitnessMask unknown_mask = 0;   // It has sent too few heartbeats to these, or none.
  bool is_stalled = false;        // Its heartbeats have stopped, as when the application hangs. All are then unknown.
};

// A view of the record at kWitnessSetKey, which is valid for as long as that record. It is empty if the record is
// absent or malformed.
class WitnessSet {
 public:
  explicit WitnessSet(const RecordReader& records);

  size_t get_count() const { return record_ == nullptr ? 0 : record_->witnesses()->size(); }
  // Increases by one with each witness that is added or removed. It is 0 for an empty view.
  uint64_t get_sequence() const { return record_ == nullptr ? 0 : record_->sequence(); }
  uint64_t get_version() const { return record_ == nullptr ? 0 : record_->version(); }
  // Returns "rack:NAME" or "host:NAME".
  std::string_view get_scope(size_t index) const { return to_view(record_->witnesses()->Get(index)->scope()); }
  const flatbuffers::Vector<DaemonId>& get_daemon_ids(size_t index) const {
    return *record_->witnesses()->Get(index)->daemons();
  }
  // Returns the witnesses whose scopes contain `daemon`.
  WitnessMask get_mask(const fb::Daemon& daemon) const;
  WitnessMask get_full_mask() const { return (WitnessMask{1} << get_count()) - 1; }
  bool is_majority(WitnessMask mask) const {
    return 2 * static_cast<size_t>(std::popcount(mask & get_full_mask())) > get_count();
  }

 private:
  const fb::WitnessSet* record_;
};

}  // namespace clustermap::map
