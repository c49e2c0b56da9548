#include "store/table_file_check.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <rocksdb/table.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>
#include <protozero/varint.hpp>

#include "os/files.h"
#include "store/database.h"

namespace clustermap::store {
namespace {

// In format version 5, the footer starts with the checksum type and the handle of the metaindex, which maps
// kPropertiesKey to a handle. A handle is an offset and a size. A compression type and a checksum follow each block.
constexpr size_t kFooterBytes = 53;
constexpr size_t kTrailerBytes = 5;
constexpr std::string_view kPropertiesKey = "rocksdb.properties";

// Its methods throw CorruptionError, or protozero::exception for a malformed handle.
class TableFile {
 public:
  explicit TableFile(const std::string& path) : file_(path, O_RDONLY), size_bytes_(std::filesystem::file_size(path)) {}

  void check_properties() const {
    const std::string footer = read_range(size_bytes_ - kFooterBytes, kFooterBytes);
    if (footer[0] != rocksdb::kXXH3) throw CorruptionError("the checksum type is not XXH3");
    const std::string metaindex = read_uncompressed_block(footer.substr(1));
    const size_t key_offset = metaindex.find(kPropertiesKey);
    if (key_offset == std::string::npos) throw CorruptionError("the metaindex names no properties");
    read_uncompressed_block(metaindex.substr(key_offset + kPropertiesKey.size()));
  }

 private:
  std::string read_range(uint64_t offset, uint64_t size_bytes) const {
    if (offset > size_bytes_ || size_bytes > size_bytes_ - offset) throw CorruptionError("a block is outside the file");
    std::string bytes(size_bytes, '\0');
    file_.check_result(pread(file_.get_descriptor(), bytes.data(), size_bytes, static_cast<off_t>(offset)),
                       "cannot read ");
    return bytes;
  }

  std::string read_uncompressed_block(std::string_view handle) const {
    const char* position = handle.begin();
    const uint64_t offset = protozero::decode_varint(&position, handle.end());
    std::string block = read_range(offset, protozero::decode_varint(&position, handle.end()));
    uint32_t checksum = 0;
    std::memcpy(&checksum, read_range(offset + block.size(), kTrailerBytes).data() + 1, sizeof checksum);
    if (checksum != static_cast<uint32_t>(XXH3_64bits(block.data(), block.size()))) {
      throw CorruptionError("checksum mismatch at offset " + std::to_string(offset));
    }
    return block;
  }

  os::File file_;
  uint64_t size_bytes_;
};

class CheckingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "CheckingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* reader,
                                        rocksdb::IODebugContext* context) override try {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, reader, context);
    if (status.ok() && path.ends_with(".sst")) TableFile(path).check_properties();
    return status;
  } catch (const std::system_error& error) {
    return rocksdb::IOStatus::IOError(error.what());
  } catch (const CorruptionError& error) {
    return rocksdb::IOStatus::Corruption(path, error.what());
  } catch (const protozero::exception&) {
    return rocksdb::IOStatus::Corruption(path, "a block handle is malformed");
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> add_table_file_check(const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<CheckingFileSystem>(base);
}

}  // namespace clustermap::store
