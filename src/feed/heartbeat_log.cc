#include "feed/heartbeat_log.h"

#include <algorithm>
#include <array>
#include <utility>

#include "map/keys.h"

namespace clustermap::feed {
namespace {

// With heartbeats every 500 ms, each round then causes one notice.
constexpr std::chrono::milliseconds kMinorityNoticeInterval{400};
// A smaller fleet can afford to probe all its daemons, which proves more.
constexpr size_t kMinLeaseDaemonCount = 9;

const fb::Daemon* find_daemon(const RecordReader& records, DaemonId id) {
  return map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
}

// Returns nullptr unless the daemon has an address and is still in the witness `index`, from which a move may have
// taken it.
const fb::Daemon* find_candidate(const RecordReader& records, const map::WitnessSet& set, size_t index,
                                 size_t position) {
  const auto& ids = set.get_daemon_ids(index);
  const fb::Daemon* daemon = find_daemon(records, ids.Get(position % ids.size()));
  const bool is_usable = daemon != nullptr && flatbuffers::VectorLength(daemon->addresses()) > 0 &&
                         (set.get_mask(*daemon) >> index & 1) != 0;
  return is_usable ? daemon : nullptr;
}

// Fibonacci hashing spreads consecutive ids, and also ids with a common stride.
size_t get_default_position(DaemonId own_id, size_t daemon_count) {
  const uint32_t hash = own_id * 2'654'435'769U;
  return hash * daemon_count >> 32;
}

std::vector<DaemonId> list_panel(const RecordReader& records, const map::WitnessSet& set, size_t index,
                                 DaemonId own_id) {
  std::vector<DaemonId> ids;
  const size_t daemon_count = set.get_daemon_ids(index).size();
  for (const bool is_up : {true, false}) {
    for (size_t offset = 0; offset < daemon_count && ids.size() < HeartbeatLog::kPanelSize; ++offset) {
      const fb::Daemon* daemon =
          find_candidate(records, set, index, get_default_position(own_id, daemon_count) + offset);
      if (daemon != nullptr && daemon->up() == is_up) ids.push_back(daemon->id());
    }
  }
  return ids;
}

}  // namespace

std::vector<DaemonId> HeartbeatLog::list_witness_daemons(const RecordReader& records) {
  const std::lock_guard lock(mutex_);
  const map::WitnessSet set(records);
  const fb::Daemon* own_daemon = find_daemon(records, own_id_);
  std::vector<DaemonId> ids;
  for (size_t index = 0; index < set.get_count(); ++index) {
    Witness& witness = get_witness(set.get_scope(index));
    const size_t daemon_count = set.get_daemon_ids(index).size();
    const size_t max_count = witness.is_answering ? 1 : kFailoverDaemonCount;
    witness.listed_daemons.clear();
    // A stale map can show all daemons of a witness as down although they have returned.
    for (const bool is_up : {true, false}) {
      for (size_t step = 0; step < daemon_count && witness.listed_daemons.size() < max_count; ++step) {
        const size_t offset = witness.offset + step;
        const fb::Daemon* daemon =
            find_candidate(records, set, index, get_default_position(own_id_, daemon_count) + offset);
        if (daemon == nullptr || daemon->id() == own_id_ || daemon->up() != is_up) continue;
        witness.listed_daemons.emplace_back(daemon->id(), offset);
        ids.push_back(daemon->id());
      }
      if (!witness.listed_daemons.empty()) break;
    }
    if (own_daemon != nullptr && own_daemon->serves_by_peering())
      std::ranges::copy(list_panel(records, set, index, own_id_), back_inserter(ids));
  }
  std::erase(ids, own_id_);
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

bool HeartbeatLog::record_heartbeat(const RecordReader& records, DaemonId peer_id, TimePoint send_time,
                                    bool is_answered, TimePoint now) {
  const std::lock_guard lock(mutex_);
  last_heartbeat_time_ = now;
  const map::WitnessSet set(records);
  const fb::Daemon* peer = find_daemon(records, peer_id);
  if (peer == nullptr || set.get_count() == 0) return false;
  if (is_answered) {
    // An answer refutes only the unanswered heartbeats that had ended before `send_time`.
    const auto entry = unanswered_peers_.find(peer_id);
    if (entry != unanswered_peers_.end() && entry->second.last_time <= send_time) unanswered_peers_.erase(entry);
  } else {
    UnansweredPeer& unanswered = unanswered_peers_[peer_id];
    if (unanswered.up_from_epoch != peer->up_from_epoch() || unanswered.last_time + kProofLifetime < now)
      unanswered = {.up_from_epoch = peer->up_from_epoch()};
    unanswered.last_time = now;
    if (!unanswered.pending_time && send_time >= unanswered.majority_time) unanswered.pending_time = now;
  }
  if (set.get_mask(*peer) == 0) return false;
  update_witnesses(set, *peer, send_time, is_answered, now);
  if (is_answered) answer_times_[peer_id] = std::max(answer_times_[peer_id], send_time);
  if (answer_times_.size() > 2 * map::kMaxWitnessCount * map::kMaxDaemonsPerWitness)
    std::erase_if(answer_times_, [now](const auto& item) { return item.second < now - kAnswerLifetime; });
  const bool has_new_proof = is_answered && !unanswered_peers_.empty() && confirm_unanswered_peers(records, set, now);
  const bool has_majority = set.is_majority(get_mask_since(records, set, now - kAnswerLifetime));
  const bool has_changed = std::exchange(had_majority_, has_majority) != has_majority;
  if (!has_changed && (has_majority || now < next_minority_notice_time_)) return has_new_proof;
  next_minority_notice_time_ = now + kMinorityNoticeInterval;
  return true;
}

std::optional<map::WitnessStatus> HeartbeatLog::get_witness_status(const RecordReader& records, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  if (!last_heartbeat_time_) return std::nullopt;
  const map::WitnessSet set(records);
  if (set.get_count() == 0) return std::nullopt;
  if (*last_heartbeat_time_ < now - kAnswerLifetime) return {{.unknown_mask = set.get_full_mask(), .is_stalled = true}};
  map::WitnessStatus status{.answered_mask = get_mask_since(records, set, now - kAnswerLifetime)};
  for (size_t index = 0; index < set.get_count(); ++index) {
    if ((status.answered_mask >> index & 1) != 0) continue;
    const auto entry = witnesses_.find(set.get_scope(index));
    const bool is_unreachable = entry != witnesses_.end() &&
                                entry->second.unanswered_end_time >= now - kMaxHeartbeatGap &&
                                entry->second.unanswered_start_time <= now - kMinUnansweredDuration;
    if (!is_unreachable) status.unknown_mask |= map::WitnessMask{1} << index;
  }
  return status;
}

bool HeartbeatLog::reaches_majority(const RecordReader& records, TimePoint now) const {
  const std::optional<map::WitnessStatus> status = get_witness_status(records, now);
  return status && map::WitnessSet(records).is_majority(status->answered_mask);
}

bool HeartbeatLog::has_lease(const RecordReader& records, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const map::WitnessSet set(records);
  map::WitnessMask mask = 0;
  size_t daemon_count = 0;
  for (size_t index = 0; index < set.get_count(); ++index) {
    daemon_count += set.get_daemon_ids(index).size();
    const size_t answer_count = std::ranges::count_if(list_panel(records, set, index, own_id_), [&](DaemonId id) {
      const auto answer = answer_times_.find(id);
      return id == own_id_ || (answer != answer_times_.end() && answer->second > now - kAnswerLifetime);
    });
    if (2 * answer_count > kPanelSize) mask |= map::WitnessMask{1} << index;
  }
  return daemon_count >= kMinLeaseDaemonCount && set.is_majority(mask);
}

map::WitnessMask HeartbeatLog::get_proof_mask(const RecordReader& records, DaemonId peer_id, EpochNumber up_from_epoch,
                                              TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const auto entry = unanswered_peers_.find(peer_id);
  if (entry == unanswered_peers_.end()) return 0;
  const UnansweredPeer& peer = entry->second;
  if (peer.up_from_epoch != up_from_epoch || peer.proof_end_time <= now - kProofLifetime) return 0;
  const map::WitnessSet set(records);
  const map::WitnessMask mask = get_mask_since(records, set, peer.proof_start_time);
  // The set may have changed since the proof was made.
  return set.is_majority(mask) ? mask : 0;
}

HeartbeatLog::Witness& HeartbeatLog::get_witness(std::string_view scope) {
  if (const auto entry = witnesses_.find(scope); entry != witnesses_.end()) return entry->second;
  // A former witness is kept for a while, because a concurrent caller may still have an earlier map.
  if (witnesses_.size() >= 2 * map::kMaxWitnessCount)
    witnesses_.erase(std::ranges::min_element(witnesses_, {}, [](auto& item) { return item.second.answer_time; }));
  return witnesses_[std::string(scope)];
}

map::WitnessMask HeartbeatLog::get_mask_since(const RecordReader& records, const map::WitnessSet& set,
                                              TimePoint start_time) const {
  const fb::Daemon* own_daemon = find_daemon(records, own_id_);
  map::WitnessMask mask = own_daemon == nullptr ? 0 : set.get_mask(*own_daemon);
  for (size_t index = 0; index < set.get_count(); ++index) {
    const auto entry = witnesses_.find(set.get_scope(index));
    if (entry != witnesses_.end() && entry->second.answer_time >= start_time) mask |= map::WitnessMask{1} << index;
  }
  return mask;
}

// An answer from any daemon of a witness counts. The outcome of a listed daemon also selects the next ones to list.
void HeartbeatLog::update_witnesses(const map::WitnessSet& set, const fb::Daemon& peer, TimePoint send_time,
                                    bool is_answered, TimePoint now) {
  for (map::WitnessMask mask = set.get_mask(peer); mask != 0; mask &= mask - 1) {
    Witness& witness = get_witness(set.get_scope(std::countr_zero(mask)));
    if (is_answered) {
      witness.answer_time = std::max(witness.answer_time, send_time);
    } else {
      if (witness.unanswered_end_time < send_time - kMaxHeartbeatGap) witness.unanswered_start_time = send_time;
      witness.unanswered_end_time = now;
    }
    auto& listed = witness.listed_daemons;
    const auto entry = std::ranges::find(listed, peer.id(), &std::pair<DaemonId, size_t>::first);
    if (entry == listed.end() || (is_answered && witness.is_answering)) continue;
    witness.is_answering = is_answered;
    witness.offset = is_answered ? entry->second : listed.back().second + 1;
    // After one answer, the timeouts of the others that were listed with it change nothing.
    if (is_answered) listed = {*entry};
  }
}

bool HeartbeatLog::confirm_unanswered_peers(const RecordReader& records, const map::WitnessSet& set, TimePoint now) {
  std::erase_if(unanswered_peers_, [now](const auto& item) { return item.second.last_time + kProofLifetime < now; });
  // A majority has answered heartbeats that were sent at `majority_send_time` or later.
  const map::WitnessMask own_mask = get_mask_since(records, set, TimePoint::max());
  std::array<TimePoint, map::kMaxWitnessCount> answer_times;
  answer_times.fill(TimePoint::min());
  for (size_t index = 0; index < set.get_count(); ++index)
    answer_times[index] = (own_mask >> index & 1) != 0 ? now : get_witness(set.get_scope(index)).answer_time;
  std::ranges::sort(answer_times, std::greater());
  const TimePoint majority_send_time = answer_times[set.get_count() / 2];

  bool has_new_proof = false;
  for (auto& [id, peer] : unanswered_peers_) {
    if (!peer.pending_time || majority_send_time < *peer.pending_time) continue;
    if (peer.confirmed_time) {
      has_new_proof |= peer.proof_end_time <= now - kProofLifetime;
      peer.proof_start_time = *peer.confirmed_time;
      peer.proof_end_time = *peer.pending_time;
    }
    peer.confirmed_time = std::exchange(peer.pending_time, std::nullopt);
    peer.majority_time = now;
  }
  return has_new_proof;
}

}  // namespace clustermap::feed
