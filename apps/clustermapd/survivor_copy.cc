#include "survivor_copy.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/encoding.h"
#include "os/files.h"
#include "protocol/epoch_codec.h"
#include "records/sha256.h"

namespace clustermap::server {
namespace {

// The file has a SHA-256 of the rest, one line of JSON, and a WriteSet. Its name has the start of that hash.
constexpr std::string_view kNamePrefix = "survivor-";
constexpr size_t kNameDigestBytes = 8;

}  // namespace

std::filesystem::path get_survivor_directory(const std::filesystem::path& member_directory) {
  return member_directory / "survivors";
}

bool is_survivor_copy(const std::filesystem::path& path) {
  return path.filename().string().starts_with(kNamePrefix) && path.extension() == ".bin";
}

void write_survivor_copy(const std::filesystem::path& member_directory, const replica::StoreSummary& survivor,
                         const RepeatedRestrictions& repetitions) {
  const nlohmann::json header{
      {"command_index", uint64_t{survivor.counters.command_index}},
      {"chosen_index", uint64_t{survivor.chosen_index}},
      {"installed_epoch", uint64_t{survivor.installed_epoch}},
      {"last_position", std::pair<uint64_t, uint64_t>(survivor.last_position)},
      {"repeated_fences", repetitions.fences},
      {"repeated_assignments", repetitions.assignments},
      {"repeated_public_keys", repetitions.public_keys},
      {"repeated_agent_keys", repetitions.agent_keys},
      {"unaudited_index", repetitions.unaudited_index},
      {"lifted_fences", repetitions.lifted_fences},
      {"first_chain_hash", std::vector<uint8_t>(survivor.first_chain_hash.begin(), survivor.first_chain_hash.end())}};
  pb::WriteSet write_set;
  survivor.records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  const std::string body = header.dump() + '\n' + write_set.SerializeAsString();
  const std::string digest(to_view(compute_sha256({body})));
  const std::filesystem::path directory = get_survivor_directory(member_directory);
  if (std::filesystem::create_directory(directory)) os::sync_parent_directory(directory);
  os::write_file(directory / fmt::format("{}{}.bin", kNamePrefix, encode_hex(digest.substr(0, kNameDigestBytes))),
                 digest + body);
}

std::pair<replica::StoreSummary, RepeatedRestrictions> read_survivor_copy(const std::filesystem::path& file) {
  const std::string contents = os::read_file(file);
  const std::string_view body = std::string_view(contents).substr(std::min(sizeof(Digest), contents.size()));
  const size_t header_size = body.find('\n');
  pb::WriteSet write_set;
  if (!contents.starts_with(to_view(compute_sha256({body}))) ||
      !write_set.ParseFromString(std::string(body.substr(header_size + 1)))) {
    throw std::runtime_error(file.string() + " is damaged; delete it to restore without its fences and revocations");
  }
  const auto header = nlohmann::json::parse(body.substr(0, header_size));
  replica::StoreSummary survivor;
  survivor.path = file;
  apply_writes(survivor.records, write_set.writes());
  survivor.counters.command_index = header.at("command_index").get<uint64_t>();
  survivor.chosen_index = header.at("chosen_index").get<uint64_t>();
  survivor.installed_epoch = header.at("installed_epoch").get<uint64_t>();
  survivor.last_position = header.at("last_position").get<std::pair<uint64_t, uint64_t>>();
  const auto hash_bytes = header.at("first_chain_hash").get<std::vector<uint8_t>>();
  survivor.first_chain_hash.assign(hash_bytes.begin(), hash_bytes.end());
  const auto read_indexes = [&](const char* name) {
    return header.value(name, RepeatedRestrictions::CommandIndexes());
  };
  RepeatedRestrictions repetitions{read_indexes("repeated_fences"),
                                   read_indexes("repeated_assignments"),
                                   read_indexes("repeated_public_keys"),
                                   read_indexes("repeated_agent_keys"),
                                   header.value("unaudited_index", uint64_t{0}),
                                   read_indexes("lifted_fences")};
  return {std::move(survivor), std::move(repetitions)};
}

}  // namespace clustermap::server
