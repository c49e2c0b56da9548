#include "feed/publisher/history_loader.h"

#include <spdlog/spdlog.h>

#include "protocol/past_epoch.h"

namespace clustermap::feed {
namespace {

constexpr EpochNumber kMaxLoadedEpochCount = 4096;

}  // namespace

void HistoryLoader::start_loading() {
  ++load_number_;
  loaded_.reset();
  last_epoch_ = history_.get_base_epoch();
  if (last_epoch_ == 0) return on_done_();
  request_deltas(last_epoch_ - std::min(last_epoch_, kMaxLoadedEpochCount) + 1);
}

void HistoryLoader::request_deltas(EpochNumber first_epoch) {
  const pb::HistoryQuery query = make_history_query(first_epoch, last_epoch_ - first_epoch + 1);
  context_.upstream.read_history(query, [this, first_epoch, load_number = load_number_](const auto& reply) {
    if (load_number != load_number_) return;
    const std::optional<EpochNumber> next_epoch = reply ? add_deltas(first_epoch, *reply) : std::nullopt;
    if (next_epoch && *next_epoch <= last_epoch_) return request_deltas(*next_epoch);
    if (loaded_) history_.prepend_history(*std::exchange(loaded_, std::nullopt));
    spdlog::info("relay_history_loaded base_epoch={} epoch={}", history_.get_base_epoch(), history_.get_newest_epoch());
    on_done_();
  });
}

std::optional<EpochNumber> HistoryLoader::add_deltas(EpochNumber first_epoch, const pb::HistoryPage& epochs) {
  if (epochs.deltas().empty()) {
    loaded_.reset();
    return epochs.oldest_epoch() > first_epoch ? std::optional<EpochNumber>(epochs.oldest_epoch()) : std::nullopt;
  }
  if (!loaded_) {
    loaded_.emplace(context_.settings.history_bytes).reset_to_epoch(first_epoch - 1, epochs.deltas(0).parent_hash());
  }
  for (const pb::EpochDelta& delta : epochs.deltas()) {
    if (!loaded_->append_delta(delta, get_section_digests(delta))) return std::nullopt;
  }
  return loaded_->get_newest_epoch() + 1;
}

}  // namespace clustermap::feed
