#pragma once

#include <span>

#include "store/concurrent_sync.h"
#include "store/database.h"
#include "store/store_owner.h"

namespace clustermap::store {

// A file beside config.toml that records the member's progress during the store's sync, instead of after it. A power
// loss can leave it one sync ahead of the store, so it also holds the mutations of that sync.
//
// The file has a fixed size and one record, which is overwritten in place: a header sector, and the mutations. Each
// sector has its own checksum and the record's sequence number, and a disk writes a sector atomically. So a sector of
// an earlier record proves that the sync never finished, and a wrong checksum is always damage. Only the former lets
// the member disregard the record's write.
//
// The header names the member, and the store to which the mutations belong. They stay until a later sync position is
// recorded, so a start on another store, as without the data disk, does not erase them.
//
// Methods throw std::system_error.
class MemberJournal {
 public:
  static constexpr std::string_view kFileName = "journal.bin";
  static constexpr size_t kSectorBytes = 512;
  static constexpr size_t kSectorCount = 512;

  // Reads the file, which may be absent or damaged.
  explicit MemberJournal(const std::filesystem::path& member_directory);

  // Includes the last write unless it is known to be unfinished. Empty if the header is damaged.
  const MemberProgress& get_progress() const { return progress_; }
  // False if the file was absent or had a damaged header when it was read.
  bool has_header() const { return has_header_; }
  // Unknown if release 0.6 wrote the file last.
  const StoreOwner& get_owner() const { return owner_; }
  // Makes the later records name `owner` and the store `database`. Call it before make_sequence_batch().
  void bind_store(const StoreOwner& owner, const Database& database);
  // Returns the last write, with Sync::kImmediate, if it is intact and is all that `database` lacks, and else null.
  std::shared_ptr<const WriteBatch> find_missing_write(const Database& database) const;

  // Returns the batch that must be the last one before each sync of the store. It stores the sync's sequence number.
  std::shared_ptr<const WriteBatch> make_sequence_batch();
  // Call it for all batches that the store writes.
  void add_batches(std::span<const std::shared_ptr<const WriteBatch>> batches);
  // Calls `sync_store`, which syncs the store at `store_path`, and records `update`. The two are concurrent if the
  // batches since the previous call fit in the file, and if an earlier call has recorded a sync position. Until then
  // the store may be suspect without having stored that.
  void sync_with_store(const ProgressUpdate& update, const std::filesystem::path& store_path,
                       const std::function<void()>& sync_store);
  // Records what the store has already synced. Replaces the file if it is absent or has a damaged sector.
  void write_progress(const MemberProgress& progress);

 private:
  struct Write {
    uint64_t base_sequence = 0;  // Of the store's previous sync.
    MemberProgress base;
    std::string mutations;
    uint64_t store_id = 0;  // 0 in a record of release 0.6.
    uint64_t sequence = 0;
  };

  void read_record();
  std::string encode_record(const Write& write, const MemberProgress& progress) const;
  void write_sectors(std::string_view sectors);

  const std::filesystem::path path_;
  MemberProgress progress_;
  StoreOwner owner_;
  uint64_t store_id_ = 0;
  bool is_store_id_stored_ = true;
  std::optional<Write> last_write_;  // As it was read.
  uint64_t sequence_ = 0;            // The highest one in the file or in a sequence batch.
  bool has_header_ = false;
  bool needs_replacement_ = false;
  uint64_t synced_sequence_ = 0;
  bool has_recorded_position_ = false;
  std::optional<std::string> mutations_ = "";  // Since the store's last sync. Absent if they exceed the file.
  std::optional<os::File> output_;
  std::optional<ConcurrentSync> concurrent_sync_;
};

}  // namespace clustermap::store
