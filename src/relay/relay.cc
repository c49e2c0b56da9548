#include "relay/relay.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <csignal>

#include "net/agent_credential.h"
#include "net/certificate_expiry.h"
#include "relay/connection_table.h"
#include "relay/relay_upstream.h"
#include "relay/replica_upstream.h"

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;

// Connections wait this long for the relay's first epoch before they are refused.
constexpr auto kStartupTimeout = 2s;
constexpr auto kStartupPollInterval = 5ms;
constexpr std::string_view kRelayCertificatePrefix = "relay-";

// Runs a feed::Publisher on an event loop and TLS sockets.
class Relay final : public feed::PublisherHost {
 public:
  Relay(net::EventLoop& loop, const NodeConfig& config)
      : loop_(loop),
        settings_(load_settings(config)),
        tls_context_(config.tls, net::TlsContext::Mode::kServerWithOptionalPeer),
        upstream_(create_upstream(loop, config)),
        publisher_(make_publisher_settings(), *this, *upstream_),
        connections_(loop, config, settings_, tls_context_, publisher_),
        slice_timer_(loop),
        startup_timer_(loop) {
    startup_timer_.start_periodic(kStartupPollInterval, [this, deadline = net::Clock::now() + kStartupTimeout] {
      if (upstream_->get_state().epoch == 0 && net::Clock::now() < deadline) return;
      connections_.start_accepting();
      startup_timer_.cancel();
    });
  }

  feed::TimePoint get_time() const override { return os::BootClock::now(); }
  int64_t get_unix_time_ms() const override { return net::get_unix_time_ms(); }

  void schedule_slice(feed::TimePoint time) override {
    const auto run_slice = [this] { publisher_.run_slice(); };
    if (const feed::Duration delay = time - get_time(); delay > 0s) return slice_timer_.start_once(delay, run_slice);
    // An expired timer would cost an interrupt and a further wakeup. The loop polls its sockets between two slices
    // anyway.
    slice_timer_.cancel();
    loop_.post(run_slice);
  }

  void write_bytes(feed::Downstream& downstream, std::string_view bytes) override {
    connections_.write_bytes(static_cast<Connection&>(downstream), bytes);
  }

  feed::Duration get_min_round_trip_time(const feed::Downstream& downstream) const override {
    return static_cast<const Connection&>(downstream).get_min_round_trip_time();
  }

  void handle_phase_change(feed::Downstream& downstream) override {
    connections_.follow_phase(static_cast<Connection&>(downstream));
  }

  void end_output(feed::Downstream& downstream) override { static_cast<Connection&>(downstream).end_output(); }

  std::string_view get_channel_binding(const feed::Downstream& downstream) const override {
    return static_cast<const Connection&>(downstream).socket.get_channel_binding();
  }

  Status check_relay_certificate(const feed::Downstream& relay) override {
    const net::PeerIdentity& peer = static_cast<const Connection&>(relay).socket.get_peer();
    if (peer.name != std::string(kRelayCertificatePrefix) + relay.identity.name) {
      return Error{ErrorCode::kUnauthenticated, fmt::format("relay_name is {:?}, but the TLS certificate is for {:?}",
                                                            relay.identity.name, peer.name)};
    }
    return check_revocations(peer);
  }

  Status check_own_certificate() override {
    return check_revocations(net::PeerIdentity(tls_context_.get_own_identity()));
  }

  // Besides the key's hash, it has the last step of the issuing time, because the earlier credentials may have a wrong
  // expiry.
  std::string get_certificate_key() override {
    const auto offset = std::chrono::milliseconds(get_issuing_time_ms()) - get_time().time_since_epoch();
    if (std::chrono::abs(offset - issuing_time_offset_) > net::kAgentCredentialRenewalInterval)
      issuing_time_offset_ = offset;
    return fmt::format("{}@{}", tls_context_.get_own_identity().key_sha256, issuing_time_offset_ / 1h);
  }

  int count_certificate_days() override {
    return net::count_remaining_days(net::find_first_expiring_certificate(tls_context_.get_current()));
  }

  bool has_reload_error() override { return !tls_context_.get_reload_error().empty(); }

  std::string issue_agent_credential(const feed::Identity& agent) override {
    return net::issue_agent_credential(tls_context_.get_current(), settings_.publisher.cluster_id, agent.name,
                                       agent.public_key, get_issuing_time_ms());
  }

 private:
  // A member that has started without quorum has only its own clock, and must still renew credentials.
  int64_t get_issuing_time_ms() const { return upstream_->find_cluster_time_ms().value_or(get_unix_time_ms()); }

  Status check_revocations(const net::PeerIdentity& peer) {
    const Status status = tls_context_.check_peer(peer, &upstream_->get_state().records);
    return status ? net::check_revocations(peer, &publisher_.get_withheld_revocations(), {}) : status;
  }

  // Empty on a member.
  std::string get_relay_name() {
    const std::string& name = tls_context_.get_own_identity().name;
    return name.starts_with(kRelayCertificatePrefix) ? name.substr(kRelayCertificatePrefix.size()) : "";
  }

  feed::PublisherSettings make_publisher_settings() {
    feed::PublisherSettings settings = settings_.publisher;
    settings.relay_name = get_relay_name();
    return settings;
  }

  std::unique_ptr<feed::Upstream> create_upstream(net::EventLoop& loop, const NodeConfig& config) {
    if (config.member_id != 0) return std::make_unique<ReplicaUpstream>(loop, config, publisher_);
    return std::make_unique<RelayUpstream>(loop, config, get_relay_name(), publisher_);
  }

  net::EventLoop& loop_;
  Settings settings_;
  net::TlsContext tls_context_;
  std::unique_ptr<feed::Upstream> upstream_;
  feed::Publisher publisher_;
  ConnectionTable connections_;
  net::Timer slice_timer_;
  net::Timer startup_timer_;
  feed::Duration issuing_time_offset_{};  // From the boot clock, as of its last step.
};

}  // namespace

int get_process_count(const NodeConfig& config) { return load_settings(config).process_count; }

std::filesystem::path get_scale_out_marker(const NodeConfig& config) {
  const bool has_process_count = RoleSettings(config.relay).take_integer("process_count", 0, 1, INT64_MAX) != 0;
  return config.member_id != 0 || has_process_count ? "" : config.run_directory / "scale_out";
}

int run_relay(const NodeConfig& config) {
  net::EventLoop loop;
  Relay relay(loop, config);
  loop.handle_signal(SIGTERM, [&] { loop.stop(); });
  loop.run();
  return 0;
}

}  // namespace clustermap::relay
