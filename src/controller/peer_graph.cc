#include "controller/peer_graph.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "controller/status_table.h"
#include "map/placement.h"

namespace clustermap::controller {
namespace {

// A sample of this size shows whether a daemon reaches any peer.
constexpr size_t kMaxPgsPerDaemon = 128;

}  // namespace

void PeerGraph::add_status_report(DaemonId primary_id, const pb::DaemonNotice::StatusReport& report, ServiceTime now) {
  auto& pgs = pgs_[primary_id];
  for (const pb::DaemonNotice::PgStatus& status : report.pgs()) {
    const std::pair key(status.pool_id(), status.pg());
    if (pgs.size() >= kMaxPgsPerDaemon && !pgs.contains(key)) continue;
    Pg& pg = pgs[key];
    pg.report_time = now;
    pg.is_clean = status.state() == pb::DaemonNotice::PgStatus::CLEAN;
    // A PG that is not clean may omit exactly the peers that its primary cannot reach.
    if (pg.is_clean) pg.peer_ids.clear();
    for (const DaemonId id : status.complete_daemon_ids()) {
      if (pg.peer_ids.size() < map::kMaxPlacementSize && std::ranges::count(pg.peer_ids, id) == 0)
        pg.peer_ids.push_back(id);
    }
  }
}

void PeerGraph::set_up_daemons(const std::vector<const fb::Daemon*>& up_daemons, ServiceTime now) {
  absl::flat_hash_map<std::string_view, size_t> hosts;
  absl::flat_hash_map<std::string_view, size_t> racks;
  host_indexes_.clear();
  rack_indexes_.clear();
  for (const fb::Daemon* daemon : up_daemons) {
    const auto [host, is_new] = hosts.try_emplace(map::to_view(daemon->host()), hosts.size());
    if (is_new) rack_indexes_.push_back(racks.try_emplace(map::to_view(daemon->rack()), racks.size()).first->second);
    host_indexes_[daemon->id()] = host->second;
  }
  absl::erase_if(pgs_, [this](const auto& item) { return !host_indexes_.contains(item.first); });
  for (auto& [id, pgs] : pgs_) {
    absl::erase_if(pgs, [now](auto& item) { return now - item.second.report_time >= StatusTable::kReportLifetime; });
    for (auto& [key, pg] : pgs) {
      const auto down_ids =
          std::ranges::remove_if(pg.peer_ids, [this](DaemonId peer_id) { return !host_indexes_.contains(peer_id); });
      pg.peer_ids.erase(down_ids.begin(), down_ids.end());
    }
  }
}

bool PeerGraph::may_omit_peers(DaemonId id) const {
  const auto pgs = pgs_.find(id);
  return pgs != pgs_.end() && std::ranges::any_of(pgs->second, [](const auto& item) { return !item.second.is_clean; });
}

std::vector<PeerGraph::Host> PeerGraph::classify_links(const std::vector<FailedLink>& failed_links) const {
  absl::flat_hash_set<std::pair<size_t, DaemonId>> reports;  // The reporter's host index and the target.
  std::vector<Host> hosts(rack_indexes_.size());
  const auto add_omitted_link = [this](Host& host, DaemonId id) {
    host.has_failed_link = host.has_failed_link || may_omit_peers(id);
  };
  for (const auto& [reporter_id, target_id] : failed_links) {
    const auto reporter = host_indexes_.find(reporter_id);
    const auto target = host_indexes_.find(target_id);
    if (reporter == host_indexes_.end() || target == host_indexes_.end() ||
        rack_indexes_[reporter->second] == rack_indexes_[target->second]) {
      continue;
    }
    reports.emplace(reporter->second, target_id);
    // No status report names a link that failed before this leader's election.
    add_omitted_link(hosts[reporter->second], reporter_id);
    add_omitted_link(hosts[target->second], target_id);
  }
  for (const auto& [primary_id, pgs] : pgs_) {
    const auto primary = host_indexes_.find(primary_id);
    if (primary == host_indexes_.end()) continue;
    const size_t primary_index = primary->second;
    std::vector<DaemonId> peer_ids;
    for (const auto& [key, pg] : pgs) peer_ids.insert(peer_ids.end(), pg.peer_ids.begin(), pg.peer_ids.end());
    for (const DaemonId peer_id : peer_ids) {
      const auto peer = host_indexes_.find(peer_id);
      if (peer == host_indexes_.end() || rack_indexes_[peer->second] == rack_indexes_[primary_index]) continue;
      Host& first = hosts[primary_index];
      Host& second = hosts[peer->second];
      if (first.has_working_link && second.has_working_link) continue;
      if (reports.contains({primary_index, peer_id}) || reports.contains({peer->second, primary_id})) {
        first.has_failed_link = second.has_failed_link = true;
      } else {
        first.has_working_link = second.has_working_link = true;
      }
    }
  }
  return hosts;
}

void PeerGraph::update_connectivity(const std::vector<FailedLink>& failed_links) {
  connectivities_.clear();
  if (failed_links.empty() || pgs_.empty()) return;
  const std::vector<Host> hosts = classify_links(failed_links);
  // A single link may only seem to work, because its PG has moved and nobody probes it.
  std::vector<int> connected_surpluses(hosts.size());  // By rack index.
  for (size_t index = 0; index < hosts.size(); ++index) {
    connected_surpluses[rack_indexes_[index]] += hosts[index].has_working_link ? 1 : -int{hosts[index].has_failed_link};
  }
  for (const auto& [id, index] : host_indexes_) {
    if (!hosts[index].has_working_link) {
      if (hosts[index].has_failed_link) connectivities_[id] = Connectivity::kDisconnected;
    } else if (connected_surpluses[rack_indexes_[index]] >= 0) {
      connectivities_[id] = Connectivity::kConnected;
    }
  }
}

PeerGraph::Connectivity PeerGraph::get_connectivity(DaemonId id) const {
  const auto entry = connectivities_.find(id);
  return entry == connectivities_.end() ? Connectivity::kUnknown : entry->second;
}

}  // namespace clustermap::controller
