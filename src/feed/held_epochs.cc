#include "feed/held_epochs.h"

#include <algorithm>
#include <random>

namespace clustermap::feed {
namespace {

// After this many, a relay process has probably ended. Otherwise it sends its list again.
constexpr int kMaxUnansweredQueryCount = 256;

}  // namespace

bool HeldEpochEncoder::has_same_list(std::span<const HeldEpoch> daemons) const {
  return std::ranges::equal(daemons, list_.daemon_ids(), {}, &HeldEpoch::daemon_id) &&
         std::ranges::equal(daemons, list_.instance_hashes(), {}, &HeldEpoch::instance_hash);
}

pb::HeldEpochs HeldEpochEncoder::encode_epochs(const pb::HeldEpochQuery& query, std::span<const HeldEpoch> daemons) {
  pb::HeldEpochs answer;
  if (daemons.empty()) return answer;
  if (!has_same_list(daemons)) {
    std::random_device random;
    list_id_ = uint64_t{random()} << 32 | random();
    list_.Clear();
    for (const HeldEpoch& daemon : daemons) {
      list_.add_daemon_ids(daemon.daemon_id);
      list_.add_instance_hashes(daemon.instance_hash);
    }
  }
  answer.set_list_id(list_id_);
  if (std::ranges::count(query.known_list_ids(), list_id_) == 0) *answer.mutable_list() = list_;
  answer.set_epoch(query.epoch());

  const auto get_lag = [&query](const HeldEpoch& daemon) {
    return query.epoch() - std::min<uint64_t>(query.epoch(), daemon.epoch);
  };
  // The majority vote of Boyer and Moore. Without a majority, any value is correct and only makes more exceptions.
  size_t vote_count = 0;
  for (const HeldEpoch& daemon : daemons) {
    if (vote_count == 0) answer.set_common_lag(get_lag(daemon));
    get_lag(daemon) == answer.common_lag() ? ++vote_count : --vote_count;
  }
  for (size_t index = 0; index < daemons.size(); ++index) {
    if (get_lag(daemons[index]) == answer.common_lag()) continue;
    answer.add_exception_indexes(index);
    answer.add_exception_lags(get_lag(daemons[index]));
  }
  return answer;
}

pb::HeldEpochQuery HeldEpochDecoder::make_query(EpochNumber epoch) {
  std::erase_if(lists_,
                [](const auto& entry) { return entry.second.unanswered_query_count > kMaxUnansweredQueryCount; });
  pb::HeldEpochQuery query;
  query.set_epoch(epoch);
  for (auto& [source, list] : lists_) {
    query.add_known_list_ids(list.id);
    ++list.unanswered_query_count;
  }
  return query;
}

std::vector<HeldEpoch> HeldEpochDecoder::decode_epochs(const Source& source, const pb::HeldEpochs& answer) {
  if (answer.has_list()) lists_[source] = {answer.list_id(), answer.list()};
  auto entry = lists_.find(source);
  if (entry == lists_.end() || entry->second.id != answer.list_id()) {
    // A relay keeps its list when it connects again, as it does after its replica's restart.
    const auto previous = std::ranges::find_if(lists_, [&](const auto& other) {
      return other.first.first == source.first && other.second.id == answer.list_id();
    });
    if (previous == lists_.end()) return {};
    entry = lists_.insert_or_assign(source, std::move(previous->second)).first;
    lists_.erase(previous);
  }
  const pb::HeldEpochs::List& list = entry->second.processes;
  if (list.daemon_ids_size() != list.instance_hashes_size() ||
      answer.exception_indexes_size() != answer.exception_lags_size()) {
    lists_.erase(entry);
    return {};
  }
  entry->second.unanswered_query_count = 0;
  const auto get_epoch = [&answer](uint64_t lag) { return answer.epoch() - std::min(answer.epoch(), lag); };
  std::vector<HeldEpoch> daemons;
  daemons.reserve(list.daemon_ids_size());
  for (int index = 0; index < list.daemon_ids_size(); ++index)
    daemons.push_back({list.daemon_ids(index), list.instance_hashes(index), get_epoch(answer.common_lag())});
  for (int index = 0; index < answer.exception_indexes_size(); ++index) {
    if (answer.exception_indexes(index) >= daemons.size()) return {};
    daemons[answer.exception_indexes(index)].epoch = get_epoch(answer.exception_lags(index));
  }
  return daemons;
}

}  // namespace clustermap::feed
