#pragma once

#include "paxos/types.h"

// The order of progress marks, and what the number of an incarnation proves. See journal/abandoned-incarnations.md.
namespace clustermap::paxos {

using ReplacedMarks = google::protobuf::RepeatedPtrField<pb::ReplacedMark>;

// An intact member may vote in an incarnation that only a minority has seen. A suspect one skips past all of those.
inline constexpr uint64_t kSuspectIncarnationIncrement = 1 << 20;
// Puts the writes of a confirmed incarnation ahead of those of an abandoned start with the same number.
inline constexpr uint64_t kConfirmedSequenceOffset = uint64_t{1} << 34;

bool is_ahead(const pb::ProgressMark& left, const pb::ProgressMark& right);

// Whether `mark` is of a suspect start that preceded `confirmed_incarnation`, and therefore never voted.
// `replaced_mark` is that of `mark`, and may be null.
bool is_abandoned(const pb::ProgressMark& mark, const pb::ProgressMark* replaced_mark, uint64_t confirmed_incarnation);

// Returns the highest mark from before the suspect start that `mark` descends from, or null if none is known.
const pb::ProgressMark* find_replaced_mark(const ReplacedMarks& replaced_marks, const pb::ProgressMark& mark);

// Raises `known_mark` and its entry in `replaced_marks` by another pair of that member. `replaced_mark` may be null.
void merge_mark(pb::ProgressMark& known_mark, ReplacedMarks& replaced_marks, const pb::ProgressMark& mark,
                const pb::ProgressMark* replaced_mark);

}  // namespace clustermap::paxos
