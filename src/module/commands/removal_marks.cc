#include "module/commands/removal_marks.h"

#include <charconv>

#include "map/placement_score.h"

namespace clustermap::module {
namespace {

// A collision only makes the caller repeat its command with a later index.
std::string make_removal_mark_key(std::string_view key) {
  return concatenate_text(abi::kRemovalMarkPrefix, map::hash_name(key) % abi::kRemovalMarkCount);
}

}  // namespace

void mark_removal(Transaction& transaction, std::string_view key) {
  transaction.send_write(make_removal_mark_key(key), concatenate_text(transaction.get_header().command_index));
}

uint64_t read_removal_mark(const RecordReader& records, std::string_view key) {
  const std::string_view mark = records.find_record(make_removal_mark_key(key)).value_or("0");
  uint64_t removal_index = 0;
  std::from_chars(mark.data(), mark.data() + mark.size(), removal_index);
  return removal_index;
}

Status check_removal_condition(const RecordReader& records, const Command& command, std::string_view key) {
  if (!command.fields.has_member(kRemovalCondition.name)) return {};
  const uint64_t removal_index = read_removal_mark(records, key);
  if (removal_index <= command.fields.get_number(kRemovalCondition.name)) return {};
  return make_error(kVersionMismatch, kRemovalCondition.name, "command ", removal_index,
                    " may have removed this record again; repeat the undo to check that");
}

}  // namespace clustermap::module
