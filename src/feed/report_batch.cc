#include "feed/report_batch.h"

#include <span>

#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

// Bounds the tags, sizes and numbers of one entry, and the header of a request.
constexpr size_t kEntryOverheadBytes = 32;

}  // namespace

void ReportBatch::add_attachment(pb::DownstreamReport::Subscriber attached) {
  pb::DownstreamReport& report = reserve_entry(attached.ByteSizeLong());
  *report.add_attached() = std::move(attached);
}

void ReportBatch::add_held_epoch(uint64_t id, EpochNumber epoch) {
  pb::DownstreamReport::HeldEpoch& entry = *reserve_entry(0).add_held_epochs();
  entry.set_id(id);
  entry.set_epoch(epoch);
}

void ReportBatch::add_notice(uint64_t id, const pb::DaemonNotice& notice) {
  pb::DownstreamReport::Notice& entry = *reserve_entry(notice.ByteSizeLong()).add_notices();
  entry.set_id(id);
  *entry.mutable_notice() = notice;
}

void ReportBatch::add_detachment(uint64_t id) { reserve_entry(0).add_detached(id); }

void ReportBatch::add_metrics(const Metrics& metrics) {
  size_t size_bytes = 0;
  for (const auto& [name, value] : metrics) size_bytes += name.size() + kEntryOverheadBytes;
  auto& reported = *reserve_entry(size_bytes).mutable_metrics();
  reported.clear();
  reported.insert(metrics.begin(), metrics.end());
}

void ReportBatch::add_fleet_status(pb::FleetStatus status) {
  pb::DownstreamReport& report = reserve_entry(status.ByteSizeLong());
  *report.mutable_fleet_status() = std::move(status);
}

void ReportBatch::add_daemon_delays(const pb::DaemonDelays& delays) {
  *reserve_entry(delays.ByteSizeLong()).mutable_daemon_delays() = delays;
}

void ReportBatch::add_credential_request(const pb::AgentKey& key) {
  *reserve_entry(key.ByteSizeLong()).add_credential_requests() = key;
}

// A report holds one such entry.
void ReportBatch::add_agent_statuses(const pb::AgentStatuses& statuses) {
  *requests_.emplace_back().mutable_report()->mutable_agent_statuses() = statuses;
  last_report_bytes_ = kMaxDownstreamReportBytes;
}

void ReportBatch::add_agent_list(const std::vector<uint64_t>& hashes) {
  constexpr size_t kHashesPerEntry = 1024;
  for (std::span rest = hashes; !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kHashesPerEntry));
    reserve_entry(part.size_bytes()).mutable_agent_hashes()->Add(part.begin(), part.end());
    rest = rest.subspan(part.size());
  }
  reserve_entry(0).set_ends_agent_list(true);
}

pb::DownstreamReport& ReportBatch::reserve_entry(size_t entry_bytes) {
  entry_bytes += kEntryOverheadBytes;
  if (requests_.empty() || last_report_bytes_ + entry_bytes > kMaxDownstreamReportBytes) {
    requests_.emplace_back();
    last_report_bytes_ = kEntryOverheadBytes;
  }
  last_report_bytes_ += entry_bytes;
  return *requests_.back().mutable_report();
}

}  // namespace clustermap::feed
