#include "relay/history_loader.h"

#include <spdlog/spdlog.h>

namespace clustermap::relay {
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
  pb::ReplicaRequest request;
  request.mutable_get_epochs()->set_first_epoch(first_epoch);
  request.mutable_get_epochs()->set_limit(static_cast<uint32_t>(last_epoch_ - first_epoch + 1));
  replica_.send_request(std::move(request), [this, first_epoch, load_number = load_number_](pb::ReplicaEvent& reply) {
    if (load_number != load_number_) return;
    const std::optional<EpochNumber> next_epoch = add_deltas(first_epoch, reply.epochs());
    if (next_epoch && *next_epoch <= last_epoch_) return request_deltas(*next_epoch);
    if (loaded_) history_.prepend_history(*std::exchange(loaded_, std::nullopt));
    spdlog::info("relay_history_loaded base_epoch={} epoch={}", history_.get_base_epoch(), history_.get_newest_epoch());
    on_done_();
  });
}

std::optional<EpochNumber> HistoryLoader::add_deltas(EpochNumber first_epoch, const pb::ReplicaEvent::Epochs& epochs) {
  if (epochs.deltas().empty()) {
    loaded_.reset();
    return epochs.oldest_epoch() > first_epoch ? std::optional(epochs.oldest_epoch()) : std::nullopt;
  }
  if (!loaded_) {
    loaded_.emplace(settings_.history_bytes).reset_to_epoch(first_epoch - 1, epochs.deltas(0).parent_hash());
  }
  for (const pb::EpochDelta& delta : epochs.deltas()) {
    if (!loaded_->append_delta(delta, std::nullopt)) return std::nullopt;
  }
  return loaded_->get_newest_epoch() + 1;
}

}  // namespace clustermap::relay
