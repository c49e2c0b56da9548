#include "relay/client_session_reporter.h"

#include "map/keys.h"

namespace clustermap::relay {
namespace {

constexpr std::chrono::seconds kRepeatInterval(1);
// Per interval. The others take turns.
constexpr size_t kMaxRepeatedCount = 200;

}  // namespace

ClientSessionReporter::ClientSessionReporter(net::EventLoop& loop, ReplicaClient& replica,
                                             const feed::Publisher& publisher)
    : publisher_(publisher), instances_(loop, replica), repeat_timer_(loop) {
  repeat_timer_.start_periodic(kRepeatInterval, [this] { repeat_reports(); });
}

void ClientSessionReporter::report_attachment(const feed::SessionRecord& session) {
  if (session.identity.is_daemon()) return;
  const std::string_view host = publisher_.get_sessions().find_misplaced_host(session);
  instances_.record_instance(session.identity.name, session.identity.instance_id, host);
  if (host.empty()) {
    misplaced_session_ids_.erase(session.id);
  } else {
    misplaced_session_ids_.insert(session.id);
  }
}

void ClientSessionReporter::report_detachment(const feed::SessionRecord& session) {
  report_attachment(session);
  misplaced_session_ids_.erase(session.id);
}

void ClientSessionReporter::handle_epoch(const pb::EpochDelta* delta) {
  const feed::SessionTable& sessions = publisher_.get_sessions();
  const auto report_if_misplaced = [&](const feed::SessionRecord& session) {
    if (!sessions.find_misplaced_host(session).empty()) report_attachment(session);
  };
  if (delta == nullptr) return sessions.visit_sessions(report_if_misplaced);
  for (const pb::Write& write : delta->writes()) {
    const std::string_view key = write.key();
    if (key.starts_with(map::kClientPrefix))
      sessions.visit_client_sessions(key.substr(map::kClientPrefix.size()), report_if_misplaced);
  }
}

void ClientSessionReporter::repeat_reports() {
  for (size_t count = std::min(misplaced_session_ids_.size(), kMaxRepeatedCount); count > 0; --count) {
    const auto next = misplaced_session_ids_.upper_bound(last_repeated_id_);
    last_repeated_id_ = next == misplaced_session_ids_.end() ? *misplaced_session_ids_.begin() : *next;
    if (const feed::SessionRecord* session = publisher_.get_sessions().find_session(last_repeated_id_))
      report_attachment(*session);
  }
}

}  // namespace clustermap::relay
