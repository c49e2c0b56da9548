#pragma once

#include <cstdint>

#include "feed/epoch_verifier.h"
#include "feed/freshness.h"
#include "map/address.h"
#include "protocol/agent.pb.h"

namespace clustermap::agent {

// Names a local connection. Never reused.
using SubscriberId = uint64_t;

// What the agent's logic needs of the clock, the store, the relay and the local sockets. No function calls back.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual feed::TimePoint get_time() const = 0;
  // Asks for a call of Dispatcher::handle_timer() at `time` or earlier.
  virtual void schedule_timer(feed::TimePoint time) = 0;

  // Whether an interface of the host has `address`.
  virtual bool is_local_address(const map::IpAddress& address) const = 0;

  // After it, the descriptors of earlier generations show no later epoch and no later confirmation.
  virtual void start_generation() = 0;
  // Returns true if `epoch` is in a new generation, which the store starts by itself to reclaim space.
  virtual bool publish_epoch(const feed::VerifiedEpochPtr& epoch) = 0;
  // Locates the newest epoch in the current generation.
  virtual std::string encode_roots() const = 0;
  virtual pb::AttachmentEvent::IndexedEpochs encode_indexed_epochs() const = 0;
  virtual void publish_confirmation(feed::TimePoint time) = 0;

  // These are the functions of client::Session.
  virtual bool is_connected() const = 0;
  virtual void request_confirmation() = 0;
  virtual void request_interest(InterestPtr interest) = 0;
  virtual void request_history(const pb::HistoryQuery& query) = 0;
  virtual void send_request(pb::SubscriberRequest request) = 0;

  // After a result of false, Dispatcher::handle_writable() follows.
  virtual bool try_send_event(SubscriberId id, const pb::AttachmentEvent& event) = 0;
  virtual bool try_send_generation(SubscriberId id, SectionMask sections) = 0;
  // How many generations may wait in sockets. Their descriptors count against the agent's RLIMIT_NOFILE until they are
  // read.
  virtual size_t get_max_unread_generation_count() const = 0;
  virtual bool is_peer_closed(SubscriberId id) const = 0;
  virtual void close_connection(SubscriberId id, const Error& reason) = 0;
};

}  // namespace clustermap::agent
