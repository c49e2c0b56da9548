#pragma once

#include <span>

#include "map/block_topology.h"
#include "records/segment.h"

// The part of the topology index that placement version 2 reads.
namespace clustermap::client {

struct BlockChange {
  map::BlockTopologyView::Daemon daemon;
  bool is_insertion;
};

// Orders `changes` for the functions below.
void sort_block_changes(std::span<BlockChange> changes);
// An upper bound of what append_blocks() allocates.
size_t compute_max_block_bytes(const map::BlockTopologyView& stored, std::span<const BlockChange> changes);
// Returns `stored` with `changes`. The result shares each unchanged page and block that `segment` contains.
map::BlockTopologyView append_blocks(Segment& segment, const map::BlockTopologyView& stored,
                                     std::span<const BlockChange> changes);

}  // namespace clustermap::client
