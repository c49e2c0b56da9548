#include "feed/publisher/delta_compressor.h"

#include "protocol/compression.h"

namespace clustermap::feed {
namespace {

// A smaller batch is one packet anyway, and decompressing it would cost each receiver about as much as reading it.
constexpr size_t kMinBatchBytes = 1400;
constexpr size_t kFullBatchBytes = 128 << 10;
constexpr EpochNumber kBacklogAlignment = 32;
constexpr size_t kMaxCachedBytes = 4 << 20;

}  // namespace

const DeltaCompressor::Batch& DeltaCompressor::get_batch(EpochNumber first_epoch, SectionMask sections,
                                                         bool may_reuse_suffixes) {
  if (newest_epoch_ != history_.get_newest_epoch()) {
    newest_epoch_ = history_.get_newest_epoch();
    std::erase_if(batches_, [](const auto& entry) { return !entry.second.is_full; });
  }
  const std::tuple key(first_epoch, sections, may_reuse_suffixes);
  if (const auto entry = batches_.find(key); entry != batches_.end()) return entry->second;
  if (added_bytes_ > kMaxCachedBytes) {
    // A batch that a subscriber is still receiving costs nothing to keep.
    std::erase_if(batches_, [](const auto& entry) { return entry.second.frame.use_count() <= 1; });
    added_bytes_ = 0;
  }
  const Batch& batch = batches_[key] = encode_batch(first_epoch, sections, may_reuse_suffixes);
  if (batch.frame) added_bytes_ += batch.frame->size();
  return batch;
}

DeltaCompressor::Batch DeltaCompressor::encode_batch(EpochNumber first_epoch, SectionMask sections,
                                                     bool may_reuse_suffixes) {
  Batch batch{.last_epoch = first_epoch - 1};
  // A backlog is cut at fixed epochs, so subscribers that resume at different times share its batches.
  const bool is_backlog = first_epoch + kBacklogAlignment <= newest_epoch_;
  std::string frames;
  for (; !batch.is_full; ++batch.last_epoch) {
    const Frame* frame = history_.find_frame(batch.last_epoch + 1, sections, may_reuse_suffixes);
    if (frame == nullptr) break;
    // A large delta starts a batch, so that it is compressed once whatever the subscribers' cursors are.
    batch.is_full = frames.size() + (*frame)->size() > kFullBatchBytes;
    if (batch.is_full && !frames.empty()) break;
    frames += **frame;
    if (is_backlog && (batch.last_epoch + 1) % kBacklogAlignment == 0) batch.is_full = true;
  }
  if (frames.size() < kMinBatchBytes) return batch;
  pb::RelayEvent event;
  event.set_compressed_deltas(compress_bytes(frames));
  batch.frame = encode_event(event);
  return batch;
}

}  // namespace clustermap::feed
