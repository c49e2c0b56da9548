#include "replica/chunk_fragments.h"

#include <utility>

#include "protocol/compression.h"
#include "protocol/framing.h"

namespace clustermap::replica {

void ChunkSplitter::split_chunk(const pb::TransferRequest& request, pb::TransferChunk& chunk) {
  if (request.max_chunk_bytes() == 0 || chunk.ByteSizeLong() / 2 <= request.max_chunk_bytes()) return;
  chunk_id_ = request.request_number();
  compressed_chunk_ = compress_bytes(chunk.SerializeAsString());
  chunk = make_fragment(request, 0);
}

std::optional<pb::TransferChunk> ChunkSplitter::find_next_fragment(const pb::TransferRequest& request) const {
  if (request.fragmented_chunk_id() != chunk_id_ || request.fragment_offset() >= compressed_chunk_.size())
    return std::nullopt;
  return make_fragment(request, request.fragment_offset());
}

pb::TransferChunk ChunkSplitter::make_fragment(const pb::TransferRequest& request, size_t offset) const {
  pb::TransferChunk reply;
  reply.set_request_number(request.request_number());
  pb::TransferChunk::Fragment& fragment = *reply.mutable_fragment();
  fragment.set_chunk_id(chunk_id_);
  fragment.set_offset(offset);
  fragment.set_data(compressed_chunk_.substr(offset, request.max_chunk_bytes()));
  fragment.set_is_last(offset + fragment.data().size() == compressed_chunk_.size());
  return reply;
}

void ChunkAssembler::fill_request(pb::TransferRequest& request) const {
  request.set_fragmented_chunk_id(chunk_id_);
  request.set_fragment_offset(compressed_chunk_.size());
}

bool ChunkAssembler::assemble_chunk(pb::TransferChunk& reply) {
  ChunkAssembler received = std::exchange(*this, {});
  if (!reply.has_fragment()) return true;
  const pb::TransferChunk::Fragment& fragment = reply.fragment();
  if (fragment.offset() == 0) {
    received.chunk_id_ = fragment.chunk_id();
    received.compressed_chunk_.clear();
  }
  if (fragment.chunk_id() != received.chunk_id_ || fragment.offset() != received.compressed_chunk_.size()) return false;
  received.compressed_chunk_ += fragment.data();
  if (!fragment.is_last()) {
    *this = std::move(received);
    return false;
  }
  const auto bytes = decompress_bytes(received.compressed_chunk_);
  return bytes && parse_message(*bytes, reply);
}

}  // namespace clustermap::replica
