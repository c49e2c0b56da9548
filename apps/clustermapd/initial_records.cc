#include "initial_records.h"

#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/epoch_codec.h"
#include "sandbox/embedded_module.h"
#include "sandbox/module_directory.h"

namespace clustermap::server {
namespace {

constexpr uint64_t kInitialVersion = 1;

void add_member_writes(const NodeConfig& config, Writes& writes) {
  for (const auto& [id, endpoint] : config.members) {
    fb::MemberT member;
    member.version = kInitialVersion;
    member.id = id;
    member.address = net::format_endpoint(endpoint);
    add_write(writes, map::make_member_key(id), map::encode_record(member));
  }
}

}  // namespace

std::string get_embedded_module_hash() { return sandbox::compute_module_hash(sandbox::get_embedded_module().wasm); }

pb::WriteSet make_bootstrap_writes(const NodeConfig& config) {
  fb::TokenT token;
  token.version = kInitialVersion;
  token.name = "admin";
  token.role = fb::Role::Admin;
  token.token_sha256.assign(config.admin_token_sha256.begin(), config.admin_token_sha256.end());

  pb::WriteSet write_set;
  Writes& writes = *write_set.mutable_writes();
  add_write(writes, kModuleCodeKey, sandbox::get_embedded_module().wasm);
  add_write(writes, kModuleHashKey, get_embedded_module_hash());
  add_write(writes, map::make_token_key(config.admin_token_sha256), map::encode_record(token));
  add_member_writes(config, writes);
  return write_set;
}

pb::WriteSet make_restore_writes(const NodeConfig& config, const RecordReader& records) {
  pb::WriteSet write_set;
  Writes& writes = *write_set.mutable_writes();
  fb::FlagT flag;
  flag.version = kInitialVersion;
  flag.flag = "pause";
  flag.scope = "cluster";
  add_write(writes, map::make_flag_key(flag.flag, flag.scope), map::encode_record(flag));
  add_member_writes(config, writes);
  records.scan_records(map::kMemberPrefix, "", [&](std::string_view key, std::string_view) {
    if (std::ranges::count(writes, key, &pb::Write::key) == 0) add_write(writes, key, std::nullopt);
    return true;
  });
  return write_set;
}

}  // namespace clustermap::server
