#pragma once

#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/relative_span.h"
#include "map/placement_rule.h"

namespace clustermap::map {

// About 1 EiB. Placement clamps larger weights, so that a sum cannot overflow.
inline constexpr uint64_t kMaxDaemonWeight = uint64_t{1} << 40;

// What placement version 2 reads: the daemons of one device class that are in with nonzero weight, in blocks of 64
// consecutive ids. A view owns no memory and holds no address, so it can be part of the shared store.
class BlockTopologyView {
 public:
  static constexpr uint32_t kBlockSize = 64;
  // The ids of one page. An update copies one block, its page and the list of pages.
  static constexpr uint32_t kPageSize = 64 * kBlockSize;

  struct Daemon {
    DomainHashes domains;
    double weight = 0;  // An integer.
    DaemonId id = 0;
    bool is_up = false;

    bool operator==(const Daemon&) const = default;
  };
  struct Block {
    uint64_t hash = 0;
    double max_weight = 0;
    uint64_t id_mask = 0;          // Bit N is set if it has the id with the remainder N.
    RelativeSpan<Daemon> daemons;  // Ordered by id, and never empty.
    uint32_t number = 0;           // An id divided by kBlockSize.
    bool has_one_rack = true;
    bool has_one_site = true;

    // Bit `offset` of `id_mask` must be set.
    const Daemon& get_daemon(uint32_t offset) const { return *get_daemon_position(offset); }
    // Where the daemon with `offset` is, or would be.
    const Daemon* get_daemon_position(uint32_t offset) const {
      return daemons.data() + std::popcount(id_mask & ((uint64_t{1} << offset) - 1));
    }
  };
  struct Page {
    uint32_t number = 0;         // An id divided by kPageSize.
    RelativeSpan<Block> blocks;  // Ordered by number, and never empty.
  };

  // Returns nullopt if `daemon` is null, is out or has weight 0.
  static std::optional<Daemon> make_daemon(const fb::Daemon* daemon);
  static uint64_t hash_block(uint32_t number);
  // The result refers to `daemons`, which are those of one block.
  static Block make_block(std::span<const Daemon> daemons);

  std::span<const Page> get_pages() const { return pages_; }
  void visit_blocks(const auto& visit) const {
    for (const Page& page : pages_) {
      for (const Block& block : page.blocks) visit(block);
    }
  }
  // Both return nullptr if there is none.
  const Block* find_block(uint32_t number) const;
  const Daemon* find_daemon(DaemonId id) const;
  size_t get_daemon_count() const { return daemon_count_; }
  uint64_t get_total_weight() const { return total_weight_; }

  // For the owner of a view's memory. count_daemon() takes each daemon that joins with `sign` 1, and each that leaves
  // with -1.
  void set_pages(std::span<const Page> pages) { pages_ = pages; }
  void count_daemon(const Daemon& daemon, int sign) {
    daemon_count_ += sign;
    total_weight_ += sign * static_cast<uint64_t>(daemon.weight);
  }

 private:
  RelativeSpan<Page> pages_;  // Ordered by number.
  size_t daemon_count_ = 0;
  uint64_t total_weight_ = 0;
};

// Owns what its view refers to. A copy takes constant time and is unaffected by later updates.
class BlockTopology : public BlockTopologyView {
 public:
  // Adds the daemon, or replaces the one with its id.
  void put_daemon(const Daemon& daemon) { update_block(daemon.id, &daemon); }
  void remove_daemon(DaemonId id) { update_block(id, nullptr); }

 private:
  // An array for the view, and the memory of the element with the same index.
  template <typename Element, typename Child>
  struct Level {
    std::vector<Element> elements;
    std::vector<std::shared_ptr<Child>> children;
  };
  using PageStorage = Level<Block, std::vector<Daemon>>;

  void update_block(DaemonId id, const Daemon* daemon);

  std::shared_ptr<Level<Page, PageStorage>> storage_;
};

}  // namespace clustermap::map
