#include "feed/session_proof.h"

#include "map/keys.h"
#include "map/racks.h"
#include "net/ed25519.h"
#include "protocol/agent.pb.h"
#include "protocol/agent_handshake.h"
#include "protocol/framing.h"
#include "records/sha256.h"

namespace clustermap::feed {

std::string make_agent_challenge(std::string_view agent_public_key, std::string_view nonce) {
  return std::string(to_view(compute_sha256({"clustermap agent challenge v1", agent_public_key, nonce})));
}

bool needs_session_proofs(const RecordReader& records, std::string_view host) {
  const auto* agent = host.empty() ? nullptr : map::find_decoded<fb::Agent>(records, map::make_agent_key(host));
  return agent != nullptr && agent->needs_session_proofs();
}

Status check_proof_support(const RecordReader& records, const Identity& agent) {
  if (agent.sends_session_proofs || !needs_session_proofs(records, agent.name) ||
      map::scan_for_host_daemon(records, agent.name) == nullptr) {
    return {};
  }
  return Error{ErrorCode::kUnsupportedVersion,
               describe_identity(agent) +
                   " was added by an enroller, and cannot prove that its daemons have attached; upgrade it to release "
                   "0.5, or remove it and add it with an admin token"};
}

bool is_valid_session_proof(const pb::SessionProof& proof, const Identity& daemon, std::string_view agent_public_key) {
  const pb::SignedHello& signed_hello = proof.signed_hello();
  pb::AttachmentRequest::Hello hello;
  if (!parse_message(signed_hello.hello(), hello) || !hello.subscriber().has_daemon_id() ||
      hello.subscriber().daemon_id() != daemon.daemon_id || hello.subscriber().instance_id() != daemon.instance_id) {
    return false;
  }
  const std::string message = make_attachment_hello_message(make_agent_challenge(agent_public_key, proof.nonce()),
                                                            proof.socket_id(), signed_hello.hello());
  return net::verify_signature(daemon.public_key, message, signed_hello.signature());
}

}  // namespace clustermap::feed
