#include "initial_records.h"

#include "base/record_format.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "net/ed25519.h"
#include "net/event_loop.h"
#include "protocol/generation_records.h"
#include "records/epoch_proof.h"
#include "sandbox/embedded_module.h"
#include "sandbox/module_directory.h"

namespace clustermap::server {
namespace {

constexpr uint64_t kInitialVersion = 1;

std::string encode_member(MemberId id, const net::Endpoint& endpoint, uint64_t version) {
  fb::MemberT member;
  member.version = version;
  member.id = id;
  member.address = net::format_endpoint(endpoint);
  return map::encode_record(member);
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
  add_generation_writes(writes, create_generation(net::get_unix_time_ms(), 0, net::generate_challenge()));
  add_write(writes, kEpochProofKey, net::generate_challenge());
  add_write(writes, kCreatedWithPlacementV2Key, "1");
  add_write(writes, kRecordFormat6Key, "1");
  add_write(writes, map::make_token_key(config.admin_token_sha256), map::encode_record(token));
  for (const auto& [id, endpoint] : config.members) {
    add_write(writes, map::make_member_key(id), encode_member(id, endpoint, kInitialVersion));
  }
  return write_set;
}

}  // namespace clustermap::server
