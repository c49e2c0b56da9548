#include "relay/report_filter.h"

#include <algorithm>

#include "feed/daemon_notices.h"
#include "feed/notice_age.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/witnesses.h"

namespace clustermap::relay {
namespace {

constexpr size_t kMinHostCount = 2;
// Proofs from so many racks count at once, and from so many on, racks vote instead of hosts.
constexpr size_t kConclusiveRackCount = 3;
// The reports of one rack may have been forged by its relays.
constexpr size_t kMinRackCount = 2;

size_t hash_name(std::string_view name) { return std::hash<std::string_view>()(name); }

}  // namespace

bool ReportFilter::try_admit_entry(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry,
                                   feed::TimePoint now) {
  const int64_t interval_index = now.time_since_epoch() / feed::DaemonNotices::kRepeatInterval;
  if (std::exchange(interval_index_, interval_index) != interval_index) {
    report_count_ = 0;
    daemons_.clear();
    senders_.clear();
    reporters_.clear();
  }
  const pb::DaemonNotice& notice = entry.notice();
  if (!notice.has_failure_report() || notice.failure_report().withdrawn()) return true;
  if (++report_count_ <= unfiltered_count_) return true;
  if (try_admit_for_sender(records, entry.daemon_id(), notice.failure_report().target_id())) return true;
  // A report that does not count against its target must not displace one that does.
  const Daemon sender = get_daemon(records, entry.daemon_id());
  if (sender.up_instance_hash != hash_name(entry.instance_id()) ||
      notice.origin_time_ns() == feed::kExpiredOriginTimeNs)
    return false;
  const ReportClass report_class = classify_report(records, notice);
  return try_add_reporter(reporters_[report_class], sender.location, std::get<Evidence>(report_class));
}

bool ReportFilter::try_admit_for_sender(const RecordReader& records, DaemonId sender_id, DaemonId target_id) {
  Sender& sender = senders_.try_emplace(sender_id, Sender{.first_target_id = target_id}).first->second;
  if (++sender.report_count <= kMinReportsPerSender) return true;
  if (sender.has_second_host) return false;
  const size_t first_host_hash = get_daemon(records, sender.first_target_id).location.host_hash;
  return sender.has_second_host = get_daemon(records, target_id).location.host_hash != first_host_hash;
}

ReportFilter::ReportClass ReportFilter::classify_report(const RecordReader& records, const pb::DaemonNotice& notice) {
  const pb::DaemonNotice::FailureReport& report = notice.failure_report();
  const pb::DaemonNotice::WitnessStatus& status = notice.witness_status();
  const auto make_class = [&](Evidence evidence, uint32_t mask) {
    return ReportClass(report.target_id(), report.target_up_from_epoch(), evidence, status.sequence(), mask);
  };
  if (!notice.has_witness_status()) return make_class(Evidence::kVote, 0);
  if (report.proof_mask() != 0) return make_class(Evidence::kProof, report.proof_mask());
  return map::WitnessSet(records).is_majority(status.answered_mask())
             ? make_class(Evidence::kVote, 0)
             : make_class(Evidence::kMinority, status.answered_mask());
}

bool ReportFilter::try_add_reporter(Reporters& reporters, Location location, Evidence evidence) {
  auto& locations = reporters.locations;
  if (std::ranges::find(locations, location.rack_hash, &Location::rack_hash) == locations.end()) {
    const size_t max_rack_count = evidence == Evidence::kProof ? kConclusiveRackCount : kMinRackCount;
    if (evidence != Evidence::kVote && reporters.rack_count == max_rack_count) return false;
    ++reporters.rack_count;
  } else {
    const bool needs_host =
        evidence == Evidence::kVote ? reporters.rack_count < kConclusiveRackCount : locations.size() < kMinHostCount;
    if (!needs_host || std::ranges::find(locations, location.host_hash, &Location::host_hash) != locations.end())
      return false;
  }
  locations.push_back(location);
  return true;
}

ReportFilter::Daemon ReportFilter::get_daemon(const RecordReader& records, DaemonId id) {
  const auto [entry, is_new] = daemons_.try_emplace(id);
  if (const auto* record = is_new ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id)) : nullptr) {
    entry->second = {{hash_name(map::to_view(record->host())), hash_name(map::to_view(record->rack()))},
                     record->up() ? hash_name(map::to_view(record->instance_id())) : 0};
  }
  return entry->second;
}

}  // namespace clustermap::relay
