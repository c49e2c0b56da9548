#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/section.h"
#include "base/token_bucket.h"
#include "map/address.h"
#include "net/event_loop.h"
#include "net/tls_socket.h"
#include "relay/frame.h"

namespace clustermap::relay {

struct Snapshot;

// Unique within a relay process. Callbacks that may outlive a subscriber hold this instead of a pointer.
using SubscriberId = uint64_t;
using TimePoint = net::Clock::time_point;
using QueueHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

struct Identity {
  std::optional<DaemonId> daemon_id;  // Absent for a client.
  std::string client_name;
  std::string instance_id;
  std::string public_key;
  map::SocketAddress address;
};

// One connection. It has a cursor into shared frames instead of a queue of its own.
struct Subscriber {
  enum class Phase : uint8_t {
    kAccepted,
    kQueued,
    kHandshaking,
    kAwaitingHello,
    kAuthorizing,
    kAdmitted,
    kClosing,
    kClosed
  };

  Subscriber(SubscriberId subscriber_id, SSL_CTX* context, int descriptor)
      : socket(context, descriptor), id(subscriber_id) {}

  // Every write reads the fields down to `socket`, so they are adjacent.
  QueueHook send_hook;
  QueueHook snapshot_hook;
  Phase phase = Phase::kAccepted;
  bool is_daemon = false;
  bool accepts_compression = false;
  bool samples_loss = false;
  bool is_blocked = false;  // The kernel has not accepted all of the last write.
  bool was_told_stale = false;
  bool needs_held_epoch_request = false;
  bool needs_hash_check = false;
  SectionMask sections = kPublishedSections;
  EpochNumber sent_epoch = 0;  // The newest epoch that the subscriber cached or was sent.
  TimePoint service_time;
  TimePoint write_time;
  Frame partial_frame;
  size_t partial_frame_offset = 0;
  std::vector<Frame> control_frames;  // Greeting, first heartbeat, past epochs and disconnect.
  std::shared_ptr<const Snapshot> snapshot;
  net::TlsSocket socket;

  SubscriberId id;
  Identity identity;
  std::string challenge;
  std::string cached_hash;
  int64_t connected_at_ms = 0;
  EpochNumber held_epoch = 0;         // As confirmed by a daemon.
  std::optional<int64_t> loss_count;  // Lost packets as of the previous sample.
  size_t pending_past_epoch_count = 0;

  std::string partial_request;
  TokenBucket request_bucket{10'000, 20'000};
  QueueHook timeout_hook;
  TimePoint timeout_start_time;

  size_t snapshot_chunk_index = 0;
  TimePoint snapshot_start_time;
};

template <QueueHook Subscriber::* hook>
using SubscriberQueue = boost::intrusive::list<Subscriber, boost::intrusive::member_hook<Subscriber, QueueHook, hook>,
                                               boost::intrusive::constant_time_size<false>>;

}  // namespace clustermap::relay
