#include "client/subscription/namespace_loader.h"

namespace clustermap::client {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{200};

}  // namespace

void NamespaceLoader::request_attachments(EpochNumber min_epoch) {
  min_epoch = std::max<EpochNumber>(min_epoch, 1);
  if (min_epoch <= requested_epoch_) return;
  requested_epoch_ = min_epoch;
  repeat_request();
}

void NamespaceLoader::repeat_request() {
  if (newest_.epoch >= requested_epoch_) return;
  retry_timer_.start_at(net::Clock::now() + kRetryDelay, [this] { repeat_request(); });
  send_request_();
}

void NamespaceLoader::handle_answer(const pb::ClientNamespaces& answer) {
  if (answer.epoch() <= newest_.epoch) return;
  ClientAttachments result{.epoch = answer.epoch()};
  for (const pb::ClientNamespaces::Grant& grant : answer.grants()) {
    result.attachments.push_back(
        {grant.pool_id(), grant.name(), static_cast<Access>(grant.access()), grant.is_exclusive()});
  }
  const std::lock_guard lock(mutex_);
  newest_ = std::move(result);
}

std::optional<ClientAttachments> NamespaceLoader::find_attachments(EpochNumber min_epoch) const {
  const std::lock_guard lock(mutex_);
  return newest_.epoch >= std::max<EpochNumber>(min_epoch, 1) ? std::optional(newest_) : std::nullopt;
}

}  // namespace clustermap::client
