#include "controller/source_tracker.h"

#include <nlohmann/json.hpp>

#include "map/access.h"

namespace clustermap::controller {
namespace {

constexpr size_t kMaxBatchSize = 500;
constexpr ServiceTime kBatchInterval{100};
constexpr ServiceTime kRetryDelay{1000};
// A module that lacks the command rejects it until the upgrade is finalized.
constexpr ServiceTime kRejectionDelay{30'000};

}  // namespace

void SourceTracker::add_notice(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry) {
  Source source{entry.source_address(), entry.instance_id()};
  const auto latest = latest_sources_.find(entry.daemon_id());
  if (latest != latest_sources_.end() && latest->second == source) return;
  if (!map::parse_ip_address(source.address) || !map::is_daemon_key(records, entry.daemon_id(), entry.public_key()))
    return;
  latest_sources_[entry.daemon_id()] = std::move(source);
  pending_ids_.insert(entry.daemon_id());
}

void SourceTracker::clear_notices() {
  latest_sources_.clear();
  pending_ids_.clear();
}

std::optional<std::string> SourceTracker::take_command(ServiceTime now) {
  if (pending_ids_.empty() || !submitted_ids_.empty() || now < next_command_time_) return std::nullopt;
  nlohmann::json commands;
  while (!pending_ids_.empty() && submitted_ids_.size() < kMaxBatchSize) {
    const DaemonId id = *submitted_ids_.insert(pending_ids_.extract(pending_ids_.begin())).position;
    commands.push_back({{"type", "daemon.set_source"}, {"id", id}, {"source_address", latest_sources_[id].address}});
  }
  return nlohmann::json{{"type", "batch"}, {"commands", std::move(commands)}}.dump();
}

void SourceTracker::handle_answer(const pb::CommandResult* result, ServiceTime now) {
  const bool is_applied = result != nullptr && !result->has_error();
  for (const DaemonId id : std::exchange(submitted_ids_, {})) {
    if (!is_applied && latest_sources_.contains(id)) pending_ids_.insert(id);
  }
  next_command_time_ = now + (is_applied ? kBatchInterval : result == nullptr ? kRetryDelay : kRejectionDelay);
}

}  // namespace clustermap::controller
