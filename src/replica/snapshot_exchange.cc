#include "replica/snapshot_exchange.h"

#include <spdlog/spdlog.h>

namespace clustermap::replica {
namespace {

constexpr Duration kKeepaliveInterval = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr Duration kRefusalLifetime = std::chrono::seconds(3);
constexpr size_t kMaxUnwrittenBytes = 16 << 20;
// The log is in memory, so a receiver that is slower than the writes must not retain it without limit.
constexpr uint64_t kMaxRetainedBytesPerUpload = 256 << 20;

}  // namespace

Result<pb::TransferChunk> SnapshotExchange::finish_chunk(store::TransferSender& sender,
                                                         const pb::TransferRequest& request) const {
  return sender.finish_chunk(request, store_,
                             [&] { return context_.core.make_checkpoint(store_.get_state().applied_index()); });
}

uint64_t SnapshotExchange::count_history_bytes() const {
  const store::History& history = store_.get_history();
  return history.get_range(store::Series::kCommands).total_weight() +
         history.get_range(store::Series::kEpochs).total_weight();
}

void SnapshotExchange::handle_request(MemberId receiver_id, pb::TransferRequest request) {
  pb::PeerMessage message;
  handle_keepalive(receiver_id);
  if (const auto upload = uploads_.find(receiver_id); upload != uploads_.end()) {
    if (upload->second.is_reading) return;
    if (auto fragment = upload->second.splitter.find_next_fragment(request)) {
      *message.mutable_transfer_chunk() = std::move(*fragment);
      return context_.host.send_to_peer(receiver_id, message);
    }
  }
  const pb::PaxosMember* receiver = context_.find_member(receiver_id);
  const bool is_voter = receiver != nullptr && !receiver->learner();
  if (is_voter && request.may_defer_if_promoted()) request.set_may_defer_history(true);
  // A majority has applied every result but the latest ones, which may therefore exist on too few other members.
  // The factors cover the reserves and the exempt commands of AdmissionQueue.
  const auto new_sender = std::make_shared<store::TransferSender>(2 * context_.settings.max_unresolved_commands,
                                                                  6 * context_.settings.max_unresolved_bytes);
  if (!request.end_rows().empty()) uploads_.erase(receiver_id);
  Upload& upload = uploads_.try_emplace(receiver_id, new_sender).first->second;
  upload.request_time = context_.now;
  upload.is_reading = true;
  context_.host.read_history(store_.get_history(),
                             std::bind_front(&store::TransferSender::prepare_chunk, upload.sender, request),
                             [this, receiver_id, request] { send_chunk(receiver_id, request); });
}

void SnapshotExchange::send_chunk(MemberId receiver_id, const pb::TransferRequest& request) {
  Upload& upload = uploads_.at(receiver_id);
  upload.is_reading = false;
  auto chunk = finish_chunk(*upload.sender, request);
  pb::PeerMessage message;
  if (chunk) {
    if (chunk->has_state()) upload.snapshot_history_bytes = count_history_bytes();
    if (has_state()) chunk->set_restored_pool_id(store_.get_state().restored_pool_id());
    upload.splitter.split_chunk(request, *chunk);
    *message.mutable_transfer_chunk() = std::move(*chunk);
  } else {
    spdlog::error("snapshot_refused receiver_id={} reason={}", receiver_id, chunk.error().message);
    message.set_transfer_refusal(true);
  }
  context_.host.send_to_peer(receiver_id, message);
}

void SnapshotExchange::handle_keepalive(MemberId receiver_id) {
  if (uploads_.contains(receiver_id)) uploads_.at(receiver_id).request_time = context_.now;
}

paxos::LogIndex SnapshotExchange::get_releasable_index() const {
  paxos::LogIndex index = store_.get_state().applied_index();
  for (const auto& [receiver_id, upload] : uploads_) {
    if (count_history_bytes() - upload.snapshot_history_bytes > kMaxRetainedBytesPerUpload) continue;
    index = std::min<paxos::LogIndex>(index, upload.sender->get_snapshot_index().value_or(index));
  }
  return index;
}

MemberId SnapshotExchange::select_sender(MemberId preferred_id) const {
  const auto has_refused = [this](MemberId peer_id) {
    if (download_ && download_->silent_sender_ids.contains(peer_id)) return true;
    return refusal_times_.contains(peer_id) && context_.now - refusal_times_.at(peer_id) < kRefusalLifetime;
  };
  if (!has_refused(preferred_id)) return preferred_id;
  MemberId sender_id = 0;
  paxos::LogIndex highest_index = context_.core.get_commit_index();
  for (const pb::PaxosMember& peer : context_.core.get_peers()) {
    const paxos::LogIndex last_index = context_.core.get_peer_status(peer.id()).last_index;
    if (has_refused(peer.id()) || !context_.is_reachable(peer.id()) || last_index <= highest_index) continue;
    sender_id = peer.id();
    highest_index = last_index;
  }
  return sender_id;
}

void SnapshotExchange::handle_refusal(MemberId sender_id) {
  if (!download_ || download_->sender_id != sender_id) return;
  refusal_times_[sender_id] = context_.now;
  if (select_sender(sender_id) == 0) download_->silent_sender_ids.clear();
  download_->sender_id = download_->next_sender_id = select_sender(sender_id);
  download_->timer.cancel_request();
  if (download_->sender_id == 0) download_.reset();
}

void SnapshotExchange::start_download(MemberId sender_id) {
  sender_id = select_sender(sender_id);
  if (sender_id == 0) return;
  if (!download_) {
    spdlog::info("snapshot_download_started sender_id={}", sender_id);
    const std::string_view module = store_.get_installed_reader().find_record(kModuleCodeKey).value_or("");
    download_ = {{store_.get_state(), random_() / 2 + 1, module}, sender_id, context_.now};
  }
  download_->next_sender_id = sender_id;
  download_->activity_time = context_.now;
  backfill_.cancel_request();
}

void SnapshotExchange::handle_partial_message(MemberId sender_id) {
  if (!download_) return backfill_.handle_partial_message(sender_id);
  if (sender_id != download_->sender_id || !download_->timer.is_waiting()) return;
  download_->timer.record_partial_message(context_.now);
  download_->activity_time = download_->silence_start_time = context_.now;
}

std::optional<store::TransferReceiver::Completion> SnapshotExchange::handle_chunk(pb::TransferChunk chunk) {
  if (!download_) is_state_changed_ |= backfill_.handle_chunk(chunk);
  if (!download_ || !download_->receiver.is_expected(chunk)) return std::nullopt;
  const bool is_complete = download_->assembler.assemble_chunk(chunk);
  download_->timer.record_chunk(context_.now, chunk.ByteSizeLong());
  download_->activity_time = context_.now;
  if (!is_complete) return std::nullopt;
  // A sender that has lost its disk has nothing to copy.
  const bool is_sender_empty = !chunk.has_restored_pool_id();
  // Without a state, the request has no chain hash by which the sender could detect another log.
  has_foreign_rows_ |= !is_sender_empty && !has_state() && !store_.try_record_import_origin(chunk.restored_pool_id());
  if (is_sender_empty || has_foreign_rows_) {
    download_.reset();
    return std::nullopt;
  }
  store::History& history = store_.get_history();
  auto completion =
      download_->receiver.add_chunk(std::move(chunk), std::bind_front(&store::History::import_row, &history),
                                    std::bind_front(&store::ResultArchive::import_page, &history.get_archive()));
  if (!completion) {
    spdlog::error("snapshot_download_failed sender_id={} reason={}", download_->sender_id, completion.error().message);
    download_.reset();
    return std::nullopt;
  }
  if (*completion) download_.reset();
  return std::move(*completion);
}

void SnapshotExchange::continue_transfers(size_t unwritten_bytes, bool is_publication_backlogged) {
  std::erase_if(uploads_, [&](const auto& upload) {
    return !upload.second.is_reading && context_.now - upload.second.request_time >= kIdleTimeout;
  });
  std::erase_if(refusal_times_, [&](const auto& refusal) { return context_.now - refusal.second >= kIdleTimeout; });
  if (download_ && context_.now - download_->activity_time >= kIdleTimeout) download_.reset();
  // The outage may be this member's. The core proposes another sender if only the current one is unreachable.
  if (download_ && !context_.is_reachable(download_->sender_id)) download_->silence_start_time = context_.now;
  if (unwritten_bytes > kMaxUnwrittenBytes || is_publication_backlogged) return backfill_.restart_gap_timeout();
  if (!download_) {
    is_state_changed_ |= backfill_.send_request();
  } else if (download_->timer.is_request_due(context_.now)) {
    request_chunk();
  } else if (context_.now - download_->keepalive_time >= kKeepaliveInterval) {
    download_->keepalive_time = context_.now;
    pb::PeerMessage message;
    message.set_transfer_keepalive(true);
    context_.host.send_to_peer(download_->sender_id, message);
  }
}

void SnapshotExchange::replace_silent_sender() {
  const MemberId silent_id = std::exchange(download_->sender_id, download_->next_sender_id);
  if (download_->sender_id != silent_id || context_.now - download_->silence_start_time < download_->sender_timeout)
    return;
  download_->silent_sender_ids.insert(silent_id);
  const MemberId sender_id = select_sender(silent_id);
  if (sender_id == 0) return download_->silent_sender_ids.clear();
  spdlog::warn("snapshot_sender_replaced silent_id={} sender_id={}", silent_id, sender_id);
  download_->sender_id = download_->next_sender_id = sender_id;
  download_->sender_timeout *= 2;
}

void SnapshotExchange::request_chunk() {
  const MemberId previous_sender_id = download_->sender_id;
  if (download_->timer.is_silent(context_.now)) replace_silent_sender();
  if (!download_->timer.is_waiting() || download_->sender_id != previous_sender_id)
    download_->silence_start_time = context_.now;
  download_->timer.record_request(context_.now);
  download_->keepalive_time = context_.now;
  pb::PeerMessage message;
  pb::TransferRequest& request = *message.mutable_transfer_request() = download_->receiver.make_request();
  request.set_max_chunk_bytes(download_->timer.get_chunk_bytes());
  download_->assembler.fill_request(request);
  // A new member, or one that has lost data, must become a complete copy before it counts as one.
  const pb::PaxosMember* member = context_.find_member(context_.member_id);
  // A sender with gaps refuses every request that does not defer.
  const bool is_delayed =
      context_.now - download_->start_time >= context_.settings.history_deferral_delay || !refusal_times_.empty();
  const bool may_defer = member != nullptr && !context_.core.is_suspect() && is_delayed;
  request.set_may_defer_history(may_defer && !member->learner());
  request.set_may_defer_if_promoted(may_defer && member->learner() && has_state());
  context_.host.send_to_peer(download_->sender_id, message);
}

}  // namespace clustermap::replica
