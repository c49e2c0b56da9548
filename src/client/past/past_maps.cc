#include "client/past/past_maps.h"

#include <fmt/format.h>

#include "client/past/retained_maps.h"
#include "client/trial/trial_request.h"
#include "protocol/past_epoch.h"

namespace clustermap::client {
namespace {

constexpr EpochNumber kCheckpointInterval = 256;
constexpr size_t kMaxCheckpointCount = 8;
// Up to this distance, deltas cost less than a rewind, which may read the whole map.
constexpr EpochNumber kMaxReplayedEpochs = 2048;

ClusterMap select_sections(const ClusterMap& map, SectionMask sections) {
  if (map.get_state().contents.sections == sections) return map;
  const auto state = std::make_shared<ClusterMap::State>(map.get_state());
  state->contents.sections = sections;
  // No delta would update the records of the other sections.
  for (const Section section : {Section::kTopology, Section::kPools, Section::kAccess}) {
    if ((sections & to_mask(section)) == 0) state->contents.records.copy_section(section, RecordSet());
  }
  return ClusterMap(state);
}

bool is_member_lagging(const pb::HistoryPage& page) {
  return page.newest_epoch() != 0 && page.newest_epoch() < page.query().first_epoch();
}

Error make_missing_epoch_error(const pb::HistoryPage& page) {
  const uint64_t epoch = page.query().first_epoch();
  if (!page.error().empty()) return {ErrorCode::kUnavailable, page.error()};
  if (is_member_lagging(page)) {
    return {ErrorCode::kUnavailable,
            fmt::format("epoch {} is needed, but the relay or its member is at epoch {}", epoch, page.newest_epoch())};
  }
  const std::string oldest = page.oldest_epoch() == 0 ? "" : fmt::format("; its oldest is {}", page.oldest_epoch());
  return {ErrorCode::kNotFound,
          fmt::format("epoch {} is needed, but the cluster no longer retains it{}", epoch, oldest)};
}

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
  while (checkpoints_.size() > kMaxCheckpointCount ||
         (checkpoints_.size() > 2 && count_replaced_bytes(checkpoints_) > kMaxReplacedSegmentBytes)) {
    checkpoints_.erase(checkpoints_.begin() + 1);
  }
}

void PastMaps::add_request(Request request) {
  const auto reconstruction = reconstructions_.emplace(reconstructions_.end(), std::move(request), checkpoints_);
  try {
    continue_request(reconstruction, {});
  } catch (...) {
    reconstructions_.erase(reconstruction);
    throw;
  }
}

void PastMaps::handle_page(const pb::HistoryPage& page, EpochRange safe_epochs, SectionMask permitted_sections,
                           const ClusterMap& newest_map) {
  const auto now = std::chrono::steady_clock::now();
  for (auto next = reconstructions_.begin(); next != reconstructions_.end();) {
    const auto reconstruction = next++;
    if (reconstruction->has_unindexed_epochs()) continue;
    if (reconstruction->get_request().deadline < now) {
      reconstructions_.erase(reconstruction);
    } else if (const pb::HistoryQuery query = reconstruction->make_query();
               HistoryQueryOrder::get_key(query) == HistoryQueryOrder::get_key(page.query())) {
      const Status status = (reconstruction->get_request().sections & ~permitted_sections) == 0
                                ? reconstruction->handle_page(page)
                                : restart_request(*reconstruction, permitted_sections, newest_map);
      if (!status && status.error().code == ErrorCode::kUnavailable &&
          now + 2 * kRetryDelay < reconstruction->get_request().deadline) {
        postponed_queries_.insert(reconstruction->make_query());
        continue;
      }
      status && reconstruction->has_unindexed_epochs() ? index_epochs(reconstruction, safe_epochs)
                                                       : continue_request(reconstruction, status);
    }
  }
}

Status PastMaps::restart_request(Reconstruction& reconstruction, SectionMask permitted_sections,
                                 const ClusterMap& newest_map) try {
  Request request = reconstruction.make_remaining_request();
  if ((newest_map.get_state().contents.sections & ~permitted_sections) != 0 ||
      (request.sections & permitted_sections) == 0) {
    return Error{ErrorCode::kUnavailable, "the grant has lost a section that the request needs"};
  }
  reconstruction = Reconstruction(std::move(request), {checkpoints_.front(), newest_map});
  return {};
} catch (const std::bad_alloc&) {
  return make_memory_error();
}

void PastMaps::retry_requests() {
  for (const pb::HistoryQuery& query : std::exchange(postponed_queries_, {})) send_query_(query);
}

void PastMaps::restart_requests() {
  if (trials_ != nullptr) trials_->cancel_trials();
  postponed_queries_.clear();
  for (auto next = reconstructions_.begin(); next != reconstructions_.end();) {
    const auto reconstruction = next++;
    Status status;
    try {
      *reconstruction = Reconstruction(reconstruction->make_remaining_request(), checkpoints_);
    } catch (const std::bad_alloc&) {
      status = make_memory_error();  // The constructor may visit a map, and an interrupted visit cannot be repeated.
    }
    continue_request(reconstruction, status);
  }
}

void PastMaps::index_epochs(Position reconstruction, EpochRange safe_epochs) {
  const bool is_indexing_safe = reconstruction->are_unindexed_epochs_in(safe_epochs);
  const auto on_result = [this, reconstruction, is_indexing_safe](Status status) {
    // The application's own lookups place PGs in these epochs too, so a daemon that lacks resources peers without a
    // trial.
    if (is_indexing_safe && !status && status.error().code == ErrorCode::kUnavailable) status = {};
    if (!status) {
      status = Error{status.error().code, fmt::format("cannot index epoch {} or a later one: {}",
                                                      reconstruction->get_next_epoch(), status.error().message)};
    }
    while (status && reconstruction->has_unindexed_epochs()) status = reconstruction->index_next_epoch();
    continue_request(reconstruction, status);
  };
  const Request& request = reconstruction->get_request();
  if (trials_ == nullptr || (is_indexing_safe && request.placed_pgs.empty())) return on_result({});
  trials_->add_trial({.make_request = [reconstruction] { return reconstruction->make_trial_request(); },
                      .deadline = request.deadline,
                      .on_result = on_result});
}

void PastMaps::continue_request(Position reconstruction, const Status& status) {
  if (status && !reconstruction->is_done()) return send_query_(reconstruction->make_query());
  reconstruction->get_request().on_result(status ? Result(reconstruction->get_map()) : status.error());
  reconstructions_.erase(reconstruction);
}

PastMaps::Reconstruction::Reconstruction(Request request, const std::deque<ClusterMap>& checkpoints)
    : request_(std::move(request)),
      next_epoch_(request_.visit_map ? request_.first_visited_epoch : request_.epoch),
      later_map_(checkpoints.back()) {
  request_.sections &= later_map_.get_state().contents.sections;
  ClusterMap earlier_map = checkpoints.front();
  const auto consider_map = [&](const ClusterMap& map) {
    if ((request_.sections & ~map.get_state().contents.sections) != 0) return;
    if (earlier_map.get_epoch() <= map.get_epoch() && map.get_epoch() <= next_epoch_) earlier_map = map;
    if (next_epoch_ < map.get_epoch() && map.get_epoch() < later_map_.get_epoch()) later_map_ = map;
  };
  consider_map(request_.base_map);
  std::ranges::for_each(checkpoints, consider_map);
  const uint64_t distance = next_epoch_ - earlier_map.get_epoch();
  is_rewinding_ = distance > std::min<uint64_t>(kMaxReplayedEpochs, later_map_.get_epoch() - next_epoch_);
  set_map(select_sections(earlier_map, request_.sections), {});
}

PastMaps::Request PastMaps::Reconstruction::make_remaining_request() const {
  Request request = request_;
  request.first_visited_epoch = next_epoch_;
  return request;
}

pb::HistoryQuery PastMaps::Reconstruction::make_query() const {
  pb::HistoryQuery query = select_epochs();
  query.set_accepts_quarantined_records(true);
  query.set_accepts_error(true);
  return query;
}

pb::HistoryQuery PastMaps::Reconstruction::select_epochs() const {
  if (is_rewinding_) return rewinder_ ? rewinder_->make_query() : make_history_query(next_epoch_, 1, request_.sections);
  const EpochNumber last_epoch = std::min<EpochNumber>(request_.epoch, next_epoch_ + request_.max_visits_per_page - 1);
  return make_history_query(state_.epoch + 1, last_epoch - state_.epoch, request_.sections);
}

Status PastMaps::Reconstruction::handle_page(const pb::HistoryPage& page) {
  if (!page.error().empty() || is_member_lagging(page)) return make_missing_epoch_error(page);
  needs_rebuild_ |= quarantined_.add_records(page.quarantined_records());
  if (is_rewinding_) return handle_rewind_page(page);
  if (!page.deltas().empty()) return apply_deltas(page);
  // The base is older than the retained epochs.
  is_rewinding_ = !has_tried_rewind_ && state_.epoch + 1 < next_epoch_;
  return is_rewinding_ ? Status() : make_missing_epoch_error(page);
}

Status PastMaps::Reconstruction::handle_rewind_page(const pb::HistoryPage& page) {
  has_tried_rewind_ = true;
  if (!rewinder_) {
    if (page.deltas().empty()) return make_missing_epoch_error(page);
    rewinder_.emplace(page.deltas(0), request_.sections, select_sections(later_map_, request_.sections));
    return {};
  }
  // The epochs that release 0.1 stored have no previous records, and are reached by deltas alone.
  if (page.rewound_count() > 0) {
    const Result<VerifiedEpochPtr> epoch = rewinder_->add_page(page);
    if (!epoch) return epoch.error();
    if (!*epoch) return {};
    add_epoch(*epoch);
  }
  is_rewinding_ = false;
  rewinder_.reset();
  return {};
}

Status PastMaps::Reconstruction::apply_deltas(const pb::HistoryPage& page) {
  for (const pb::EpochDelta& delta : page.deltas()) {
    VerifiedEpoch next{state_, delta};
    if (Status status = apply_delta(next.state, delta); !status) return status;
    add_epoch(std::make_shared<VerifiedEpoch>(std::move(next)));
    if (state_.epoch == request_.epoch) break;
  }
  return {};
}

void PastMaps::Reconstruction::add_epoch(VerifiedEpochPtr epoch) {
  state_ = epoch->state;
  if (state_.epoch == next_epoch_ + unindexed_epochs_.size()) unindexed_epochs_.push_back(std::move(epoch));
}

bool PastMaps::Reconstruction::is_skipped(std::string_view key, std::string_view value) const {
  return quarantined_.contains(key, value) || (request_.is_skipped && request_.is_skipped(key, value));
}

pb::TrialRequest PastMaps::Reconstruction::make_trial_request() const {
  TrialRequestBuilder builder(request_.placed_pgs, std::bind_front(&Reconstruction::is_skipped, this));
  builder.add_first_epoch(needs_rebuild_ ? ClusterMap() : map_, *unindexed_epochs_.front());
  for (size_t index = 1; index < unindexed_epochs_.size(); ++index) builder.add_next_epoch(*unindexed_epochs_[index]);
  return builder.take_request();
}

Status PastMaps::Reconstruction::index_next_epoch() try {
  const VerifiedEpochPtr epoch = std::move(unindexed_epochs_.front());
  unindexed_epochs_.pop_front();
  const std::vector<std::string> keys = quarantined_.list_keys(epoch->state.records);
  RecordFilter filter = request_.is_skipped;
  if (!keys.empty() && !request_.visit_map) {
    return Error{ErrorCode::kIndexFailed,
                 fmt::format("epoch {} has the quarantined record {:?}, and was withheld", next_epoch_, keys[0])};
  }
  if (!quarantined_.is_empty() && request_.visit_map) {
    filter = std::bind_front(&Reconstruction::is_skipped, this);
  }
  set_map(advance_map(std::exchange(needs_rebuild_, false) ? ClusterMap() : map_, epoch, filter), keys);
  return {};
} catch (const std::bad_alloc&) {
  return make_memory_error();
} catch (const std::exception& error) {
  return Error{ErrorCode::kIndexFailed, fmt::format("cannot index epoch {}: {}", next_epoch_, error.what())};
}

void PastMaps::Reconstruction::set_map(ClusterMap map, const std::vector<std::string>& quarantined_keys) {
  map_ = std::move(map);
  state_ = map_.get_state().contents;
  if (!request_.visit_map || map_.get_epoch() != next_epoch_) return;
  request_.visit_map(map_, quarantined_keys);
  ++next_epoch_;
}

}  // namespace clustermap::client
