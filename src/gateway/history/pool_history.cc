#include "gateway/history/pool_history.h"

#include <fmt/format.h>

#include "map/keys.h"

namespace clustermap::gateway {
namespace {

constexpr uint64_t kWindowEpochCount = 1000;
// Above this, the names are discarded, and those that are still needed are read again.
constexpr size_t kMaxFormerNameCount = 10'000;

bool is_pool_write(const pb::Write& write) { return write.key().starts_with(map::kPoolPrefix); }

}  // namespace

void PoolHistory::handle_snapshot() {
  current_names_.clear();
  replica_.get_state().records.scan_records(map::kPoolPrefix, {}, [this](std::string_view key, std::string_view value) {
    current_names_.emplace(key, decode_pool_name(value));
    return true;
  });
  former_names_ = std::make_shared<FormerPoolNames>();
  first_known_epoch_ = replica_.get_state().epoch + 1;
  window_.reset();
  release_waiters(0, {});
}

void PoolHistory::handle_delta(const pb::EpochDelta& delta) {
  const size_t previous_count = former_names_->size();
  record_changes(delta, current_names_);
  if (former_names_->size() > std::max(previous_count, kMaxFormerNameCount)) handle_snapshot();
}

void PoolHistory::record_changes(const pb::EpochDelta& delta, Names& names) {
  FormerPoolNames replaced_names;
  for (const pb::Write& write : delta.writes()) {
    if (!is_pool_write(write)) continue;
    std::string& name = names[write.key()];
    std::string previous_name = std::exchange(name, decode_pool_name(get_written_value(write)));
    if (!previous_name.empty() && previous_name != name) {
      replaced_names[{write.key(), delta.epoch()}] = std::move(previous_name);
    }
    if (name.empty()) names.erase(write.key());
  }
  if (replaced_names.empty()) return;
  // Other threads read the previous version.
  replaced_names.insert(former_names_->begin(), former_names_->end());
  former_names_ = std::make_shared<FormerPoolNames>(std::move(replaced_names));
}

std::shared_ptr<PastPools> PoolHistory::make_past_pools() const {
  return std::make_shared<PastPools>(replica_.get_state().records, former_names_, first_known_epoch_);
}

void PoolHistory::extend_to_epoch(EpochNumber epoch, StatusHandler on_done) {
  if (epoch >= first_known_epoch_) return on_done({});
  waiters_.emplace(epoch, std::move(on_done));
  start_window();
}

void PoolHistory::start_window() {
  if (window_ || waiters_.empty()) return;
  const uint64_t epoch_count = std::min(kWindowEpochCount, first_known_epoch_ - waiters_.begin()->first);
  const EpochNumber first_epoch = first_known_epoch_ - epoch_count;
  window_ = std::make_shared<Window>(Window{first_epoch, first_epoch});
  continue_window();
}

void PoolHistory::continue_window() {
  Window& window = *window_;
  const auto has_unknown_pool = [&window](const pb::Write& write) {
    return is_pool_write(write) && !window.names.contains(write.key());
  };
  for (; window.next_epoch < first_known_epoch_; ++window.next_epoch, ++window.page_index) {
    if (window.page_index == window.page.deltas_size()) return read_page(/*rewinds=*/false);
    const pb::EpochDelta& delta = window.page.deltas(window.page_index);
    if (std::ranges::any_of(delta.writes(), has_unknown_pool)) return read_page(/*rewinds=*/true);
    record_changes(delta, window.names);
  }
  first_known_epoch_ = window.first_epoch;
  window_.reset();
  release_waiters(first_known_epoch_, {});
  start_window();
}

void PoolHistory::read_page(bool rewinds) {
  pb::ReplicaRequest request;
  pb::HistoryQuery& query = *request.mutable_get_epochs();
  query.set_first_epoch(window_->next_epoch);
  query.set_limit(rewinds ? 1 : first_known_epoch_ - window_->next_epoch);
  query.set_sections(to_mask(Section::kPools));
  query.set_rewinds(rewinds);
  replica_.send_request(std::move(request), [this, window = window_, rewinds](pb::ReplicaEvent& reply) {
    if (window != window_) return;
    const bool is_trimmed = reply.epochs().oldest_epoch() > window->next_epoch;
    if (reply.has_error() || (!rewinds && !is_trimmed && reply.epochs().deltas().empty())) {
      window_.reset();
      return release_waiters(
          0, Error{ErrorCode::kUnavailable, fmt::format("the replica did not return epoch {}", window->next_epoch)});
    }
    if (rewinds) {
      handle_previous_records(reply.epochs());
    } else {
      if (is_trimmed) window->next_epoch = reply.epochs().oldest_epoch();
      window->page.Swap(reply.mutable_epochs());
      window->page_index = 0;
    }
    continue_window();
  });
}

// An epoch that release 0.1 stored has no previous records, and then counts as no rename.
void PoolHistory::handle_previous_records(const pb::HistoryPage& page) {
  for (const std::string& section : page.previous_records()) {
    pb::WriteSet write_set;
    if (!write_set.ParseFromString(section)) continue;
    for (const pb::Write& write : write_set.writes()) {
      if (is_pool_write(write)) window_->names.try_emplace(write.key(), decode_pool_name(get_written_value(write)));
    }
  }
  for (const pb::Write& write : window_->page.deltas(window_->page_index).writes()) {
    if (is_pool_write(write)) window_->names.try_emplace(write.key());
  }
}

void PoolHistory::release_waiters(EpochNumber first_epoch, const Status& status) {
  std::vector<StatusHandler> handlers;
  for (auto waiter = waiters_.lower_bound(first_epoch); waiter != waiters_.end(); waiter = waiters_.erase(waiter)) {
    handlers.push_back(std::move(waiter->second));
  }
  for (const StatusHandler& handler : handlers) handler(status);
}

}  // namespace clustermap::gateway
