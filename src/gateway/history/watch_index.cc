#include "gateway/history/watch_index.h"

namespace clustermap::gateway {
namespace {

std::vector<std::string> list_keys(const ChangeFilter& filter) {
  const std::string suffix = '/' + (filter.name.empty() ? filter.prefix : filter.name + ' ');
  if (filter.kinds.empty()) return {suffix};
  std::vector<std::string> keys;
  keys.reserve(filter.kinds.size());
  for (const std::string& kind : filter.kinds) keys.push_back(kind + suffix);
  return keys;
}

}  // namespace

void WatchIndex::add_watch(WatchId id, const ChangeFilter& filter) {
  for (const std::string& key : list_keys(filter)) filters_[key].emplace(id, &filter);
}

void WatchIndex::remove_watch(WatchId id, const ChangeFilter& filter) {
  for (const std::string& key : list_keys(filter)) {
    const auto entry = filters_.find(key);
    entry->second.erase(id);
    if (entry->second.empty()) filters_.erase(entry);
  }
}

std::vector<WatchIndex::WatchId> WatchIndex::find_watches(const ChangeName& change) const {
  std::vector<WatchId> ids;
  const auto add_matches = [&](std::string_view kind, const std::string& name) {
    const std::string key = std::string(kind) + '/' + name + ' ';
    for (size_t length = kind.size() + 1; length <= key.size(); ++length) {
      const auto entry = filters_.find(absl::string_view(key.data(), length));
      if (entry == filters_.end()) continue;
      for (const auto& [id, filter] : entry->second) {
        if (filter->matches_change(change)) ids.push_back(id);
      }
    }
  };
  for (const std::string_view kind : {change.kind, std::string_view()}) {
    add_matches(kind, change.name);
    if (!change.replaced_name.empty()) add_matches(kind, change.replaced_name);
  }
  return ids;
}

}  // namespace clustermap::gateway
