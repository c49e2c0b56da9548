#pragma once

#include <sys/epoll.h>

#include <map>
#include <memory>

#include "client/transport/session_group.h"
#include "feed/subscriber.h"
#include "net/connector.h"
#include "net/tls_socket.h"
#include "protocol/frame_decoder.h"

// The interface between a SessionGroup and its sessions.
namespace clustermap::client {

class RelayLink;

// A session, as its group and its links see it.
class LinkOwner {
 public:
  virtual ~LinkOwner() = default;
  virtual void handle_connect(feed::LinkId link_id) = 0;
  virtual void handle_partial_frame(feed::LinkId link_id) = 0;
  virtual void handle_frame(feed::LinkId link_id, std::string_view payload) = 0;
  virtual void handle_close(feed::LinkId link_id, const Error& error) = 0;
  virtual void handle_timer() = 0;
  virtual Status check_certificate(feed::LinkId link_id, std::string_view certificate_name) = 0;
  // Those of the held epoch, or nullptr.
  virtual const RecordReader* get_records() const = 0;
  virtual const RecordReader& get_withheld_revocations() const = 0;
};

struct SessionGroup::State {
  using Timers = std::multimap<feed::TimePoint, LinkOwner*>;

  State(const ClientConfig& config, SectionMask requested_sections, SessionGroupOptions options);

  void watch_descriptor(int descriptor, std::function<void()> handler);
  // Makes `timer_descriptor`, if there is one, fire no later than the first timer.
  void arm_timer_descriptor();

  std::string cluster_id;
  SectionMask sections;
  net::TlsContext tls_context;
  feed::SubscriberContext context;
  feed::TimePoint now = os::BootClock::now();  // Read once per batch of events.
  Timers timers;                               // One entry per session.
  std::vector<RelayLink*> links;               // Indexed by descriptor.
  std::map<int, std::function<void()>> descriptor_handlers;
  std::vector<epoll_event> events;
  std::string input_buffer;
  UniqueDescriptor epoll_descriptor;
  // Nested in the other, so that a batch does not poll the expensive links that it has no time for.
  UniqueDescriptor expensive_epoll_descriptor;
  std::optional<UniqueDescriptor> timer_descriptor;  // Only once get_descriptor() has been called.
  feed::TimePoint timer_descriptor_time = feed::TimePoint::max();
  net::Connector connector;
  // They are destroyed after the batch, because one may be on the stack.
  std::vector<std::unique_ptr<RelayLink>> closed_links;
};

// A stream of frames to one relay, registered with the group's epoll instance.
class RelayLink {
 public:
  // Starts to connect. A link `is_urgent` unless it is a client's: the group and the relay serve its handshake first.
  RelayLink(SessionGroup::State& group, LinkOwner& owner, feed::LinkId id, const net::Endpoint& endpoint,
            const std::optional<net::SocketAddress>& source, bool is_urgent, std::optional<RelayProbe> probe);
  ~RelayLink() { close_link(); }

  feed::LinkId get_id() const { return id_; }
  std::string_view get_channel_binding() const { return socket_->get_channel_binding(); }
  // Returns `tls_error` if the relay's certificate is revoked, or may not feed the session.
  Status check_relay() const;
  // The group serves the links that are not expensive first.
  void set_expensive(bool is_expensive);
  // A failure closes the link in a later batch of events.
  void send_request(const pb::SubscriberRequest& request);
  // The owner gets no further call.
  void close_link();
  void handle_events(uint32_t events);

 private:
  void handle_connect(Result<int> descriptor, const std::string& host, const std::string& alpn_list);
  Status transfer_data(uint32_t events);
  Status read_frames();
  void update_registration();
  int control_epoll(int operation) const;

  SessionGroup::State& group_;
  LinkOwner& owner_;
  feed::LinkId id_;
  bool is_expensive_;
  bool awaits_writable_ = true;
  std::unique_ptr<Error> send_error_;
  FrameDecoder decoder_{kMaxFrameBytes};
  std::optional<net::TlsSocket> socket_;
  std::unique_ptr<net::Connector::Attempt> attempt_;
};

}  // namespace clustermap::client
