#include "replica/request_lookup.h"

namespace clustermap::replica {
namespace {

void add_recorded_result(RecordedResults& results, const store::History& history, const std::string& request_key,
                         store::ReadMode mode) {
  if (request_key.empty()) return;
  if (auto result = history.find_result(request_key, mode)) results.emplace(request_key, std::move(*result));
}

}  // namespace

std::string make_request_key(const pb::Command& command) {
  const bool is_too_long = std::max(command.principal().size(), command.request_id().size()) > kMaxIdentifierBytes;
  if (command.request_id().empty() || is_too_long) return {};
  return store::make_request_key(command.principal(), command.request_id());
}

void RequestLookup::add_forward(MemberId origin_id, pb::Forward forward) {
  const store::History& history = context_.sequencer.get_store().get_history();
  RecordedResults results;
  try {
    for (const pb::Command& command : forward.submit().commands())
      add_recorded_result(results, history, make_request_key(command), store::ReadMode::kCacheOnly);
  } catch (const store::CacheMiss&) {
    queued_.push_back({origin_id, std::move(forward)});
    return start_read();
  }
  on_done_(origin_id, std::move(forward), &results);
}

void RequestLookup::start_read() {
  if (read_start_time_ || queued_.empty()) return;
  read_start_time_ = context_.now;
  reading_ = std::exchange(queued_, {});
  std::vector<std::string> keys;
  for (const WaitingForward& waiting : reading_) {
    for (const pb::Command& command : waiting.forward.submit().commands())
      is_outdated_by_key_[keys.emplace_back(make_request_key(command))] = false;
  }
  const auto results = std::make_shared<RecordedResults>();
  context_.host.read_request_ids(
      context_.sequencer.get_store().get_history(),
      [results, keys = std::move(keys)](const store::History& history) {
        for (const std::string& key : keys) add_recorded_result(*results, history, key, store::ReadMode::kBlocking);
      },
      [this, results] { finish_read(*results); });
}

void RequestLookup::handle_installation(const Installation& installation) {
  if (!read_start_time_) return;
  for (const pb::CommandResult& result : installation.block.results()) {
    const auto key = is_outdated_by_key_.find(store::make_request_key(result.principal(), result.request_id()));
    if (key != is_outdated_by_key_.end()) key->second = true;
  }
}

void RequestLookup::finish_read(const RecordedResults& results) {
  const auto is_outdated = [this](const pb::Command& command) {
    return is_outdated_by_key_.at(make_request_key(command));
  };
  for (WaitingForward& waiting : std::exchange(reading_, {})) {
    if (std::ranges::any_of(waiting.forward.submit().commands(), is_outdated)) {
      queued_.push_back(std::move(waiting));
    } else {
      on_done_(waiting.origin_id, std::move(waiting.forward), &results);
    }
  }
  is_outdated_by_key_.clear();
  read_start_time_.reset();
  start_read();
}

void RequestLookup::cancel_lookups() {
  for (std::vector<WaitingForward>* forwards : {&reading_, &queued_}) {
    for (WaitingForward& waiting : std::exchange(*forwards, {}))
      on_done_(waiting.origin_id, std::move(waiting.forward), nullptr);
  }
}

Duration RequestLookup::get_delay() const {
  return read_start_time_ && !(reading_.empty() && queued_.empty()) ? context_.now - *read_start_time_ : Duration();
}

}  // namespace clustermap::replica
