// The file format, in which `size` is a big-endian 64-bit integer:
//
//   backup   = "clustermap backup\n" frame(BackupHeader) frame(TransferChunk)+
//   frame(M) = size M checksum
//   checksum = SHA-256(previous checksum, M), where the first previous checksum is 32 zero bytes
#include "store/backup_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "os/files.h"
#include "protocol/framing.h"

namespace clustermap::store {
namespace {

constexpr std::string_view kSignature = "clustermap backup\n";

[[noreturn]] void throw_file_error(const std::filesystem::path& path) {
  throw std::system_error(errno, std::generic_category(), path);
}

class BackupReader {
 public:
  explicit BackupReader(const std::filesystem::path& path) : path_(path), stream_(path, std::ios::binary) {
    if (!stream_) throw_file_error(path);
    if (read_bytes(kSignature.size()) != kSignature) throw std::runtime_error(path_ + " is not a clustermap backup");
  }

  template <typename Message>
  Message read_frame() {
    const auto offset = static_cast<int64_t>(stream_.tellg());
    const uint64_t size = decode_number(read_bytes(kNumberBytes));
    const std::string payload = read_bytes(std::min(size, kMaxFrameBytes));
    checksum_ = compute_sha256({to_view(checksum_), payload});
    if (read_bytes(checksum_.size()) != to_view(checksum_) || !stream_) {
      throw std::runtime_error(fmt::format("{} is damaged or truncated in the frame at byte {}", path_, offset));
    }
    return parse_row<Message>(payload);
  }

 private:
  // Returns zeros after the end of the file.
  std::string read_bytes(size_t size) {
    std::string bytes(size, '\0');
    stream_.read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  std::string path_;
  std::ifstream stream_;
  Digest checksum_{};
};

}  // namespace

std::string BackupEncoder::encode_header(const pb::BackupHeader& header) {
  return std::string(kSignature) + encode_frame(header);
}

std::string BackupEncoder::encode_frame(const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  checksum_ = compute_sha256({to_view(checksum_), payload});
  return encode_number(payload.size()).append(payload).append(to_view(checksum_));
}

BackupWriter::BackupWriter(std::filesystem::path path)
    : path_(std::move(path)), temporary_path_(path_.string() + ".XXXXXX") {
  if (std::filesystem::exists(path_)) throw std::runtime_error(path_.string() + " already exists");
  const int descriptor = mkstemp(temporary_path_.data());
  if (descriptor >= 0) stream_ = fdopen(descriptor, "w");
  if (stream_ == nullptr) throw_file_error(path_);
}

BackupWriter::~BackupWriter() {
  std::fclose(stream_);
  unlink(temporary_path_.c_str());
}

void BackupWriter::write_bytes(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stream_) != bytes.size()) throw_file_error(path_);
}

void BackupWriter::finish_file() {
  if (std::fflush(stream_) != 0 || fsync(fileno(stream_)) != 0) throw_file_error(path_);
  std::filesystem::rename(temporary_path_, path_);
  os::sync_parent_directory(path_);
}

BackupContents read_backup(const std::filesystem::path& path, const TransferReceiver::RowHandler& on_row,
                           const ArchivePageHandler& on_archive_page) {
  BackupReader reader(path);
  auto header = reader.read_frame<pb::BackupHeader>();
  TransferReceiver receiver({}, 1);
  while (true) {
    auto completion = receiver.add_chunk(reader.read_frame<pb::TransferChunk>(), on_row, on_archive_page);
    if (!completion) throw std::runtime_error(fmt::format("{}: {}", path.string(), completion.error().message));
    if (*completion) return {std::move(header), std::move(**completion)};
  }
}

}  // namespace clustermap::store
