#include "gateway/history/filtered_watches.h"

#include "gateway/history/record_namer.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/record_json.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// A watcher returns within milliseconds, so these cover a stall of several seconds.
constexpr size_t kMaxEpochCount = 8192;
constexpr size_t kMaxByteCount = 16 << 20;
constexpr size_t kOverheadBytesPerChange = 256;
constexpr auto kIdleTimeout = 10s;

// The clients to whose tokens the namespaces of an epoch may be visible: those that are attached afterwards, and those
// whose records it writes, as it does for each detachment. Other tenants' watches then need not read the history.
class NamespaceClients {
 public:
  explicit NamespaceClients(const pb::EpochDelta& delta) : delta_(delta) {}

  bool is_hidden(const ChangeName& change, const ChangeFilter& filter) {
    if (!filter.scope || !change.key.starts_with(map::kNamespacePrefix)) return false;
    if (!names_) collect_names();
    const std::string& prefix = filter.scope->get_client_prefix();
    const auto name = names_->lower_bound(prefix);
    return name == names_->end() || !name->starts_with(prefix);
  }

 private:
  void collect_names() {
    names_.emplace();
    for (const pb::Write& write : delta_.writes()) {
      if (write.key().starts_with(map::kClientPrefix)) names_->insert(write.key().substr(map::kClientPrefix.size()));
      if (!write.key().starts_with(map::kNamespacePrefix) || !write.has_value()) continue;
      const auto* record = map::decode_record<fb::Namespace>(write.value());
      if (record == nullptr) continue;
      for (const fb::Attachment* attachment : *record->attachments()) names_->insert(attachment->client()->str());
    }
  }

  const pb::EpochDelta& delta_;
  std::optional<std::set<std::string>> names_;
};

}  // namespace

void FilteredWatches::restart_epochs() {
  epochs_.clear();
  byte_count_ = 0;
  first_epoch_ = replica_.get_state().epoch + 1;
}

void FilteredWatches::handle_snapshot() {
  const EpochNumber next_epoch = get_next_epoch();
  restart_epochs();
  oldest_epoch_ = 0;
  if (first_epoch_ == next_epoch) return;
  std::vector<WatchIndex::WatchId> ids;
  for (const auto& [id, watch] : watches_) {
    if (watch.first_epoch < first_epoch_ || first_epoch_ < next_epoch) ids.push_back(id);
  }
  for (const WatchIndex::WatchId id : ids) resume_watch(id, next_epoch);
}

void FilteredWatches::handle_delta(const pb::EpochDelta& delta) {
  if (!timer_.is_pending() || delta.epoch() == 0) return;
  RecentEpoch epoch{delta, {}, delta.ByteSizeLong() + kOverheadBytesPerChange * delta.writes_size()};
  const std::shared_ptr<PastPools> pools = pool_history_.make_past_pools();
  pools->enter_epoch(delta);
  RecordNamer namer(*pools);
  for (const pb::Write& write : delta.writes()) {
    namer.observe_write(write.key(), get_written_value(write));
    const map::ItemType* type = map::find_item_type(write.key());
    epoch.changes.push_back({type == nullptr ? "" : type->kind, namer.format_name(write.key()),
                             write.key().starts_with(map::kPoolPrefix) ? pools->find_replaced_name(write.key()) : "",
                             write.key()});
  }
  if (pools->is_incomplete() || delta.epoch() != get_next_epoch()) return handle_snapshot();
  byte_count_ += epoch.byte_count;
  epochs_.push_back(std::move(epoch));
  for (; epochs_.size() > kMaxEpochCount || (byte_count_ > kMaxByteCount && epochs_.size() > 1); ++first_epoch_) {
    byte_count_ -= epochs_.front().byte_count;
    epochs_.pop_front();
  }
  NamespaceClients clients(delta);
  for (const ChangeName& change : epochs_.back().changes) {
    for (const WatchIndex::WatchId id : index_.find_watches(change)) {
      const auto watch = watches_.find(id);
      if (watch != watches_.end() && watch->second.first_epoch <= delta.epoch() &&
          !clients.is_hidden(change, watch->second.filter))
        resume_watch(id, delta.epoch());
    }
  }
}

void FilteredWatches::wait_for_match(const ChangeFilter& filter, EpochNumber first_epoch, net::Clock::duration timeout,
                                     ResumeHandler on_resume) {
  last_use_time_ = net::Clock::now();
  if (!timer_.is_pending()) {
    restart_epochs();
    timer_.start_periodic(1s, [this] { handle_timer(); });
    handle_timer();
  }
  if (first_epoch < first_epoch_) return on_resume(first_epoch);
  for (; first_epoch < get_next_epoch(); ++first_epoch) {
    NamespaceClients clients(find_epoch(first_epoch)->delta);
    const auto matches = [&](const ChangeName& change) {
      return filter.matches_change(change) && !clients.is_hidden(change, filter);
    };
    if (std::ranges::any_of(find_epoch(first_epoch)->changes, matches)) return on_resume(first_epoch);
  }
  const WatchIndex::WatchId id = next_id_++;
  Watch& watch = watches_[id] = {filter, first_epoch, std::move(on_resume), std::make_unique<net::Timer>(loop_)};
  index_.add_watch(id, watch.filter);
  watch.timer->start_once(timeout, [this, id] { resume_watch(id, get_next_epoch()); });
}

const FilteredWatches::RecentEpoch* FilteredWatches::find_epoch(EpochNumber epoch) const {
  return first_epoch_ <= epoch && epoch < get_next_epoch() ? &epochs_[epoch - first_epoch_] : nullptr;
}

void FilteredWatches::resume_watch(WatchIndex::WatchId id, EpochNumber epoch) {
  const auto node = watches_.extract(id);
  index_.remove_watch(id, node.mapped().filter);
  last_use_time_ = net::Clock::now();
  node.mapped().on_resume(std::max(epoch, node.mapped().first_epoch));
}

void FilteredWatches::handle_timer() {
  if (watches_.empty() && net::Clock::now() >= last_use_time_ + kIdleTimeout) {
    timer_.cancel();
    oldest_epoch_ = 0;
    return restart_epochs();
  }
  pb::ReplicaRequest request;
  request.mutable_get_epochs()->set_first_epoch(replica_.get_state().epoch + 1);
  replica_.send_request(std::move(request), [this](pb::ReplicaEvent& reply) {
    if (reply.has_epochs() && timer_.is_pending()) oldest_epoch_ = reply.epochs().oldest_epoch();
  });
}

}  // namespace clustermap::gateway
