#include "store/write_buffer.h"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "protocol/framing.h"

namespace clustermap::store {
namespace {

bool is_indexed(const Mutation& mutation) {
  const bool is_archived = mutation.table == Table::kState && mutation.key.starts_with(kArchiveKeyPrefix);
  return mutation.kind == Mutation::Kind::kPut && (mutation.table >= Table::kCommands || is_archived);
}

}  // namespace

WriteBuffer::WriteBuffer(Snapshot snapshot)
    : database_(snapshot.database), submitted_batches_(std::move(snapshot.batches)) {
  for (const auto& batch : submitted_batches_) {
    for (const Mutation& mutation : batch->mutations) index_mutation(mutation);
  }
}

WriteBuffer::Snapshot WriteBuffer::take_snapshot() const {
  Snapshot snapshot{database_, submitted_batches_};
  snapshot.batches.push_back(std::make_shared<const WriteBatch>(open_batch_));
  return snapshot;
}

void WriteBuffer::put_row(Table table, std::string key, std::string value) {
  add_mutation({Mutation::Kind::kPut, table, std::move(key), std::move(value)});
}

void WriteBuffer::add_mutation(Mutation mutation) {
  if (std::optional<RecordSet>& records = open_batch_.records; records && mutation.table == Table::kRecords) {
    return mutation.kind == Mutation::Kind::kPut ? records->put_record(mutation.key, mutation.value)
                                                 : records->delete_record(mutation.key);
  }
  unwritten_bytes_ += mutation.key.size() + mutation.value.size();
  index_mutation(open_batch_.mutations.emplace_back(std::move(mutation)));
}

void WriteBuffer::index_mutation(const Mutation& added) {
  if (!is_indexed(added)) return;
  if (added.table == Table::kAuditIndex) unwritten_audit_keys_.insert(added.key);
  const RowName name(added.table, added.key);
  if (const auto [row, is_new] = unwritten_rows_.try_emplace(name, &added); !is_new) {
    // The old key points into a batch that is released earlier.
    unwritten_rows_.erase(row);
    unwritten_rows_.emplace(name, &added);
  }
}

void WriteBuffer::submit_batch() {
  if (open_batch_.mutations.empty() && !open_batch_.records && open_batch_.sync == Sync::kNone) return;
  WriteBatch next_batch{.sequence = open_batch_.sequence + 1, .first_retained_block = open_batch_.first_retained_block};
  submitted_batches_.push_back(std::make_shared<const WriteBatch>(std::exchange(open_batch_, std::move(next_batch))));
  database_.start_write(submitted_batches_.back());
}

void WriteBuffer::release_batches(uint64_t written_sequence) {
  while (!submitted_batches_.empty() && submitted_batches_.front()->sequence <= written_sequence) {
    for (const Mutation& mutation : submitted_batches_.front()->mutations) {
      unwritten_bytes_ -= mutation.key.size() + mutation.value.size();
      if (!is_indexed(mutation)) continue;
      if (mutation.table == Table::kAuditIndex) unwritten_audit_keys_.erase(unwritten_audit_keys_.find(mutation.key));
      const auto row = unwritten_rows_.find(RowName(mutation.table, mutation.key));
      if (row->second == &mutation) unwritten_rows_.erase(row);
    }
    submitted_batches_.pop_front();
  }
}

std::optional<std::string> WriteBuffer::find_row(Table table, std::string_view key, ReadMode mode) const {
  const auto row = unwritten_rows_.find(RowName(table, key));
  if (row != unwritten_rows_.end()) return row->second->value;
  return mode == ReadMode::kCacheOnly ? database_.find_cached_row(table, key) : database_.find_row(table, key);
}

std::optional<std::string> WriteBuffer::seek_audit_key(std::string_view key, Direction direction) const {
  std::optional<std::string> stored_key;
  database_.scan_rows(Table::kAuditIndex, key, direction, [&](std::string_view found_key, std::string_view) {
    stored_key = found_key;
    return false;
  });
  const auto& index = unwritten_audit_keys_;
  if (direction == Direction::kAscending) {
    const auto row = index.lower_bound(key);
    if (row != index.end() && (!stored_key || *row < *stored_key)) return *row;
  } else if (auto row = index.upper_bound(key); row != index.begin()) {
    --row;
    if (!stored_key || *row > *stored_key) return *row;
  }
  return stored_key;
}

void WriteBuffer::scan_archive_rows(std::string_view first_key, const RowVisitor& visitor) const {
  std::map<std::string_view, std::string_view> unwritten;
  for (const auto& [name, mutation] : unwritten_rows_) {
    if (name.first == Table::kState && name.second >= first_key) unwritten.emplace(name.second, mutation->value);
  }
  auto next = unwritten.begin();
  bool continues = true;
  database_.scan_rows(Table::kState, first_key, Direction::kAscending,
                      [&](std::string_view key, std::string_view value) {
                        if (!key.starts_with(kArchiveKeyPrefix)) return false;
                        for (; continues && next != unwritten.end() && next->first <= key; ++next) {
                          continues = visitor(next->first, next->second);
                        }
                        continues = continues && (unwritten.contains(key) || visitor(key, value));
                        return continues;
                      });
  for (; continues && next != unwritten.end(); ++next) continues = visitor(next->first, next->second);
}

void parse_row(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (!parse_message(bytes, message)) {
    throw CorruptionError(fmt::format("a stored {} of {} bytes is malformed", message.GetTypeName(), bytes.size()));
  }
}

}  // namespace clustermap::store
