#include "client/past_maps.h"

#include <fmt/core.h>

namespace clustermap::client {
namespace {

// A checkpoint costs the memory of the records that have changed since.
constexpr EpochNumber kCheckpointInterval = 256;
constexpr size_t kMaxCheckpointCount = 8;
// A relay disconnects a subscriber with 64 unanswered requests.
constexpr size_t kMaxUnansweredCount = 16;

}  // namespace

void PastMaps::record_map(const ClusterMap& map) {
  if (checkpoints_.size() >= 2) {
    // The newest map remains if it is the first, borders a gap or ends an interval.
    const ClusterMap& newest = checkpoints_.back();
    const bool is_checkpoint =
        !newest.get_state().delta || !is_successor(newest, map) || newest.get_epoch() % kCheckpointInterval == 0;
    if (!is_checkpoint) checkpoints_.pop_back();
  }
  checkpoints_.push_back(map);
  if (checkpoints_.size() > kMaxCheckpointCount) checkpoints_.erase(checkpoints_.begin() + 1);
}

void PastMaps::add_request(Request request) {
  if (request.base_map.get_epoch() > request.epoch) request.base_map = checkpoints_.front();
  for (const ClusterMap& checkpoint : checkpoints_) {
    const EpochNumber epoch = checkpoint.get_epoch();
    if (request.base_map.get_epoch() <= epoch && epoch <= request.epoch) request.base_map = checkpoint;
  }
  requests_.push_back(std::move(request));
  serve_requests();
}

void PastMaps::handle_delta(EpochNumber epoch, const pb::EpochDelta* delta) {
  if (unanswered_epochs_.erase(epoch) == 0) return;
  deltas_[epoch] = delta == nullptr ? std::nullopt : std::optional(*delta);
  serve_requests();
}

void PastMaps::serve_requests() {
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(requests_, [now](const Request& request) { return request.deadline < now; });
  while (!requests_.empty()) {
    auto result = advance_request(requests_.front());
    if (!result) return;
    requests_.front().on_result(std::move(*result));
    requests_.pop_front();
  }
  deltas_.clear();
}

std::optional<Result<ClusterMap>> PastMaps::advance_request(Request& request) {
  ClusterMap& map = request.base_map;
  while (map.get_epoch() < request.epoch && deltas_.contains(map.get_epoch() + 1)) {
    auto answer = deltas_.extract(map.get_epoch() + 1);
    if (!answer.mapped()) {
      return Error{ErrorCode::kNotFound,
                   fmt::format("epoch {} needs the delta of epoch {}, which the cluster no longer retains",
                               request.epoch, answer.key())};
    }
    // A relay of protocol version 1 sends all sections, which can be verified only on a map that has them all.
    const EpochState& base = map.get_state().contents;
    if (answer.mapped()->omitted_digests().empty() && get_published_digests(base.records) != base.digests) {
      map = checkpoints_.front();
      continue;
    }
    VerifiedEpoch next{map.get_state().contents, std::move(answer.mapped())};
    if (const Status status = apply_delta(next.state, *next.delta); !status) return status.error();
    map = advance_map(map, std::make_shared<VerifiedEpoch>(std::move(next)));
  }
  if (map.get_epoch() == request.epoch) return map;

  const EpochNumber last_epoch = std::min<EpochNumber>(request.epoch, map.get_epoch() + kMaxUnansweredCount);
  for (EpochNumber epoch = map.get_epoch() + 1; epoch <= last_epoch && unanswered_epochs_.size() < kMaxUnansweredCount;
       ++epoch) {
    if (!deltas_.contains(epoch) && unanswered_epochs_.insert(epoch).second) request_delta_(epoch);
  }
  return std::nullopt;
}

}  // namespace clustermap::client
