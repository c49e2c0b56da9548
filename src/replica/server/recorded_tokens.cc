#include "replica/server/recorded_tokens.h"

#include "base/revocation.h"
#include "base/system_keys.h"
#include "os/files.h"
#include "records/sha256.h"
#include "replica/history_keys.h"

namespace clustermap::replica {
namespace {

// The file has a SHA-256 of the rest, the command index, and a WriteSet. A truncated list would revoke tokens.
constexpr std::string_view kFileName = "tokens.bin";
// Each such write has the command index and the WriteSet of another history. Release 0.4 ignores them.
constexpr std::string_view kOtherHistoryKey = "other_history";

// Returns the part after the checksum, or nullopt if the file is absent or damaged.
std::optional<std::string> read_body(const std::filesystem::path& file) {
  const std::string contents = std::filesystem::exists(file) ? os::read_file(file) : "";
  if (contents.size() < sizeof(Digest) + store::kNumberBytes) return std::nullopt;
  std::string body = contents.substr(sizeof(Digest));
  return contents.starts_with(to_view(compute_sha256({body}))) ? std::optional(std::move(body)) : std::nullopt;
}

// Appends the histories in `body` to `histories`. Returns false if it is malformed.
bool parse_body(const std::string& body, std::vector<RecordedTokens>& histories) {
  std::vector<std::string> bodies{body};
  for (size_t index = 0; index < bodies.size(); ++index) {
    pb::WriteSet write_set;
    if (bodies[index].size() < store::kNumberBytes ||
        !write_set.ParseFromString(bodies[index].substr(store::kNumberBytes)))
      return false;
    RecordedTokens tokens{store::decode_number(bodies[index]), {}, {}};
    for (const pb::Write& write : write_set.writes()) {
      if (write.key() == kOtherHistoryKey) {
        bodies.push_back(write.value());
      } else if (write.key().starts_with(kRevocationPrefix)) {
        tokens.revocations.put_record(write.key(), write.value());
      } else {
        tokens.records.put_record(write.key(), write.value());
      }
    }
    histories.insert(histories.begin(), std::move(tokens));
  }
  return true;
}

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

std::string encode_history_identity(const RecordSet& records) {
  return encode_records(records, {kBootstrapIdKey, kLostPoolIdsKeyPrefix});
}

std::string encode_tokens(const RecordSet& records) {
  return encode_history_identity(records) +
         encode_records(records, {kRestoreInputsKeyPrefix, kTokenOriginKeyPrefix, kTokenStartKeyPrefix,
                                  kRestoreSourceKeyPrefix, kTokenKeyPrefix});
}

// Returns those of another history's `revocations` that `records` lack. The current history decides on the others, so
// that no later restore revives one that it lifts. A relay may be removed repeatedly, so its versions must be equal.
std::string encode_missing_revocations(const RecordSet& revocations, const RecordSet& records) {
  pb::WriteSet write_set;
  revocations.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    const auto current_value = records.find_record(key);
    if (!current_value || (current_value != value && !is_key_sha256(key.substr(kRevocationPrefix.size()))))
      add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  return write_set.SerializeAsString();
}

}  // namespace

void record_tokens(const std::filesystem::path& member_directory, const RecordSet& records, CommandIndex command_index,
                   CommandIndex change_index) {
  const std::filesystem::path file = member_directory / kFileName;
  std::vector<RecordedTokens> histories;
  parse_body(read_body(file).value_or(""), histories);
  const std::string tokens = encode_tokens(records) + encode_records(records, {kRevocationPrefix});
  pb::WriteSet other_histories;
  for (const RecordedTokens& previous : histories) {
    const std::string previous_tokens = encode_tokens(previous.records);
    if (encode_history_identity(previous.records) != encode_history_identity(records)) {
      add_write(*other_histories.mutable_writes(), kOtherHistoryKey,
                store::encode_number(previous.command_index) + previous_tokens +
                    encode_missing_revocations(previous.revocations, records));
    } else if (previous.command_index > command_index ||
               (previous.command_index >= change_index &&
                previous_tokens + encode_records(previous.revocations, {kRevocationPrefix}) == tokens)) {
      return;
    }
  }
  const std::string body = store::encode_number(command_index) + tokens + other_histories.SerializeAsString();
  os::write_file(file, std::string(to_view(compute_sha256({body}))) + body);
}

std::vector<RecordedTokens> read_recorded_tokens(const std::filesystem::path& member_directory) {
  const std::filesystem::path file = member_directory / kFileName;
  std::vector<RecordedTokens> histories;
  if (std::filesystem::exists(file) && !parse_body(read_body(file).value_or(""), histories)) {
    throw std::runtime_error(file.string() + " is damaged; replace it with another member's, or delete it");
  }
  return histories;
}

}  // namespace clustermap::replica
