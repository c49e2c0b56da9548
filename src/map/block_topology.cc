#include "map/block_topology.h"

#include "map/copy_on_write.h"
#include "map/placement_score.h"

namespace clustermap::map {
namespace {

using Block = BlockTopologyView::Block;
constexpr uint64_t kBlockHashSeed = 2;

void add_to_block(Block& block, const BlockTopologyView::Daemon& daemon) {
  const DomainHashes& first = block.daemons.data()->domains;
  block.max_weight = std::max(block.max_weight, daemon.weight);
  block.id_mask |= uint64_t{1} << daemon.id % BlockTopologyView::kBlockSize;
  block.has_one_rack &= daemon.domains.rack == first.rack;
  block.has_one_site &= daemon.domains.site == first.site;
}

template <typename Element>
const Element* find_element(std::span<const Element> elements, uint32_t number) {
  const auto element = std::ranges::lower_bound(elements, number, {}, &Element::number);
  return element != elements.end() && element->number == number ? &*element : nullptr;
}

// Calls `update` with the element that has `number`, which it creates if necessary, and with the element's memory.
// Deletes the element if `update` returns false. Returns whether `level` has any element left.
bool update_element(auto& level, uint32_t number, const auto& update) {
  const auto get_number = [](const auto& element) { return element.number; };
  auto element = std::ranges::lower_bound(level.elements, number, {}, get_number);
  auto child = level.children.begin() + (element - level.elements.begin());
  if (element == level.elements.end() || element->number != number) {
    element = level.elements.emplace(element);
    element->number = number;
    child = level.children.emplace(child);
  }
  if (!update(*element, make_exclusive(*child))) {
    level.elements.erase(element);
    level.children.erase(child);
  }
  return !level.elements.empty();
}

}  // namespace

std::optional<BlockTopologyView::Daemon> BlockTopologyView::make_daemon(const fb::Daemon* daemon) {
  if (daemon == nullptr || !daemon->is_in() || daemon->weight() == 0) return std::nullopt;
  return Daemon{hash_domains(*daemon), static_cast<double>(std::min(daemon->weight(), kMaxDaemonWeight)), daemon->id(),
                daemon->up()};
}

uint64_t BlockTopologyView::hash_block(uint32_t number) { return derive_hash(kBlockHashSeed, number) | 1; }

Block BlockTopologyView::make_block(std::span<const Daemon> daemons) {
  const uint32_t number = daemons.front().id / kBlockSize;
  Block block{.hash = hash_block(number), .daemons = daemons, .number = number};
  for (const Daemon& daemon : daemons) add_to_block(block, daemon);
  return block;
}

const Block* BlockTopologyView::find_block(uint32_t number) const {
  const Page* page = find_element(get_pages(), number / (kPageSize / kBlockSize));
  return page == nullptr ? nullptr : find_element<Block>(page->blocks, number);
}

const BlockTopologyView::Daemon* BlockTopologyView::find_daemon(DaemonId id) const {
  const Block* block = find_block(id / kBlockSize);
  const uint32_t offset = id % kBlockSize;
  return block != nullptr && (block->id_mask >> offset & 1) != 0 ? &block->get_daemon(offset) : nullptr;
}

void BlockTopology::update_block(DaemonId id, const Daemon* daemon) {
  const auto update_daemons = [&](Block& block, std::vector<Daemon>& daemons) {
    // A scan of the records adds them in this order.
    const bool is_append = daemon != nullptr && !daemons.empty() && daemons.back().id < id;
    auto position = is_append ? daemons.end() : std::ranges::lower_bound(daemons, id, {}, &Daemon::id);
    if (position != daemons.end() && position->id == id) {
      count_daemon(*position, -1);
      position = daemons.erase(position);
    }
    if (daemon != nullptr) count_daemon(*daemons.insert(position, *daemon), 1);
    if (is_append) {
      block.daemons = std::span<const Daemon>(daemons);
      add_to_block(block, *daemon);
    } else if (!daemons.empty()) {
      block = make_block(daemons);
    }
    return !daemons.empty();
  };
  auto& pages = make_exclusive(storage_);
  update_element(pages, id / kPageSize, [&](Page& page, PageStorage& blocks) {
    const bool has_blocks = update_element(blocks, id / kBlockSize, update_daemons);
    page.blocks = std::span<const Block>(blocks.elements);
    return has_blocks;
  });
  set_pages(pages.elements);
}

}  // namespace clustermap::map
