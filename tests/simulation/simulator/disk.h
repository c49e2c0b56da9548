#pragma once

#include <array>
#include <deque>
#include <map>

#include "paxos/types.h"
#include "store/database.h"

namespace clustermap::simulation {

// An in-memory database whose owner decides when each batch is written and when it is synced.
class Disk final : public store::Database {
 public:
  using Tables = std::array<std::map<std::string, std::string, std::less<>>, store::kTableCount>;

  // What survives a power loss.
  struct Image {
    Tables tables;
    std::string sync_position;  // Stored outside the data directory.
  };

  explicit Disk(Image image = {}) : written_tables_(image.tables), synced_image_(std::move(image)) {}

  std::optional<std::string> find_row(store::Table table, std::string_view key) const override;
  std::optional<std::string> find_cached_row(store::Table table, std::string_view key) const override {
    if (uncached_table_ == table) throw store::CacheMiss();
    return find_row(table, key);
  }
  void scan_rows(store::Table table, std::string_view first_key, store::Direction direction,
                 const store::RowVisitor& visitor) const override;
  void start_write(std::shared_ptr<const store::WriteBatch> batch) override;

  void set_uncached_table(std::optional<store::Table> table) { uncached_table_ = table; }
  // Makes the batches up to `sequence` visible to reads.
  void write_batches(uint64_t sequence);
  void sync_batches(uint64_t sequence);
  bool is_sync_requested() const { return sync_request_sequence_ > progress_.synced_sequence; }
  uint64_t get_last_sequence() const { return progress_.synced_sequence + unsynced_batches_.size(); }
  const store::WriteProgress& get_progress() const { return progress_; }
  const Image& get_synced_image() const { return synced_image_; }
  // Whether the synced log has this entry, or a checkpoint that covers its index.
  bool has_synced_entry(paxos::LogIndex index, uint64_t hash) const;
  pb::PaxosPosition read_synced_position() const;

 private:
  Tables written_tables_;
  Image synced_image_;
  std::optional<store::Table> uncached_table_;
  std::deque<std::shared_ptr<const store::WriteBatch>> unsynced_batches_;
  store::WriteProgress progress_;
  uint64_t sync_request_sequence_ = 0;
};

}  // namespace clustermap::simulation
