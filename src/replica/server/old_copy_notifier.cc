#include "replica/server/old_copy_notifier.h"

#include <spdlog/spdlog.h>

#include "config/former_addresses.h"
#include "protocol/hello.h"
#include "protocol/peer.pb.h"

namespace clustermap::replica {
namespace {

// Far below paxos::Settings::restart_delay.
constexpr std::chrono::milliseconds kNotificationInterval{200};
constexpr std::chrono::seconds kReusedAddressDelay{10};

}  // namespace

OldCopyNotifier::OldCopyNotifier(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config,
                                 const paxos::Core& core, PeerCheck check_peer)
    : loop_(loop), tls_context_(tls_context), config_(config), core_(core), check_peer_(std::move(check_peer)) {
  timer_.start_periodic(kNotificationInterval, [this] {
    reload_addresses();
    notify_targets();
  });
}

void OldCopyNotifier::reload_addresses() try {
  const std::set<std::string> addresses = read_former_addresses(config_.file.parent_path());
  std::erase_if(targets_, [&](const auto& target) { return !addresses.contains(target.first); });
  for (const std::string& address : addresses) targets_.try_emplace(address);
} catch (const std::runtime_error& error) {
  if (std::exchange(last_error_, error.what()) != error.what()) {
    spdlog::error("former_addresses_not_read error={}", error.what());
  }
}

void OldCopyNotifier::notify_targets() {
  for (auto& [address, target] : targets_) {
    if (target.connection) send_marks(target);
    if (target.connection || net::Clock::now() < target.next_connect_time) continue;
    connect_to_target(*net::parse_endpoint(address), target);
  }
}

void OldCopyNotifier::connect_to_target(const net::Endpoint& endpoint, Target& target) {
  const auto attempt = target.attempts.insert(target.attempts.end(), net::connect_tls(loop_, tls_context_, endpoint));
  (*attempt)->start({
      .on_frame = [](std::string_view) {},
      .on_close =
          [&target, attempt, connection = attempt->get()](const std::string&) {
            if (connection == target.connection.get()) return target.connection.reset();
            target.attempts.erase(attempt);
          },
      .on_open =
          [this, &target, attempt] {
            target.connection = std::move(*attempt);
            target.attempts.clear();
            const net::PeerIdentity& peer = target.connection->get_peer();
            if (parse_member_name(peer.name) == 0 || check_peer_(peer)) {
              target.next_connect_time = net::Clock::now() + kReusedAddressDelay;
              return target.connection.reset();
            }
            spdlog::warn("old_copy_found certificate={} key_sha256={}", peer.name, peer.key_sha256);
            target.connection->send_message(make_hello(config_.cluster_id, pb::ROLE_REPLICA));
            send_marks(target);
          },
  });
}

void OldCopyNotifier::send_marks(Target& target) const {
  constexpr size_t kMaxQueuedBytes = 4 << 10;
  if (target.connection->get_queued_bytes() > kMaxQueuedBytes) return;
  pb::PeerMessage message;
  *message.mutable_paxos() = core_.make_mark_notice(parse_member_name(target.connection->get_peer_name()));
  target.connection->send_message(message);
}

}  // namespace clustermap::replica
