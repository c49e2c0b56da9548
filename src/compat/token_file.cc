#include "compat/token_file.h"

#include <boost/endian.hpp>

#include "base/generation.h"
#include "base/revocation.h"
#include "base/system_keys.h"
#include "os/files.h"
#include "protocol/epoch_codec.h"

namespace clustermap::compat {
namespace {

// The file has a SHA-256 of its body, which is a command index and a WriteSet.
using IndexField = boost::endian::big_uint64_buf_t;
// Each such write has the body that the member last wrote before an earlier restore.
constexpr std::string_view kEarlierBodyKey = "other_history";

// Returns a serialized WriteSet. The concatenation of two is their union.
std::string encode_records(const RecordSet& records, std::initializer_list<std::string_view> prefixes) {
  pb::WriteSet write_set;
  for (const std::string_view prefix : prefixes) {
    records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
      add_write(*write_set.mutable_writes(), key, value);
      return true;
    });
  }
  return write_set.SerializeAsString();
}

// Each bootstrap and each restore changes these records.
std::string encode_identity(const RecordSet& records) {
  return encode_records(records, {"s/bootstrap_id", kLostPoolIdsKeyPrefix});
}

std::string encode_credentials(const RecordSet& records) {
  return encode_identity(records) + encode_records(records, {"s/restore_", kTokenKeyPrefix, kRevocationPrefix});
}

std::string encode_body(CommandIndex command_index, const RecordSet& records) {
  const IndexField field(command_index);
  return std::string(field.data(), field.data() + sizeof field) + encode_credentials(records);
}

struct Contents {
  CommandIndex command_index = 0;
  RecordSet records;
  pb::WriteSet earlier_bodies;
};

// Returns nullopt if the file is absent or damaged.
std::optional<Contents> read_contents(const std::filesystem::path& file) {
  const std::string bytes = std::filesystem::exists(file) ? os::read_file(file) : "";
  if (bytes.size() < sizeof(Digest) + sizeof(IndexField)) return std::nullopt;
  const std::string body = bytes.substr(sizeof(Digest));
  pb::WriteSet write_set;
  if (!bytes.starts_with(to_view(compute_sha256({body}))) ||
      !write_set.ParseFromString(body.substr(sizeof(IndexField))))
    return std::nullopt;
  Contents contents;
  contents.command_index = boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(body.data()));
  for (const pb::Write& write : write_set.writes()) {
    if (write.key() == kEarlierBodyKey) {
      *contents.earlier_bodies.add_writes() = write;
    } else {
      contents.records.put_record(write.key(), write.value());
    }
  }
  return contents;
}

}  // namespace

CommandIndex write_token_file(const std::filesystem::path& member_directory, const RecordSet& records,
                              CommandIndex command_index, CommandIndex min_command_index) {
  const std::filesystem::path file = member_directory / "tokens.bin";
  if (has_generation(records)) {
    std::error_code ignored_error;  // No program reads the file any more.
    std::filesystem::remove(file, ignored_error);
    return command_index;
  }
  std::string body = encode_body(command_index, records);
  if (std::optional<Contents> previous = read_contents(file)) {
    if (encode_identity(previous->records) != encode_identity(records)) {
      add_write(*previous->earlier_bodies.mutable_writes(), kEarlierBodyKey,
                encode_body(previous->command_index, previous->records));
    } else if (previous->command_index >= command_index ||
               (previous->command_index >= min_command_index &&
                encode_credentials(previous->records) == encode_credentials(records))) {
      return previous->command_index;
    }
    body += previous->earlier_bodies.SerializeAsString();
  }
  os::write_file(file, std::string(to_view(compute_sha256({body}))) + body);
  return command_index;
}

}  // namespace clustermap::compat
