#include "store/manifest_check.h"

#include <fmt/format.h>
#include <rocksdb/file_system.h>
#include <xxhash.h>

#include "os/files.h"
#include "store/database.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// Holds a hash of the rest of the file, the synced size, a hash of that many bytes, and the name of the MANIFEST.
constexpr std::string_view kRecordFileName = "SYNCED_MANIFEST";

std::string compute_hash(std::string_view bytes) { return encode_number(XXH3_64bits(bytes.data(), bytes.size())); }

class RecordingManifest final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RecordingManifest(std::unique_ptr<FSWritableFile> writer, fs::path path)
      : FSWritableFileOwnerWrapper(std::move(writer)), path_(std::move(path)) {
    XXH3_64bits_reset(hash_state_.get());
  }

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    XXH3_64bits_update(hash_state_.get(), data.data(), data.size());
    size_bytes_ += data.size();
    return target()->Append(data, options, context);
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override try {
    if (IOStatus status = target()->Sync(options, context); !status.ok()) return status;
    const std::string record =
        encode_number(size_bytes_) + encode_number(XXH3_64bits_digest(hash_state_.get())) + path_.filename().string();
    os::write_file(path_.parent_path() / kRecordFileName, compute_hash(record) + record);
    return IOStatus::OK();
  } catch (const std::system_error& error) {
    return IOStatus::IOError(error.what());
  }

 private:
  fs::path path_;
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_state_{XXH3_createState(), XXH3_freeState};
  uint64_t size_bytes_ = 0;
};

class RecordingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "RecordingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* writer, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, writer, context);
    if (status.ok() && fs::path(path).filename().string().starts_with("MANIFEST-")) {
      *writer = std::make_unique<RecordingManifest>(std::move(*writer), path);
    }
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> add_manifest_recording(const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<RecordingFileSystem>(base);
}

void check_manifest(const fs::path& directory) try {
  const std::string contents = os::read_file(directory / kRecordFileName);
  if (contents.size() <= 3 * kNumberBytes) return;
  const std::string_view record = std::string_view(contents).substr(kNumberBytes);
  const std::string name(record.substr(2 * kNumberBytes));
  // An earlier release, or a crash while the MANIFEST is replaced, leaves the record of another one.
  if (!contents.starts_with(compute_hash(record)) || os::read_file(directory / "CURRENT") != name + '\n') return;
  const uint64_t synced_bytes = decode_number(record);
  const std::string manifest = os::read_file(directory / name);
  if (compute_hash(std::string_view(manifest).substr(0, synced_bytes)) != record.substr(kNumberBytes, kNumberBytes)) {
    throw CorruptionError(fmt::format("the first {} bytes of {} differ from those that were synced", synced_bytes,
                                      (directory / name).string()));
  }
} catch (const std::system_error& error) {
  // RocksDB reports a missing file if it needs it.
  if (error.code() != std::errc::no_such_file_or_directory) throw StoreError(error.what());
}

}  // namespace clustermap::store
