#include <cstring>

#include "client/c_api/clients.h"
#include "client/c_api/support.h"
#include "client/identity/proofs.h"

using namespace clustermap;
using namespace clustermap::client;

namespace {

static_assert(CLUSTERMAP_MAX_PROOF_SIZE == kMaxProofBytes);

std::string_view to_bytes(const uint8_t* bytes, size_t size) { return {reinterpret_cast<const char*>(bytes), size}; }

template <size_t capacity>
std::string read_text(const char (&buffer)[capacity]) {
  return {buffer, strnlen(buffer, capacity)};
}

}  // namespace

clustermap_error clustermap_prove_identity(const clustermap_client* client, const char* verifier_client_name,
                                           uint32_t verifier_daemon_id, const uint8_t* channel_binding,
                                           size_t binding_size, uint8_t proof[CLUSTERMAP_MAX_PROOF_SIZE],
                                           size_t* proof_size) {
  return call_guarded([&] {
    Principal verifier{.client_name = get_text_or_empty(verifier_client_name)};
    if (verifier_client_name == nullptr) verifier.daemon_id = verifier_daemon_id;
    const std::string bytes =
        prove_identity(get_subscription(client).get_local_party(), verifier, to_bytes(channel_binding, binding_size));
    *proof_size = bytes.copy(reinterpret_cast<char*>(proof), CLUSTERMAP_MAX_PROOF_SIZE);
  });
}

clustermap_error clustermap_verify_proof_signature(const clustermap_client* client, const uint8_t* proof,
                                                   size_t proof_size, const uint8_t* channel_binding,
                                                   size_t binding_size, const char* peer_address,
                                                   clustermap_peer* peer) {
  *peer = {.daemon_id = CLUSTERMAP_NO_DAEMON};
  return call_guarded([&] {
    const PeerIdentity identity =
        verify_proof_signature(get_subscription(client).get_local_party(), to_bytes(proof, proof_size),
                               to_bytes(channel_binding, binding_size), get_text_or_empty(peer_address));
    peer->daemon_id = identity.daemon_id.value_or(CLUSTERMAP_NO_DAEMON);
    copy_text(identity.name, peer->client_name);
    copy_text(identity.instance_id, peer->instance_id);
    copy_text(identity.public_key, peer->public_key);
    copy_text(identity.address, peer->address);
  });
}

clustermap_error clustermap_verify_identity(const clustermap_client* client, const uint8_t* proof, size_t proof_size,
                                            const uint8_t* channel_binding, size_t binding_size,
                                            const char* peer_address, clustermap_peer* peer) {
  clustermap_error error =
      clustermap_verify_proof_signature(client, proof, proof_size, channel_binding, binding_size, peer_address, peer);
  if (error != CLUSTERMAP_OK) return error;
  clustermap_map map;
  clustermap_get_map(client, &map);
  error = clustermap_check_identity(&map, peer);
  clustermap_release_map(&map);
  if (error != CLUSTERMAP_OK) *peer = {.daemon_id = CLUSTERMAP_NO_DAEMON};
  return error;
}

clustermap_error clustermap_check_identity(const clustermap_map* map, const clustermap_peer* peer) {
  return call_guarded([&] {
    PeerIdentity identity{{read_text(peer->client_name), read_text(peer->instance_id), read_text(peer->public_key),
                           read_text(peer->address)}};
    if (peer->daemon_id != CLUSTERMAP_NO_DAEMON) identity.daemon_id = peer->daemon_id;
    require_identity(get_stored_map(map), identity);
  });
}
