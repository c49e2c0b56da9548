#include "store/member_journal.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <utility>

#include "store/log_store.h"

// A sector is a checksum of its other bytes and of its index, a sequence number, and data. The data of the header is
// the base sequence, the size of the mutations, and the progress before and after them. A mutation is its kind and its
// table, one byte each, its key and its value. A string starts with its size.
namespace clustermap::store {
namespace {

constexpr const char* kSequenceKey = "journal_sequence";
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

std::string encode_record(uint64_t sequence, uint64_t base_sequence, const MemberProgress& base,
                          const MemberProgress& progress, std::string_view mutations) {
  std::string record;
  record.reserve((mutations.size() / kSectorDataBytes + 2) * kSectorBytes);
  append_sector(record, sequence,
                encode_number(base_sequence) + encode_number(mutations.size()) + encode_progress(base) +
                    encode_progress(progress));
  while (!mutations.empty())
    append_sector(record, sequence, take_bytes(mutations, std::min(mutations.size(), kSectorDataBytes)));
  return record;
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
  const MemberProgress base = take_progress(header);
  progress_ = take_progress(header);
  write.base_position = base.sync_position;
  bool is_intact = mutation_bytes > 0;
  for (size_t index = 1; (index - 1) * kSectorDataBytes < mutation_bytes; ++index) {
    const std::optional<Sector>& sector = sectors.at(index);
    if (sector && sector->sequence < sequence) {
      progress_ = base;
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
  // A restored store has the sequence number of its source, and a store may be older than the file's first record.
  const std::string position = read_sync_position(database);
  if (position < last_write_->base_position || position > progress_.sync_position) return nullptr;
  const auto batch = std::make_shared<WriteBatch>(WriteBatch{.sync = Sync::kImmediate});
  for (std::string_view input = last_write_->mutations; !input.empty();) {
    const std::string_view type = take_bytes(input, 2);
    batch->mutations.push_back(
        {static_cast<Mutation::Kind>(type[0]), static_cast<Table>(type[1]), take_string(input), take_string(input)});
  }
  return batch;
}

std::shared_ptr<const WriteBatch> MemberJournal::make_sequence_batch() {
  const auto batch = std::make_shared<WriteBatch>();
  batch->mutations.push_back({Mutation::Kind::kPut, Table::kState, kSequenceKey, encode_number(++sequence_)});
  return batch;
}

void MemberJournal::add_batches(std::span<const std::shared_ptr<const WriteBatch>> batches) {
  for (const auto& batch : batches) {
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
  const std::optional<std::string> mutations = std::exchange(mutations_, "");
  MemberProgress progress = progress_;
  progress.apply_update(update);
  if (mutations && has_recorded_position_) {
    if (!concurrent_sync_) concurrent_sync_.emplace(*output_, store_path);
    concurrent_sync_->sync_with_store(write_record(progress_, progress, *mutations), sync_store);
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
  last_write_.reset();
  if (needs_replacement_) {
    std::string file = encode_record(sequence_, 0, progress, progress, {});
    while (file.size() < kFileBytes) append_sector(file, 0, {});
    // Larger writes would create large folios.
    os::replace_file(path_, [&](const os::File& output) {
      for (size_t offset = 0; offset < kFileBytes; offset += kPageBytes)
        output.write_all(std::string_view(file).substr(offset, kPageBytes));
    });
  }
  if (!output_) output_.emplace(path_, O_WRONLY);
  if (!std::exchange(needs_replacement_, false)) {
    write_record(progress, progress, {});
    output_->check_result(fdatasync(output_->get_descriptor()), "cannot sync ");
  }
  progress_ = progress;
}

size_t MemberJournal::write_record(const MemberProgress& base, const MemberProgress& progress,
                                   std::string_view mutations) {
  const std::string record = encode_record(sequence_, synced_sequence_, base, progress, mutations);
  if (output_->check_result(pwrite(output_->get_descriptor(), record.data(), record.size(), 0), "cannot write ") !=
      record.size()) {
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "cannot write " + path_.string());
  }
  return record.size();
}

}  // namespace clustermap::store
