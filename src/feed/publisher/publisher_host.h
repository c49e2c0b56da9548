#pragma once

#include <limits>

#include "feed/publisher/downstream.h"

namespace clustermap::feed {

// The clock and the transport of a publisher.
class PublisherHost {
 public:
  virtual ~PublisherHost() = default;

  virtual TimePoint get_time() const = 0;
  virtual int64_t get_unix_time_ms() const = 0;
  // Calls Publisher::run_slice() once, at `time` or later, and never before this returns. Replaces the previous time.
  virtual void schedule_slice(TimePoint time) = 0;

  // Takes all of `bytes`. If the transport cannot send them yet, sets `is_blocked`, and later clears it and calls
  // Publisher::resume_feed(). If the connection has failed, calls Publisher::remove_downstream().
  virtual void write_bytes(Downstream& downstream, std::string_view bytes) = 0;
  // The least round-trip time that the transport has measured, which excludes queues and the peer's process.
  virtual Duration get_min_round_trip_time(const Downstream& downstream) const = 0;
  // `phase` has become kAdmitted or kClosing. A closing connection is to be closed when its peer does, or soon.
  virtual void handle_phase_change(Downstream& downstream) = 0;
  // The last frame has been written.
  virtual void end_output(Downstream& downstream) = 0;

  virtual std::string_view get_channel_binding(const Downstream& downstream) const = 0;
  // Succeeds if the peer has a certificate for the relay `identity.name` that is not revoked.
  virtual Status check_relay_certificate(const Downstream& relay) = 0;
  virtual Status check_own_certificate() = 0;
  // The hash of its own certificate's key.
  virtual std::string get_certificate_key() { return {}; }
  // Until its own certificate expires; see net::count_remaining_days().
  virtual int count_certificate_days() { return std::numeric_limits<int>::max(); }
  // Whether the host uses the previous contents of a TLS file that no longer loads.
  virtual bool has_reload_error() { return false; }
  virtual std::string issue_agent_credential(const Identity& agent) = 0;
};

}  // namespace clustermap::feed
