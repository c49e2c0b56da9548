#pragma once

#include "map/record_codec.h"
#include "protocol/quarantine.h"

namespace clustermap::controller {

// The controller keeps placements of past epochs. One that it has computed without a quarantined record is wrong, and
// stays so after the record's repair.
class QuarantineMonitor {
 public:
  explicit QuarantineMonitor(const RecordReader& records) : records_(records) {}

  bool can_answer_queries() const { return !has_refused_input() && check_placement_inputs(records_); }

  // Returns true once such a record has left the map, so that a new process would not read it again. Call it
  // periodically.
  bool check_repair() {
    if (!has_refused_input()) return false;
    const bool has_record = !check_placement_inputs(records_);
    return std::exchange(had_record_, has_record) && !has_record;
  }

 private:
  static bool has_refused_input() {
    return has_refused_any<fb::Daemon, fb::AliveGroup, fb::Pool, fb::Override, fb::ActingGroup>();
  }
  template <typename... Tables>
  static bool has_refused_any() {
    return (has_refused_kind(typeid(Tables).name()) || ...);
  }

  const RecordReader& records_;
  bool had_record_ = false;
};

}  // namespace clustermap::controller
