#pragma once

#include <optional>
#include <string>

#include "protocol/store.pb.h"

// A row or a record chunk cannot be divided, and may need many seconds on a slow link. A chunk that is far larger than
// requested therefore travels compressed and in fragments, one for each request, between which Paxos messages pass.
namespace clustermap::replica {

class ChunkSplitter {
 public:
  // Replaces `chunk` with its first fragment if it is too large for `request`.
  void split_chunk(const pb::TransferRequest& request, pb::TransferChunk& chunk);
  // Returns nullopt unless `request` continues the chunk that was split last.
  std::optional<pb::TransferChunk> find_next_fragment(const pb::TransferRequest& request) const;

 private:
  pb::TransferChunk make_fragment(const pb::TransferRequest& request, size_t offset) const;

  uint64_t chunk_id_ = 0;
  std::string compressed_chunk_;
};

class ChunkAssembler {
 public:
  // Makes `request` continue the incomplete chunk, if there is one.
  void fill_request(pb::TransferRequest& request) const;
  // Returns false while fragments are missing. Otherwise `reply` is now a whole chunk.
  bool assemble_chunk(pb::TransferChunk& reply);

 private:
  uint64_t chunk_id_ = 0;
  std::string compressed_chunk_;
};

}  // namespace clustermap::replica
