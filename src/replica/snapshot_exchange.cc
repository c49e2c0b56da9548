#include "replica/snapshot_exchange.h"

#include <spdlog/spdlog.h>

namespace clustermap::replica {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr size_t kMaxUnwrittenBytes = 16 << 20;

}  // namespace

Result<pb::TransferChunk> SnapshotExchange::make_chunk(store::TransferSender& sender,
                                                       const pb::TransferRequest& request) const {
  return sender.make_chunk(request, store_,
                           [&] { return context_.core.make_checkpoint(store_.get_state().applied_index()); });
}

void SnapshotExchange::handle_request(MemberId receiver_id, const pb::TransferRequest& request) {
  Upload& upload = uploads_[receiver_id];
  upload.request_time = context_.now;
  auto chunk = make_chunk(upload.sender, request);
  if (!chunk) return spdlog::error("snapshot_refused receiver_id={} reason={}", receiver_id, chunk.error().message);
  pb::PeerMessage message;
  *message.mutable_transfer_chunk() = std::move(*chunk);
  context_.host.send_to_peer(receiver_id, message);
}

paxos::LogIndex SnapshotExchange::get_releasable_index() const {
  paxos::LogIndex index = store_.get_state().applied_index();
  for (const auto& [receiver_id, upload] : uploads_) {
    index = std::min<paxos::LogIndex>(index, upload.sender.get_snapshot_index().value_or(index));
  }
  return index;
}

void SnapshotExchange::start_download(MemberId sender_id) {
  if (!download_) {
    spdlog::info("snapshot_download_started sender_id={}", sender_id);
    download_ = {{store_.get_state(), random_() / 2 + 1}, sender_id, context_.now, context_.now, std::nullopt};
  } else if (sender_id != download_->sender_id && context_.now - download_->chunk_time >= kRequestTimeout) {
    download_->sender_id = sender_id;
    download_->chunk_time = context_.now;
    download_->request_time.reset();
  }
  download_->demand_time = context_.now;
}

std::optional<store::TransferReceiver::Completion> SnapshotExchange::handle_chunk(pb::TransferChunk chunk) {
  if (!download_ || !download_->request_time || !download_->receiver.is_expected(chunk)) return std::nullopt;
  download_->request_time.reset();
  download_->chunk_time = context_.now;
  auto completion = download_->receiver.add_chunk(std::move(chunk),
                                                  std::bind_front(&store::History::import_row, &store_.get_history()));
  if (!completion) {
    spdlog::error("snapshot_download_failed sender_id={} reason={}", download_->sender_id, completion.error().message);
    download_.reset();
    return std::nullopt;
  }
  if (*completion) download_.reset();
  return std::move(*completion);
}

void SnapshotExchange::continue_transfers(size_t unwritten_bytes) {
  std::erase_if(uploads_,
                [&](const auto& upload) { return context_.now - upload.second.request_time >= kIdleTimeout; });
  if (download_ && context_.now - std::max(download_->demand_time, download_->chunk_time) >= kIdleTimeout) {
    download_.reset();
  }
  if (!download_ || unwritten_bytes > kMaxUnwrittenBytes) return;
  // The timeout doubles with every unanswered request, so a slow link still makes progress.
  if (const auto request_time = download_->request_time;
      request_time && context_.now - *request_time <
                          std::clamp(*request_time - download_->chunk_time, kRequestTimeout, kIdleTimeout / 2)) {
    return;
  }
  download_->request_time = context_.now;
  pb::PeerMessage message;
  *message.mutable_transfer_request() = download_->receiver.make_request();
  context_.host.send_to_peer(download_->sender_id, message);
}

}  // namespace clustermap::replica
