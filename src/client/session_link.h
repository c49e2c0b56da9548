#pragma once

#include <sys/epoll.h>

#include <map>
#include <memory>
#include <optional>
#include <random>

#include "client/session_epochs.h"
#include "client/session_group.h"
#include "client/session_relays.h"
#include "net/tls_socket.h"
#include "protocol/subscriber.pb.h"

// The interface between a SessionGroup and its sessions.
namespace clustermap::client {

class RelayLink;

// A session, as its group and its links see it.
class LinkOwner {
 public:
  virtual ~LinkOwner() = default;
  // An error closes the link.
  virtual Status handle_frame(RelayLink& link, std::string_view payload) = 0;
  // Destroys `link`.
  virtual void handle_close(RelayLink& link, const Error& error) = 0;
  virtual void handle_timer() = 0;
  virtual bool is_daemon() const = 0;
};

struct SessionGroup::State {
  using Timers = std::multimap<net::Clock::time_point, LinkOwner*>;

  State(const ClientConfig& config, SectionMask requested_sections, size_t shared_epoch_count);
  State(const State&) = delete;
  ~State();

  std::string cluster_id;
  SectionMask sections;
  net::TlsContext tls_context;
  RelayDirectory relays;
  EpochVerifier verifier;
  std::mt19937_64 random_engine{std::random_device()()};
  net::Clock::time_point now = net::Clock::now();  // Read once per batch of events.
  Timers timers;                                   // One entry per session; handle_timer() replaces it.
  std::vector<RelayLink*> links;                   // Indexed by descriptor.
  std::vector<epoll_event> events;
  std::string input_buffer;
  int epoll_descriptor = -1;
  // Nested in the other, so that a batch does not poll the expensive links that it has no time for.
  int expensive_epoll_descriptor = -1;
  int interrupt_descriptor = -1;
};

// A stream of frames to one relay, registered with the group's epoll instance.
class RelayLink {
 public:
  // Starts to connect. Call it only from LinkOwner::handle_timer(), where no event for a reused descriptor is pending.
  static Result<std::unique_ptr<RelayLink>> open_link(SessionGroup::State& group, LinkOwner& owner,
                                                      const net::Endpoint& endpoint, const SocketAddress& source);
  RelayLink(SessionGroup::State& group, LinkOwner& owner, const net::Endpoint& endpoint, int descriptor);
  ~RelayLink();

  const net::Endpoint& get_endpoint() const { return endpoint_; }
  net::Clock::time_point get_last_input_time() const { return last_input_time_; }
  // A link is expensive during a client's handshake and during a snapshot. The group serves the other links first.
  void set_expensive(bool is_expensive);

  // A failure closes the link in a later batch of events.
  void send_request(const pb::SubscriberRequest& request);
  // May destroy this link through its owner.
  void handle_events(uint32_t events);

 private:
  Status transfer_data(uint32_t events);
  Status read_frames();
  // Consumes at least one byte of `input`. A frame that spans reads is copied once, and ends up in the empty `storage`.
  Result<std::optional<std::string_view>> take_next_frame(std::string_view& input, std::string& storage);
  void update_registration();
  void control_epoll(int operation) const;

  SessionGroup::State& group_;
  LinkOwner& owner_;
  net::Clock::time_point last_input_time_;
  bool is_expensive_ = true;
  bool awaits_writable_ = true;
  std::unique_ptr<Error> send_error_;
  std::string partial_frame_;
  net::TlsSocket socket_;
  net::Endpoint endpoint_;
};

}  // namespace clustermap::client
