#include "feed/publisher/history_loader.h"

#include <spdlog/spdlog.h>

#include "protocol/past_epoch.h"

namespace clustermap::feed {
namespace {

constexpr EpochNumber kMaxLoadedEpochCount = 4096;
constexpr std::chrono::milliseconds kRetryDelay{100};
// Long enough for the upstream's failover or restart. Afterwards a snapshot is better than no epoch.
constexpr std::chrono::seconds kMaxSnapshotDelay{8};

}  // namespace

void HistoryLoader::start_loading() {
  ++load_number_;
  loaded_.reset();
  retry_time_ = TimePoint::max();
  progress_time_ = context_.host.get_time();
  last_epoch_ = history_.get_base_epoch();
  if (last_epoch_ == 0) return on_done_();
  next_epoch_ = last_epoch_ - std::min(last_epoch_, kMaxLoadedEpochCount) + 1;
  request_deltas();
}

void HistoryLoader::resume_loading(TimePoint now) {
  if (now < retry_time_) return;
  retry_time_ = TimePoint::max();
  request_deltas();
}

void HistoryLoader::schedule_retry() {
  const TimePoint now = context_.host.get_time();
  retry_time_ = now + kRetryDelay;
  if (now >= progress_time_ + kMaxSnapshotDelay) on_done_();
}

void HistoryLoader::request_deltas() {
  pb::HistoryQuery query = make_history_query(next_epoch_, last_epoch_ - next_epoch_ + 1);
  query.set_accepts_error(true);
  context_.upstream.read_history(query, [this, load_number = load_number_](const auto& reply) {
    if (load_number != load_number_) return;
    if (!reply || !reply->error().empty()) return schedule_retry();
    // After a failover or a crash, the history of the upstream's member may lag. Without quorum, it stays behind.
    if (reply->newest_epoch() != 0 && reply->newest_epoch() < next_epoch_) {
      if (context_.upstream.is_stale()) on_done_();
      return schedule_retry();
    }
    progress_time_ = context_.host.get_time();
    if (const std::optional<EpochNumber> next_epoch = add_deltas(*reply); next_epoch && *next_epoch <= last_epoch_) {
      next_epoch_ = *next_epoch;
      return request_deltas();
    }
    if (loaded_) history_.prepend_history(*std::exchange(loaded_, std::nullopt));
    spdlog::info("relay_history_loaded base_epoch={} epoch={}", history_.get_base_epoch(), history_.get_newest_epoch());
    on_done_();
  });
}

std::optional<EpochNumber> HistoryLoader::add_deltas(const pb::HistoryPage& epochs) {
  if (epochs.deltas().empty()) {
    loaded_.reset();
    return epochs.oldest_epoch() > next_epoch_ ? std::optional<EpochNumber>(epochs.oldest_epoch()) : std::nullopt;
  }
  if (!loaded_) {
    loaded_.emplace(context_.settings.history_bytes).reset_to_epoch(next_epoch_ - 1, epochs.deltas(0).parent_hash());
  }
  for (const pb::EpochDelta& delta : epochs.deltas()) {
    if (!loaded_->append_delta(delta, get_section_digests(delta))) return std::nullopt;
  }
  return loaded_->get_newest_epoch() + 1;
}

}  // namespace clustermap::feed
