#pragma once

#include <optional>

#include "base/section.h"
#include "client/index/map_state.h"
#include "config/config.h"
#include "feed/freshness.h"
#include "net/agent_credential.h"
#include "net/ed25519.h"
#include "net/local_socket.h"
#include "os/close_on_fork.h"
#include "protocol/agent.pb.h"
#include "protocol/past_epoch.h"
#include "records/record_set.h"

namespace clustermap::client {

// CLUSTERMAP_AGENT_SOCKET if it is set, and otherwise /run/clustermap/CLUSTER_ID.sock.
std::filesystem::path get_agent_socket_path(std::string_view cluster_id);
// The name of the agent's host is in a file beside its socket that outlasts the agent, so that a client which connects
// directly can tell the relay where it runs. The first throws std::system_error, and the second may return "".
void write_agent_host(const std::filesystem::path& socket_path, std::string_view host);
std::string read_agent_host(const std::filesystem::path& socket_path);

struct AttachmentOptions {
  std::filesystem::path socket_path{};
  std::optional<DaemonId> daemon_id{};  // Absent for a client.
  std::string client_name{};
  std::string instance_id{};
  std::string private_key{};     // The 32-byte Ed25519 seed.
  std::string source_address{};  // The IP address to which address fences apply; empty for the agent's.
  SectionMask sections = kPublishedSections;
  // Gives up on an agent that hangs before the store is stale, and so before a daemon's peers report its lag.
  bool leaves_hung_agent_early = false;
};

// Its functions run only from Poller::process_events(). They may call the attachment, but must not destroy it.
class AttachmentListener {
 public:
  struct HeldEpoch {
    EpochNumber epoch = 0;
    std::string hash{};        // May be empty.
    RecordSet records{};       // Their revocations apply to the issuer of the agent's credential.
    bool is_reliable = false;  // No process of this subscriber has seen a later epoch.
    std::string mark_hash{};   // If it lacks the map of `epoch`: the hash in its high-water mark. May be empty.
  };

  virtual ~AttachmentListener() = default;

  // The agent admits the subscriber only once it has this epoch.
  virtual HeldEpoch get_held_epoch() const = 0;
  // Maps a generation of the store, which replaces the previous one and has at least its last epoch. From a successful
  // return until handle_disconnect(), get_map() must return no epoch below the newest of that generation: the agent
  // confirms barriers on that basis. `sections` are those that the grant permits.
  virtual Status handle_generation(std::vector<UniqueDescriptor> descriptors, SectionMask sections) = 0;
  // The confirmation time in the last generation, on the agent's clock. Called only while is_connected().
  virtual feed::TimePoint get_store_confirmation_time() const = 0;
  // is_connected() has become true, or is_stale() or get_clock_offset() may have changed.
  virtual void handle_store_change() = 0;
  // After set_epoch_notifications(true): the newest epoch, and then each later one. `roots` locates it in the last
  // generation, for StoreReader::open_epoch(). `delta` is nullptr in the first call and
  // after skipped epochs. An error closes the connection.
  virtual Status handle_epoch(std::string_view roots, const pb::EpochDelta* delta) = 0;
  // A connection or an attempt has ended; the attachment retries with backoff whatever the cause. From here on,
  // get_map() must return no epoch below the one that the last store has now, and must not report that store as fresh.
  // `revoked`, `blocklisted` and `unauthenticated` are the cluster's denials. Any other code, such as
  // `connection_failed` (there is no agent) or `timeout` (it hangs), leaves a direct connection possible.
  virtual void handle_disconnect(const Error& error) = 0;
  virtual void handle_revocations(const pb::Revocations& /*revocations*/) {}
  // Answers request_history(). `page` is unverified.
  virtual void handle_history_page(const pb::HistoryPage& page) = 0;
  virtual void handle_namespaces(const pb::ClientNamespaces& /*answer*/) {}
};

// A subscriber's connection to the agent of its host. It authenticates the agent, proves the subscriber's key, receives
// each generation of the store and reconnects until it is destroyed. An epoch costs it nothing; it wakes about every
// 2 s to check the store's age. Use it on the thread that runs `poller`. Nothing blocks.
class Attachment final : net::LocalSocket::Owner {
 public:
  // `poller` and `listener` must outlive it. Throws std::invalid_argument for a malformed key.
  Attachment(net::Poller& poller, const ClientConfig& config, AttachmentOptions options, AttachmentListener& listener);

  // The agent has admitted the subscriber.
  bool is_connected() const { return link_.is_admitted; }
  // Why the last attempt or connection ended. Empty while connected, and if the host has no agent's socket.
  const std::string& get_error() const { return error_; }
  // The agent's epoch when it last ended a connection, or 0 if it named none.
  EpochNumber get_disconnect_epoch() const { return disconnect_epoch_; }
  // The first bytes of the authenticated agent's public key; never 0. Valid from the call of handle_generation().
  uint64_t get_agent_id() const;
  // Added to a time of the agent, it gives a time of this process that is not later. Valid while is_connected(); it can
  // grow before a call of handle_store_change().
  feed::Duration get_clock_offset() const { return link_.clock_offset; }
  // Those that the agent had indexed with this library's code when it sent its latest history page.
  EpochRange get_indexed_epochs() const { return link_.indexed_epochs; }
  // On this process's clock; feed::kNeverConfirmed while disconnected.
  feed::TimePoint get_confirmation_time() const;
  bool is_stale() const { return feed::is_stale(get_confirmation_time(), os::BootClock::now()); }
  // Whether each epoch causes a call of handle_epoch(); off by default.
  void set_epoch_notifications(bool is_enabled);
  // The request is repeated on each new connection until it is answered.
  void request_history(const pb::HistoryQuery& query);
  // Dropped unless the socket takes it, and for an agent of release 0.5, which has ended a connection because of it.
  void request_namespaces();
  // Drops `notice` while disconnected, and while the agent does not read. The sender of a feed::DaemonNotices.
  void send_notice(const pb::DaemonNotice& notice);

 private:
  Status handle_frame(std::string_view payload) override;
  void handle_writable() override { send_pending_requests(); }
  void handle_close(const Error& error) override;

  void connect_to_agent();
  void check_handshake();
  void report_disconnect(const Error& error);
  Status handle_greeting(const pb::AttachmentEvent::Greeting& greeting);
  Status verify_credential();
  Status handle_generation(const pb::AttachmentEvent::Generation& generation);
  void handle_clock(int64_t agent_clock_ns);
  void handle_history_page(const pb::HistoryPage& page);
  void check_agent();
  void send_pending_requests();
  void start_timer(feed::Duration delay, net::Callback callback);

  net::Poller& poller_;
  std::string cluster_id_;
  std::filesystem::path ca_file_;
  AttachmentOptions options_;
  AttachmentListener& listener_;
  net::SigningKey key_;
  net::Poller::Timer timer_;
  int failure_count_ = 0;
  std::string error_;
  bool wants_notifications_ = false;
  bool agent_rejects_namespaces_ = false;  // Until the next connection ends, as it does when the agent is upgraded.
  HistoryQuerySet unsent_queries_;

  // The state of one connection.
  struct Link {
    std::string socket_id{};
    std::string challenge{};  // Empty once the agent is authenticated.
    feed::TimePoint connect_time{};
    std::optional<feed::TimePoint> clock_request_time{};
    // A lower bound of this process's clock minus the agent's, which differ between time namespaces.
    feed::Duration clock_offset = feed::Duration::min();
    feed::Duration clock_error = feed::Duration::max();
    std::string credential{};   // The newest that the agent has sent. It is verified when the previous one expires.
    net::AgentClaims claims{};  // Of the last credential that was verified.
    bool is_suspended = false;
    bool is_admitted = false;
    bool needs_ping = false;
    bool needs_generation_answer = false;
    bool needs_generation_request = false;
    bool has_notifications = false;
    bool has_requested_namespaces = false;
    HistoryQuerySet requested_queries{};
    EpochRange indexed_epochs{};
  };
  Link link_;
  EpochNumber disconnect_epoch_ = 0;
  std::optional<net::LocalSocket> socket_;
  // A child would keep the session of a dead parent.
  std::optional<os::CloseOnFork> close_on_fork_;
};

}  // namespace clustermap::client
