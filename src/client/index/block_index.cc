#include "client/index/block_index.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "client/index/index_segment.h"

namespace clustermap::client {
namespace {

using View = map::BlockTopologyView;
using Changes = std::span<const BlockChange>;

// Calls `visit` in ascending order for each group of `id_count` ids that has an element of `stored` or a change. Its
// arguments are that element or null, and the changes.
template <typename Element>
void merge_groups(std::span<const Element> stored, Changes changes, uint32_t id_count, const auto& get_number,
                  const auto& visit) {
  while (!stored.empty() || !changes.empty()) {
    const uint32_t changed_number = changes.empty() ? UINT32_MAX : changes[0].daemon.id / id_count;
    const Element* element = !stored.empty() && get_number(stored[0]) <= changed_number ? stored.data() : nullptr;
    const uint32_t number = element == nullptr ? changed_number : get_number(*element);
    size_t count = 0;
    while (count < changes.size() && changes[count].daemon.id / id_count == number) ++count;
    visit(element, changes.first(count));
    changes = changes.subspan(count);
    stored = stored.subspan(element == nullptr ? 0 : 1);
  }
}

class BlockWriter {
 public:
  BlockWriter(Segment& segment, const View& stored) : segment_(segment), view_(stored) {}

  View append_view(Changes changes) {
    if (changes.empty() && segment_.contains(view_.get_pages().data())) return view_;
    std::vector<View::Page> pages;
    merge_groups(view_.get_pages(), changes, View::kPageSize, std::mem_fn(&View::Page::number),
                 [&](const View::Page* page, Changes page_changes) { add_page(pages, page, page_changes); });
    view_.set_pages(append_objects(segment_, pages));
    return view_;
  }

 private:
  void add_page(std::vector<View::Page>& pages, const View::Page* stored, Changes changes) {
    if (changes.empty() && segment_.contains(stored->blocks.data())) return pages.push_back(*stored);
    blocks_.clear();
    merge_groups<View::Block>(stored == nullptr ? RelativeSpan<View::Block>() : stored->blocks, changes,
                              View::kBlockSize, std::mem_fn(&View::Block::number),
                              std::bind_front(&BlockWriter::add_block, this));
    if (!blocks_.empty())
      pages.push_back({blocks_[0].daemons.data()->id / View::kPageSize, append_objects(segment_, blocks_)});
  }

  void add_block(const View::Block* stored, Changes changes) {
    if (changes.empty() && segment_.contains(stored->daemons.data())) return blocks_.push_back(*stored);
    daemons_.clear();
    merge_groups<View::Daemon>(stored == nullptr ? RelativeSpan<View::Daemon>() : stored->daemons, changes, 1,
                               std::mem_fn(&View::Daemon::id), std::bind_front(&BlockWriter::add_daemon, this));
    if (!daemons_.empty()) blocks_.push_back(View::make_block(append_objects(segment_, daemons_)));
  }

  void add_daemon(const View::Daemon* stored, Changes changes) {
    if (changes.empty()) return daemons_.push_back(*stored);
    if (stored != nullptr) view_.count_daemon(*stored, -1);
    if (changes.back().is_insertion) view_.count_daemon(daemons_.emplace_back(changes.back().daemon), 1);
  }

  Segment& segment_;
  View view_;
  std::vector<View::Block> blocks_;
  std::vector<View::Daemon> daemons_;
};

}  // namespace

void sort_block_changes(std::span<BlockChange> changes) {
  std::ranges::sort(changes, {},
                    [](const BlockChange& change) { return std::pair(change.daemon.id, change.is_insertion); });
}

size_t compute_max_block_bytes(const View& stored, Changes changes) {
  constexpr size_t kBytesPerBlock = sizeof(View::Block) + sizeof(View::Page) + 2 * Segment::kAlignment;
  size_t block_count = 1;
  for (const View::Page& page : stored.get_pages()) block_count += page.blocks.size();
  for (size_t index = 0; index < changes.size(); ++index) {
    block_count +=
        index == 0 || changes[index].daemon.id / View::kBlockSize != changes[index - 1].daemon.id / View::kBlockSize;
  }
  return (stored.get_daemon_count() + changes.size()) * sizeof(View::Daemon) + block_count * kBytesPerBlock;
}

View append_blocks(Segment& segment, const View& stored, Changes changes) {
  return BlockWriter(segment, stored).append_view(changes);
}

}  // namespace clustermap::client
