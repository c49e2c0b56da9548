#include "store/member_journal.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <random>
#include <utility>

#include "store/log_store.h"

// A sector is a checksum of its other bytes and of its index, a sequence number, and data. The data of the header is
// the base sequence, the size of the mutations, the progress before and after them, the store id, the member id and the
// cluster id. Release 0.6 ignores the last three, and writes zeros. A mutation is its kind and its table, one byte
// each, its key and its value. A string starts with its size.
namespace clustermap::store {
namespace {

constexpr const char* kSequenceKey = "journal_sequence";
constexpr const char* kStoreIdKey = "store_id";
constexpr size_t kSectorBytes = MemberJournal::kSectorBytes;
constexpr size_t kFileBytes = MemberJournal::kSectorCount * kSectorBytes;
constexpr size_t kSectorDataBytes = kSectorBytes - 2 * kNumberBytes;
constexpr size_t kMaxMutationBytes = (MemberJournal::kSectorCount - 1) * kSectorDataBytes;
constexpr size_t kPageBytes = 4096;

struct Sector {
  uint64_t sequence = 0;
  std::string_view data;
};

uint64_t compute_checksum(std::string_view sector, size_t index) {
  return XXH3_64bits_withSeed(sector.data() + kNumberBytes, kSectorBytes - kNumberBytes, index);
}

void append_sector(std::string& file, uint64_t sequence, std::string_view data) {
  const size_t offset = file.size();
  file.append(kNumberBytes, '\0').append(encode_number(sequence)).append(data).resize(offset + kSectorBytes);
  const uint64_t checksum = compute_checksum(std::string_view(file).substr(offset), offset / kSectorBytes);
  file.replace(offset, kNumberBytes, encode_number(checksum));
}

// Returns nullopt if the sector is missing or damaged.
std::optional<Sector> parse_sector(std::string_view file, size_t index) {
  if (file.size() < (index + 1) * kSectorBytes) return std::nullopt;
  const std::string_view sector = file.substr(index * kSectorBytes, kSectorBytes);
  if (decode_number(sector) != compute_checksum(sector, index)) return std::nullopt;
  return Sector{decode_number(sector.substr(kNumberBytes)), sector.substr(2 * kNumberBytes)};
}

// Returns the pages that precede the first unreadable one.
std::string read_pages(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const os::File file(path, O_RDONLY);
  // Readahead would create large folios, each of which is written back as a whole.
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  std::string contents(kFileBytes, '\0');
  size_t offset = 0;
  for (ssize_t size = 0; offset < kFileBytes; offset += file.check_result(size, "cannot read ")) {
    size =
        pread(file.get_descriptor(), &contents[offset], kPageBytes - offset % kPageBytes, static_cast<off_t>(offset));
    if (size == 0 || (size < 0 && errno == EIO)) break;
  }
  contents.resize(offset);
  return contents;
}

void append_string(std::string& output, std::string_view text) {
  output.append(encode_number(text.size())).append(text);
}

std::string_view take_bytes(std::string_view& input, size_t size) {
  return std::exchange(input, input.substr(size)).substr(0, size);
}

uint64_t take_number(std::string_view& input) { return decode_number(take_bytes(input, kNumberBytes)); }

std::string take_string(std::string_view& input) { return std::string(take_bytes(input, take_number(input))); }

std::string encode_progress(const MemberProgress& progress) {
  std::string bytes;
  append_string(bytes, progress.position_identity);
  append_string(bytes, progress.sync_position);
  append_string(bytes, progress.epoch_identity);
  return bytes + encode_number(progress.epoch) + encode_number(progress.counters.epoch) +
         encode_number(progress.counters.command_index) + encode_number(progress.counters.pool_id);
}

MemberProgress take_progress(std::string_view& input) {
  return {take_string(input),
          take_string(input),
          take_string(input),
          take_number(input),
          {take_number(input), take_number(input), static_cast<PoolId>(take_number(input))}};
}

}  // namespace

MemberJournal::MemberJournal(const std::filesystem::path& member_directory) : path_(member_directory / kFileName) {
  read_record();
}

void MemberJournal::read_record() {
  const std::string file = read_pages(path_);
  std::vector<std::optional<Sector>> sectors;
  for (size_t index = 0; index < kSectorCount; ++index) {
    const auto& sector = sectors.emplace_back(parse_sector(file, index));
    needs_replacement_ |= !sector;
    if (sector) sequence_ = std::max(sequence_, sector->sequence);
  }
  if (!sectors[0]) return;
  has_header_ = true;
  auto [sequence, header] = *sectors[0];
  Write write{.base_sequence = take_number(header)};
  const size_t mutation_bytes = take_number(header);
  write.sequence = sequence;
  write.base = take_progress(header);
  progress_ = take_progress(header);
  write.store_id = take_number(header);
  owner_.member_id = static_cast<MemberId>(take_number(header));
  owner_.cluster_id = take_string(header);
  bool is_intact = mutation_bytes > 0;
  for (size_t index = 1; (index - 1) * kSectorDataBytes < mutation_bytes; ++index) {
    const std::optional<Sector>& sector = sectors.at(index);
    if (sector && sector->sequence < sequence) {
      progress_ = write.base;
      return;
    }
    // A sector of a later record proves that this sync has finished. A damaged one does not exclude it.
    is_intact &= sector && sector->sequence == sequence;
    if (is_intact) write.mutations += sector->data.substr(0, mutation_bytes - write.mutations.size());
  }
  if (is_intact) last_write_ = std::move(write);
}

std::shared_ptr<const WriteBatch> MemberJournal::find_missing_write(const Database& database) const {
  if (!last_write_ || database.find_row(Table::kState, kSequenceKey) != encode_number(last_write_->base_sequence))
    return nullptr;
  if (last_write_->store_id != 0 &&
      database.find_row(Table::kState, kStoreIdKey) != encode_number(last_write_->store_id))
    return nullptr;
  // A restored store has the sequence number of its source, and a store may be older than the file's first record.
  const std::string position = read_sync_position(database);
  if (position < last_write_->base.sync_position || position > progress_.sync_position) return nullptr;
  const auto batch = std::make_shared<WriteBatch>(WriteBatch{.sync = Sync::kImmediate});
  for (std::string_view input = last_write_->mutations; !input.empty();) {
    const std::string_view type = take_bytes(input, 2);
    batch->mutations.push_back(
        {static_cast<Mutation::Kind>(type[0]), static_cast<Table>(type[1]), take_string(input), take_string(input)});
  }
  // A record of release 0.6 names no store, and may be that of a member which used this machine earlier.
  const MemberId writer_id = read_member_id(*batch);
  return writer_id == 0 || writer_id == read_member_id(database) ? batch : nullptr;
}

void MemberJournal::bind_store(const StoreOwner& owner, const Database& database) {
  owner_ = owner;
  if (const auto row = database.find_row(Table::kState, kSequenceKey))
    sequence_ = std::max(sequence_, decode_number(*row));
  const auto row = database.find_row(Table::kState, kStoreIdKey);
  is_store_id_stored_ = row.has_value();
  std::random_device random;
  store_id_ = row ? decode_number(*row) : std::uniform_int_distribution<uint64_t>(1)(random);
}

std::shared_ptr<const WriteBatch> MemberJournal::make_sequence_batch() {
  const auto batch = std::make_shared<WriteBatch>();
  // A process's first sync precedes every record with mutations.
  if (!std::exchange(is_store_id_stored_, true))
    batch->mutations.push_back({Mutation::Kind::kPut, Table::kState, kStoreIdKey, encode_number(store_id_)});
  batch->mutations.push_back({Mutation::Kind::kPut, Table::kState, kSequenceKey, encode_number(++sequence_)});
  return batch;
}

void MemberJournal::add_batches(std::span<const std::shared_ptr<const WriteBatch>> batches) {
  for (const auto& batch : batches) {
    if (batch->records) return mutations_.reset();
    for (const auto& [kind, table, key, value] : batch->mutations) {
      if (!mutations_ || mutations_->size() + 2 + 2 * kNumberBytes + key.size() + value.size() > kMaxMutationBytes)
        return mutations_.reset();
      mutations_->append({static_cast<char>(kind), static_cast<char>(table)});
      append_string(*mutations_, key);
      append_string(*mutations_, value);
    }
  }
}

void MemberJournal::sync_with_store(const ProgressUpdate& update, const std::filesystem::path& store_path,
                                    const std::function<void()>& sync_store) {
  const uint64_t store_sequence = sequence_;
  std::optional<std::string> mutations = std::exchange(mutations_, "");
  MemberProgress progress = progress_;
  progress.apply_update(update);
  if (mutations && has_recorded_position_) {
    if (!concurrent_sync_) concurrent_sync_.emplace(*output_, store_path);
    last_write_.reset();
    const std::string record =
        encode_record({synced_sequence_, progress_, *std::move(mutations), store_id_, sequence_}, progress);
    write_sectors(record);
    concurrent_sync_->sync_with_store(record.size(), sync_store);
    progress_ = std::move(progress);
  } else {
    sync_store();
    write_progress(progress);
  }
  synced_sequence_ = store_sequence;
  has_recorded_position_ |= !update.sync_position.empty();
}

void MemberJournal::write_progress(const MemberProgress& progress) {
  ++sequence_;
  if (progress.position_identity != progress_.position_identity || progress.sync_position != progress_.sync_position)
    last_write_.reset();
  std::string record = encode_record(last_write_.value_or(Write{.base = progress, .sequence = sequence_}), progress);
  if (needs_replacement_) {
    while (record.size() < kFileBytes) append_sector(record, 0, {});
    // Larger writes would create large folios.
    os::replace_file(path_, [&](const os::File& output) {
      for (size_t offset = 0; offset < kFileBytes; offset += kPageBytes)
        output.write_all(std::string_view(record).substr(offset, kPageBytes));
    });
  }
  if (!output_) output_.emplace(path_, O_WRONLY);
  if (!std::exchange(needs_replacement_, false)) {
    // The sectors of a retained write are unchanged, so the record is replaced atomically.
    write_sectors(std::string_view(record).substr(0, kSectorBytes));
    output_->check_result(fdatasync(output_->get_descriptor()), "cannot sync ");
  }
  progress_ = progress;
}

std::string MemberJournal::encode_record(const Write& write, const MemberProgress& progress) const {
  std::string header = encode_number(write.base_sequence) + encode_number(write.mutations.size()) +
                       encode_progress(write.base) + encode_progress(progress) + encode_number(write.store_id) +
                       encode_number(owner_.member_id);
  // An id that `init` has not generated may exceed the sector.
  append_string(header,
                header.size() + kNumberBytes + owner_.cluster_id.size() > kSectorDataBytes ? "" : owner_.cluster_id);
  std::string record;
  record.reserve((write.mutations.size() / kSectorDataBytes + 2) * kSectorBytes);
  append_sector(record, write.sequence, header);
  for (std::string_view mutations = write.mutations; !mutations.empty();)
    append_sector(record, write.sequence, take_bytes(mutations, std::min(mutations.size(), kSectorDataBytes)));
  return record;
}

void MemberJournal::write_sectors(std::string_view sectors) {
  if (output_->check_result(pwrite(output_->get_descriptor(), sectors.data(), sectors.size(), 0), "cannot write ") !=
      sectors.size()) {
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "cannot write " + path_.string());
  }
}

}  // namespace clustermap::store
