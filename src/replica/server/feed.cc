#include "replica/server/feed.h"

#include "protocol/past_epoch.h"

namespace clustermap::replica {
namespace {

constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr uint64_t kMinReplayedEpochs = 1000;
// The backlog keeps its generations in memory, so a consumer that falls further behind catches up anew.
constexpr uint64_t kMaxGenerationLag = 2;

}  // namespace

Feed::QueuedEvent& Feed::add_event(EventPointer event) {
  const size_t size_bytes = event->ByteSizeLong() + sizeof(pb::ReplicaEvent);
  backlog_bytes_ += size_bytes;
  return backlog_.emplace_back(std::move(event), size_bytes);
}

void Feed::add_update(EventPointer event) {
  if (!is_started_) return;
  std::optional<SharedState> shared_state = share_published_state();
  QueuedEvent& queued = add_event(std::move(event));
  queued.epoch = node_.get_published_state(stage_).epoch;
  queued.hash = node_.get_published_state(stage_).hash;
  queued.shared_state = std::move(shared_state);
  if (store_.get_generation() && store_.get_generation()->get_number() > oldest_generation_ + kMaxGenerationLag)
    restart_feed();
}

void Feed::add_reply(pb::ReplicaEvent event) { add_event(std::make_shared<pb::ReplicaEvent>(std::move(event))); }

void Feed::restart_feed() {
  if (!std::exchange(is_started_, false)) return;
  catch_up_target_.reset();
  shared_catch_up_target_.reset();
  epoch_read_.reset();
  encoder_.reset();
  std::erase_if(backlog_, [&](const QueuedEvent& queued) {
    if (queued.epoch > 0) backlog_bytes_ -= queued.size_bytes;
    return queued.epoch > 0;
  });
}

bool Feed::is_writable() const { return connection_.get_queued_bytes() < kMaxQueuedBytes; }

bool Feed::send_events() {
  if (!is_started_) start_catch_up();
  // One step per call, so that a snapshot does not occupy the event loop.
  if (catch_up_target_ && is_writable()) continue_catch_up();
  if (catch_up_target_) return true;
  for (; !backlog_.empty() && is_writable(); backlog_.pop_front()) {
    const QueuedEvent& queued = backlog_.front();
    if (queued.shared_state) send_shared_state(*queued.shared_state, /*is_snapshot=*/false);
    connection_.send_message(*queued.event);
    backlog_bytes_ -= queued.size_bytes;
    if (queued.epoch == 0) continue;
    position_.set_epoch(queued.epoch);
    position_.set_hash(queued.hash);
  }
  return !backlog_.empty();
}

void Feed::send_event(const pb::ReplicaEvent& event) {
  connection_.send_message(event);
  const auto set_position = [this](const auto& message) {
    position_.set_epoch(message.epoch());
    position_.set_hash(message.hash());
  };
  if (event.update().has_delta()) set_position(event.update().delta());
  if (event.snapshot_chunk().is_last()) set_position(event.snapshot_chunk());
}

std::optional<Feed::SharedState> Feed::share_published_state() {
  if (!position_.maps_store()) return std::nullopt;
  store_.publish_epoch(node_.get_published_state(stage_));
  return SharedState{store_.get_generation(), store_.encode_roots(), store_.get_state().proof};
}

void Feed::send_shared_state(const SharedState& state, bool is_snapshot) {
  pb::ReplicaEvent event;
  pb::SharedEpoch& message = is_snapshot ? *event.mutable_shared_snapshot() : *event.mutable_shared_update();
  message.set_roots(state.roots);
  message.set_proof(state.proof);
  oldest_generation_ = state.generation->get_number();
  epoch_sender_.pass_generation(connection_, *state.generation, get_sections(), message);
  connection_.send_message(event);
}

// A consumer that is ahead of this member waits for it.
void Feed::start_catch_up() {
  const EpochState& state = node_.get_published_state(stage_);
  if (node_.is_suspect() || state.epoch == 0 || state.epoch < position_.epoch()) return;
  is_started_ = true;
  catch_up_target_ = state;
  shared_catch_up_target_ = share_published_state();
  if (shared_catch_up_target_) oldest_generation_ = shared_catch_up_target_->generation->get_number();
}

void Feed::continue_catch_up() {
  const bool has_history = !encoder_ && send_past_deltas();
  if (has_history && position_.epoch() != catch_up_target_->epoch) return;
  if (shared_catch_up_target_) {
    send_shared_state(*std::exchange(shared_catch_up_target_, std::nullopt), /*is_snapshot=*/true);
    position_.set_epoch(catch_up_target_->epoch);
    position_.set_hash(catch_up_target_->hash);
    return catch_up_target_.reset();
  }
  if (has_history) return catch_up_target_.reset();
  if (!encoder_) encoder_.emplace(*catch_up_target_, get_sections());
  pb::ReplicaEvent event;
  *event.mutable_snapshot_chunk() = encoder_->encode_next_chunk();
  send_event(event);
  if (!encoder_->is_done()) return;
  encoder_.reset();
  catch_up_target_.reset();
}

bool Feed::send_past_deltas() {
  const uint64_t missing_count = catch_up_target_->epoch - position_.epoch();
  // The history has no system writes, and a snapshot is smaller than more deltas than there are records.
  if ((get_sections() & ~kPublishedSections) != 0 || position_.epoch() == 0 ||
      missing_count > kMinReplayedEpochs + catch_up_target_->records.get_record_count()) {
    return false;
  }
  if (missing_count == 0) return position_.hash() == catch_up_target_->hash;
  if (!epoch_read_) {
    const auto read = epoch_read_ = std::make_shared<EpochRead>();
    const pb::HistoryQuery query = make_history_query(position_.epoch() + 1, missing_count, get_sections());
    history_thread_.add_task(
        [read, query, epoch = catch_up_target_->epoch](const store::History& history) {
          read->epochs = read_epoch_page(history, query, epoch);
        },
        [read] { read->is_done = true; });
  }
  if (!epoch_read_->is_done) return true;
  const auto epochs = std::move(std::exchange(epoch_read_, nullptr)->epochs);
  for (const std::string& delta : epochs.deltas()) {
    pb::ReplicaEvent event;
    store::parse_row(delta, *event.mutable_update()->mutable_delta());
    if (event.update().delta().parent_hash() != position_.hash()) return false;
    send_event(event);
  }
  return !epochs.deltas().empty();
}

}  // namespace clustermap::replica
