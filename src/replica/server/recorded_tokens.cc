#include "replica/server/recorded_tokens.h"

#include "base/system_keys.h"
#include "os/files.h"
#include "records/sha256.h"
#include "replica/history_keys.h"

namespace clustermap::replica {
namespace {

// The file has a SHA-256 of the rest, the command index, and a WriteSet. A truncated list would revoke tokens.
constexpr std::string_view kFileName = "tokens.bin";

// Returns the part after the checksum, or nullopt if the file is absent or damaged.
std::optional<std::string> read_body(const std::filesystem::path& file) {
  const std::string contents = std::filesystem::exists(file) ? os::read_file(file) : "";
  if (contents.size() < sizeof(Digest) + store::kNumberBytes) return std::nullopt;
  std::string body = contents.substr(sizeof(Digest));
  return contents.starts_with(to_view(compute_sha256({body}))) ? std::optional(std::move(body)) : std::nullopt;
}

}  // namespace

void record_tokens(const std::filesystem::path& member_directory, const RecordSet& records,
                   CommandIndex command_index) {
  pb::WriteSet write_set;
  for (const std::string_view prefix :
       {kBootstrapIdKey, kLostPoolIdsKeyPrefix, kRestoreInputsKeyPrefix, kTokenOriginKeyPrefix, kTokenStartKeyPrefix,
        kRestoreSourceKeyPrefix, kTokenKeyPrefix}) {
    records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
      add_write(*write_set.mutable_writes(), key, value);
      return true;
    });
  }
  const std::string body = store::encode_number(command_index) + write_set.SerializeAsString();
  const std::filesystem::path file = member_directory / kFileName;
  if (const auto previous_body = read_body(file);
      previous_body && (store::decode_number(*previous_body) > command_index ||
                        previous_body->substr(store::kNumberBytes) == body.substr(store::kNumberBytes))) {
    return;
  }
  os::write_file(file, std::string(to_view(compute_sha256({body}))) + body);
}

RecordedTokens read_recorded_tokens(const std::filesystem::path& member_directory) {
  const std::filesystem::path file = member_directory / kFileName;
  if (!std::filesystem::exists(file)) return {};
  const auto body = read_body(file);
  pb::WriteSet write_set;
  if (!body || !write_set.ParseFromString(body->substr(store::kNumberBytes))) {
    throw std::runtime_error(file.string() + " is damaged; replace it with another member's, or delete it");
  }
  RecordedTokens tokens{store::decode_number(*body), {}};
  apply_writes(tokens.records, write_set.writes());
  return tokens;
}

}  // namespace clustermap::replica
