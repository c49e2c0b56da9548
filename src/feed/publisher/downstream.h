#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <set>
#include <vector>

#include "feed/admission.h"
#include "feed/freshness.h"
#include "feed/metrics.h"
#include "feed/notice_age.h"
#include "feed/publisher/delivery_state.h"
#include "feed/publisher/frame.h"
#include "feed/subtree_report.h"
#include "records/interest.h"

namespace clustermap::feed {

struct Downstream;
struct Snapshot;

// Unique within a publisher. Callbacks that may outlive a downstream hold this instead of a pointer.
using DownstreamId = uint64_t;
using QueueHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// A daemon or a client that a publisher feeds, directly or through agents and relays.
struct SessionRecord {
  uint64_t id = 0;         // Unique within the publisher.
  uint64_t sender_id = 0;  // Its key in Downstream::sessions.
  Identity identity{};
  std::string agent_host{};  // Empty unless it is attached to an agent.
  std::string relay_name{};  // Of the standalone relay that feeds it or its agent. Empty for a member's.
  int64_t connected_at_ms = 0;
  EpochNumber claimed_epoch = 0;  // The newest that a daemon has said it holds.
  EpochNumber held_epoch = 0;     // The part of that claim which is known to be of the publisher's history.
  Downstream* downstream = nullptr;
  // Set if the session needs a proof, and the map did not place the daemon on `agent_host` when it was reported.
  mutable std::shared_ptr<const pb::SessionProof> unverified_proof{};
  mutable bool has_invalid_proof = false;

  // The upstream verifies no proof, so it must not learn of such a session.
  bool lacks_proof() const { return unverified_proof || has_invalid_proof; }
};

// The state of an agent that takes a filtered map.
struct DownstreamFilter {
  InterestPtr interest;  // Null until the agent has named it.
  // Set whenever the cursor has moved by another means than a range, because `changed_keys` start at the last range.
  bool needs_all_client_records = true;
  std::set<std::string> changed_keys{};     // Of its client records.
  Digest client_digest{};                   // Of those records, at the last range.
  std::vector<map::IpAddress> addresses{};  // The distinct ones of the agent and its subscribers.
};

// One connection of a publisher. It has a cursor into shared frames instead of a queue of its own.
// The host allocates it, usually as the base of its own connection, and sets only the fields that say so.
struct Downstream {
  // A downstream is in kAnswering while it sends its positions to a publisher that is restoring.
  enum class Phase : uint8_t { kAwaitingHello, kAuthorizing, kAnswering, kAdmitted, kClosing, kClosed };
  // In the order of priority. An agent is in kDaemons while daemons are attached to it, and a relay always.
  // A mirror is a standby that is sent deltas.
  enum class Tier : uint8_t { kDaemons, kClients, kMirrors, kStandbys };

  DownstreamId id = 0;
  Identity identity;      // The host sets `address`.
  bool is_local = false;  // Set by the host if the peer runs on this machine.
  bool is_probe = false;  // Set by the host if the ClientHello has a RelayProbe.
  int64_t connected_at_ms = 0;
  std::string cached_hash;
  EpochNumber first_verified_epoch = 0;  // From this epoch on, what it holds is known to be the publisher's.
  size_t pending_past_epoch_count = 0;
  size_t pending_barrier_count = 0;
  size_t pending_query_count = 0;
  bool awaits_verdict = false;  // On its own admission.
  TimePoint greeting_time;
  TimePoint cursor_time;   // When it named its cached epoch.
  TimePoint request_time;  // Of its latest request of any kind.
  TimePoint confirmation_request_time;
  SenderClock clock;                            // Has readings only with `has_clock_nonces`.
  std::optional<StallDetector> stall_detector;  // Of the requests of an agent or a relay that needs confirmations.
  TimePoint credential_time;
  size_t snapshot_chunk_index = 0;
  TimePoint snapshot_start_time;
  std::map<uint64_t, SessionRecord> sessions;  // By the sender's id.
  size_t daemon_session_count = 0;
  Metrics metrics;
  std::unique_ptr<SubtreeReport> subtree;  // Of a relay that has sent a report.
  QueueHook daemon_tier_hook;

  // Every write reads the remaining fields, so they are adjacent, and next to the host's.
  QueueHook send_hook;
  QueueHook snapshot_hook;
  Phase phase = Phase::kAwaitingHello;
  Tier tier = Tier::kClients;
  bool accepts_compression = false;
  bool accepts_suffix_reuse = false;
  bool accepts_merged_delta = false;
  bool accepts_revocations = false;
  bool needs_revocations = false;
  bool is_blocked = false;  // Set by the host while the transport has not accepted all of the last write.
  bool was_told_cannot_confirm = false;
  bool needs_hash_check = false;
  SectionMask sections = kPublishedSections;
  EpochNumber sent_epoch = 0;  // The newest epoch that it cached or was sent; in standby mode, was told of.
  std::optional<EpochNumber> barrier_epoch;  // Present until the held epochs are requested.
  uint64_t nonce = 0;                        // Of the confirmation that it awaits.
  uint64_t idle_round = 0;                   // See Distributor::round_.
  TimePoint hello_time;
  TimePoint service_time;
  TimePoint write_time;
  std::unique_ptr<DownstreamFilter> filter;  // It changes only while the downstream is in no tier.
  Frame partial_frame;
  size_t partial_frame_offset = 0;
  std::vector<Frame> control_frames;  // Sent before anything else.
  std::shared_ptr<const Snapshot> snapshot;
  QueueHook probe_hook;  // Linked while a probe is unanswered.
  DeliveryState delivery;

  bool is_standby() const { return tier >= Tier::kMirrors; }
  // A working downstream requests a confirmation before its last one is this old.
  bool is_silent(TimePoint now) const { return now - request_time >= kMaxFreshAge; }
  bool is_mirror() const { return tier == Tier::kMirrors; }
};

template <QueueHook Downstream::* hook>
using DownstreamQueue = boost::intrusive::list<Downstream, boost::intrusive::member_hook<Downstream, QueueHook, hook>,
                                               boost::intrusive::constant_time_size<false>>;

}  // namespace clustermap::feed
