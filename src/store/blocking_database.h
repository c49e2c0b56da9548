#pragma once

#include "store/rocks_tables.h"
#include "store/write_buffer.h"

namespace clustermap::store {

// A Database whose writes block the caller, for programs without an event loop.
class BlockingDatabase final : public Database {
 public:
  explicit BlockingDatabase(const std::filesystem::path& path, RocksTables::Mode mode = RocksTables::Mode::kReadWrite)
      : tables_(path, mode) {}

  WriteBuffer& get_buffer() { return buffer_; }

  std::optional<std::string> find_row(Table table, std::string_view key) const override {
    return tables_.find_row(table, key);
  }

  void scan_rows(Table table, std::string_view first_key, Direction direction,
                 const RowVisitor& visitor) const override {
    tables_.scan_rows(table, first_key, direction, visitor);
  }

  void start_write(std::shared_ptr<const WriteBatch> batch) override {
    tables_.write_batches({&batch, 1});
    if (batch->sync != Sync::kNone) tables_.sync_writes();
    buffer_.release_batches(batch->sequence);
  }

 private:
  RocksTables tables_;
  WriteBuffer buffer_{*this};
};

}  // namespace clustermap::store
