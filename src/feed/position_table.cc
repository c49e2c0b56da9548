#include "feed/position_table.h"

#include <algorithm>

#include "base/generation.h"
#include "map/keys.h"
#include "protocol/generation_records.h"

namespace clustermap::feed {
namespace {

using Answer = pb::PositionReport::Answer;

// Each keeps a frame below kMaxDownstreamReportBytes.
constexpr int kMaxDaemonIdsPerFrame = 8192;
constexpr int kMaxProofsPerFrame = 8;
constexpr size_t kMaxTextBytes = 160;

auto get_rank(const Answer& answer) {
  return std::tuple(!answer.is_unknown(), answer.position().epoch(), !answer.position().hash().empty(),
                    answer.position().sections() == kPublishedSections);
}

bool has_same_position(const Answer& left, const Answer& right) {
  return left.is_unknown() == right.is_unknown() && left.position().generation() == right.position().generation() &&
         left.position().epoch() == right.position().epoch() && left.position().hash() == right.position().hash();
}

// The sender chooses the fields, and operators read them.
void sanitize_answer(Answer& answer) {
  pb::MapPosition& position = *answer.mutable_position();
  if (!decode_generation(position.generation())) position.clear_generation();
  if (position.hash().size() != sizeof(Digest)) position.clear_hash();
  for (std::string* text : {answer.mutable_subscriber(), answer.mutable_host()}) {
    text->resize(std::min(text->size(), kMaxTextBytes));
    std::ranges::replace_if(*text, [](char character) { return character < ' ' || character > '~'; }, '?');
  }
}

}  // namespace

pb::MapPosition make_position(const EpochState& state) {
  pb::MapPosition position;
  position.set_generation(encode_generation(read_generation(state.records)));
  position.set_epoch(state.epoch);
  position.set_hash(state.hash);
  position.set_proof(state.proof);
  position.set_sections(state.sections);
  state.records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view) {
    position.set_highest_pool_id(map::parse_key_number(key));
    return true;
  });
  return position;
}

std::vector<pb::SubscriberRequest> split_report(const pb::PositionReport& report) {
  std::vector<pb::SubscriberRequest> requests;
  const auto start_frame = [&]() -> pb::PositionReport& {
    pb::PositionReport& part = *requests.emplace_back().mutable_positions();
    part.set_restoring_generation(report.restoring_generation());
    return part;
  };
  // The answers come first, because a daemon's id counts only with them.
  if (!report.answers().empty()) *start_frame().mutable_answers() = report.answers();
  for (int index = 0; index < report.reliable_daemon_ids_size(); ++index) {
    if (index % kMaxDaemonIdsPerFrame == 0) start_frame();
    requests.back().mutable_positions()->add_reliable_daemon_ids(report.reliable_daemon_ids(index));
  }
  for (int index = 0; index < report.daemon_proofs_size(); ++index) {
    if (index % kMaxProofsPerFrame == 0) start_frame();
    requests.back().mutable_positions()->add_daemon_proofs(report.daemon_proofs(index));
  }
  start_frame();
  return requests;
}

bool ends_report(const pb::PositionReport& report) {
  return report.answers().empty() && report.reliable_daemon_ids().empty() && report.daemon_proofs().empty();
}

bool may_be_of_other_branch(const pb::Ancestry& ancestry, const pb::MapPosition& position) {
  if (position.hash().empty()) return false;
  const pb::Ancestry::Source* source = find_source(ancestry, position);
  const std::string_view prefix = source == nullptr ? "" : find_hash_prefix(*source, position.epoch());
  return prefix.empty() || !position.hash().starts_with(prefix);
}

void PositionTable::add_answer(Answer answer, bool may_have_diverged) {
  if (answer.position().epoch() == 0) return;
  sanitize_answer(answer);
  const auto duplicate =
      std::ranges::find_if(entries_, std::bind_front(has_same_position, std::cref(answer)), &Entry::answer);
  if (duplicate != entries_.end() && get_rank(duplicate->answer) >= get_rank(answer)) return;
  if (duplicate != entries_.end()) entries_.erase(duplicate);
  const auto successor = std::ranges::upper_bound(entries_, get_rank(answer), std::greater(),
                                                  [](const Entry& entry) { return get_rank(entry.answer); });
  entries_.insert(successor, {std::move(answer), may_have_diverged});

  const auto is_in_same_group = [](const Entry& left, const Entry& right) {
    return left.may_have_diverged == right.may_have_diverged && left.answer.is_unknown() == right.answer.is_unknown() &&
           left.answer.position().generation() == right.answer.position().generation();
  };
  // The highest answer of a group covers the others, so those go first. A later epoch may lack a deleted pool.
  for (auto entry = entries_.end(); entry != entries_.begin();) {
    const auto is_in_group = std::bind_front(is_in_same_group, std::cref(*--entry));
    const size_t higher_count = std::count_if(entries_.begin(), entry, is_in_group);
    if (higher_count < (entries_.size() > kMaxAnswerCount ? 1 : kMaxAnswersPerGeneration)) continue;
    pb::MapPosition& highest = *std::ranges::find_if(entries_, is_in_group)->answer.mutable_position();
    highest.set_highest_pool_id(std::max(highest.highest_pool_id(), entry->answer.position().highest_pool_id()));
    entry = entries_.erase(entry);
  }
  if (entries_.size() > kMaxAnswerCount) entries_.pop_back();
}

void PositionTable::add_report(const pb::PositionReport& report, const pb::Ancestry& ancestry) {
  for (const Answer& answer : report.answers()) add_answer(answer, may_be_of_other_branch(ancestry, answer.position()));
  reliable_daemon_ids_.insert(report.reliable_daemon_ids().begin(), report.reliable_daemon_ids().end());
}

void PositionTable::append_to_report(pb::PositionReport& report) const {
  for (const Entry& entry : entries_) *report.add_answers() = entry.answer;
  report.mutable_reliable_daemon_ids()->Add(reliable_daemon_ids_.begin(), reliable_daemon_ids_.end());
}

}  // namespace clustermap::feed
