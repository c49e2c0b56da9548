#include "paxos/progress_marks.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

uint64_t count_suspect_starts(uint64_t incarnation) { return incarnation / kSuspectIncarnationIncrement; }

MemberId get_member_id(const pb::ReplacedMark& replaced) { return replaced.mark().member_id(); }

}  // namespace

bool is_ahead(const pb::ProgressMark& left, const pb::ProgressMark& right) {
  return std::pair(left.incarnation(), left.write_sequence()) > std::pair(right.incarnation(), right.write_sequence());
}

// A suspect start after the confirmed one adds the whole increment to at least the confirmed incarnation.
bool is_abandoned(const pb::ProgressMark& mark, const pb::ProgressMark* replaced_mark, uint64_t confirmed_incarnation) {
  // An intact start enters the next block too, from the last incarnation of its own.
  if (replaced_mark != nullptr && (replaced_mark->incarnation() + 1) % kSuspectIncarnationIncrement == 0) return false;
  return count_suspect_starts(mark.incarnation()) > count_suspect_starts(confirmed_incarnation) &&
         mark.incarnation() < confirmed_incarnation + kSuspectIncarnationIncrement;
}

const pb::ProgressMark* find_replaced_mark(const ReplacedMarks& replaced_marks, const pb::ProgressMark& mark) {
  const auto entry = std::ranges::find(replaced_marks, mark.member_id(), get_member_id);
  return entry != replaced_marks.end() && entry->latest_incarnation() == mark.incarnation() ? &entry->mark() : nullptr;
}

void merge_mark(pb::ProgressMark& known_mark, ReplacedMarks& replaced_marks, const pb::ProgressMark& mark,
                const pb::ProgressMark* replaced_mark) {
  const uint64_t latest_incarnation = std::max(known_mark.incarnation(), mark.incarnation());
  const pb::ProgressMark* highest = &pb::ProgressMark::default_instance();
  for (const pb::ProgressMark* candidate :
       {find_replaced_mark(replaced_marks, known_mark), replaced_mark, &std::as_const(known_mark), &mark}) {
    if (candidate != nullptr && is_ahead(*candidate, *highest) &&
        count_suspect_starts(candidate->incarnation()) < count_suspect_starts(latest_incarnation)) {
      highest = candidate;
    }
  }
  if (highest->incarnation() > 0) {
    const auto found = std::ranges::find(replaced_marks, mark.member_id(), get_member_id);
    pb::ReplacedMark& entry = found == replaced_marks.end() ? *replaced_marks.Add() : *found;
    *entry.mutable_mark() = *highest;
    entry.set_latest_incarnation(latest_incarnation);
  }
  if (is_ahead(mark, known_mark)) known_mark = mark;
}

}  // namespace clustermap::paxos
