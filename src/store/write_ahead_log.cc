#include "store/write_ahead_log.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <unistd.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <chrono>
#include <cstring>
#include <random>
#include <utility>

#include "os/files.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// A log consists of blocks of records, each a masked CRC-32C (4 bytes), a size (2), a type (1) and a payload.
constexpr size_t kBlockBytes = 32 << 10;
constexpr size_t kChecksumBytes = 4;
constexpr size_t kHeaderBytes = 7;
constexpr uint32_t kChecksumMaskOffset = 0xa282ead8;
constexpr size_t kSectorBytes = 512;

// Zeros double the bytes written, which costs more than the metadata of large and frequent writes. Writes also grow
// when syncs are slow, and then the second flush that metadata needs costs most.
constexpr size_t kMaxMeanWriteBytes = 8 << 10;
constexpr double kMaxBytesPerSecond = 16 << 20;
constexpr size_t kFirstFillOffset = 64 << 10;
constexpr size_t kMinFillBytes = 256 << 10;

using Checksum = boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>;

// Returns the XOR of the computed and the stored checksum.
uint32_t compute_syndrome(std::string_view record) {
  Checksum checksum;
  checksum.process_bytes(record.data() + kHeaderBytes - 1, record.size() - kHeaderBytes + 1);
  uint32_t stored_checksum = 0;
  std::memcpy(&stored_checksum, record.data(), kChecksumBytes);
  return checksum.checksum() ^ std::rotl<uint32_t>(stored_checksum - kChecksumMaskOffset, 15);
}

// The first sector counts from `begin`, because an earlier write may have stored the bytes before that.
bool has_zero_sector(std::string_view log, size_t begin, size_t end) {
  while (begin < std::min(end, log.size())) {
    const std::string_view bytes = log.substr(begin, kSectorBytes - begin % kSectorBytes);
    if (bytes.find_first_not_of('\0') == std::string_view::npos) return true;
    begin += bytes.size();
  }
  return false;
}

bool is_log(const fs::path& path) { return path.extension() == ".log"; }

bool is_newest_log(const fs::path& path) {
  const auto get_order = [](const fs::path& log) { return std::pair(log.stem().native().size(), log.stem()); };
  return std::ranges::none_of(fs::directory_iterator(path.parent_path()), [&](const fs::directory_entry& file) {
    return is_log(file) && get_order(file) > get_order(path) && file.file_size() > 0;
  });
}

class ZeroFillingLog final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ZeroFillingLog(std::unique_ptr<FSWritableFile> writer, std::shared_ptr<os::File> file)
      : FSWritableFileOwnerWrapper(std::move(writer)), file_(std::move(file)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status = target()->Append(data, options, context);
    size_bytes_ += data.size();
    ++write_count_;
    if (status.ok() && size_bytes_ >= interval_end_) start_interval();
    return status;
  }

 private:
  void start_interval() {
    static constexpr std::array<char, kBlockBytes> kZeros{};
    const auto now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> duration = now - std::exchange(interval_start_time_, now);
    const size_t written_bytes = size_bytes_ - interval_start_;
    const bool should_fill = written_bytes < write_count_ * kMaxMeanWriteBytes ||
                             static_cast<double>(written_bytes) < duration.count() * kMaxBytesPerSecond;
    write_count_ = 0;
    interval_start_ = size_bytes_;
    // The size is random, because all members write the same entries and would otherwise all be delayed at once.
    interval_end_ = size_bytes_ + kMinFillBytes + random_engine_() % kMinFillBytes;
    for (size_t offset = size_bytes_; should_fill && offset < interval_end_; offset += kZeros.size()) {
      // After a failure, the log grows with each write.
      if (pwrite(file_->get_descriptor(), kZeros.data(), kZeros.size(), static_cast<off_t>(offset)) < 0) return;
    }
  }

  std::shared_ptr<os::File> file_;
  std::minstd_rand random_engine_{std::random_device()()};
  size_t size_bytes_ = 0;
  size_t write_count_ = 0;  // Since interval_start_.
  size_t interval_start_ = 0;
  std::chrono::steady_clock::time_point interval_start_time_ = std::chrono::steady_clock::now();
  size_t interval_end_ = kFirstFillOffset;
};

class FilePrefix final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  FilePrefix(std::unique_ptr<FSSequentialFile> reader, size_t size_bytes)
      : FSSequentialFileOwnerWrapper(std::move(reader)), unread_bytes_(size_bytes) {}

  IOStatus Read(size_t size_bytes, const IOOptions& options, rocksdb::Slice* result, char* buffer,
                IODebugContext* context) override {
    IOStatus status = target()->Read(std::min(size_bytes, unread_bytes_), options, result, buffer, context);
    if (status.ok()) unread_bytes_ -= result->size();
    return status;
  }

 private:
  size_t unread_bytes_;
};

class ZeroFillingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ZeroFillingFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "ZeroFillingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* writer, IODebugContext* context) override try {
    if (!is_log(path)) return target()->NewWritableFile(path, options, writer, context);
    // Only the newest log may lose its end, or a power loss would leave a gap.
    if (const auto previous_log = newest_log_.lock()) previous_log->sync_to_disk();
    if (IOStatus status = target()->NewWritableFile(path, options, writer, context); !status.ok()) return status;
    const auto file = std::make_shared<os::File>(path, O_WRONLY);
    newest_log_ = file;
    *writer = std::make_unique<ZeroFillingLog>(std::move(*writer), file);
    return IOStatus::OK();
  } catch (const std::system_error& error) {
    return IOStatus::IOError(error.what());
  }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* reader, IODebugContext* context) override try {
    IOStatus status = target()->NewSequentialFile(path, options, reader, context);
    if (status.ok() && is_log(path) && is_newest_log(path)) {
      *reader = std::make_unique<FilePrefix>(std::move(*reader), find_torn_record(os::read_file(path)));
    }
    return status;
  } catch (const std::system_error& error) {
    return IOStatus::IOError(error.what());
  }

 private:
  std::weak_ptr<os::File> newest_log_;  // RocksDB creates one log at a time.
};

}  // namespace

size_t find_torn_record(std::string_view log) {
  for (size_t offset = 0; offset + kHeaderBytes <= log.size();) {
    const size_t block_end = offset / kBlockBytes * kBlockBytes + kBlockBytes;
    if (block_end - offset < kHeaderBytes) {
      offset = block_end;
      continue;
    }
    uint16_t payload_bytes = 0;
    std::memcpy(&payload_bytes, log.data() + offset + kChecksumBytes, sizeof payload_bytes);
    const size_t end = offset + kHeaderBytes + payload_bytes;
    // No lost sector makes a record longer, so this is damage, which RocksDB reports.
    if (end > block_end) break;
    if (has_zero_sector(log, offset, end) && compute_syndrome(log.substr(offset, end - offset)) != 0) return offset;
    offset = end;
  }
  return log.size();
}

std::shared_ptr<rocksdb::FileSystem> create_zero_filling_file_system() {
  return std::make_shared<ZeroFillingFileSystem>();
}

}  // namespace clustermap::store
